# A cluster inside a Slurm job

Many firms reach their machines only through Slurm. Starting a cluster there by hand takes credentials on every machine, a list of
addresses, a free port, a founder, and cleaning up. The aim was one command.

## The options

| option | why not, or why |
| --- | --- |
| `srun` starts the nodes themselves, as with MPI | Only agents restart a lost node elsewhere, so this loses recovery |
| A `submit` that starts its own cluster | One run a job. A study has many |
| A cluster for the length of any command | Chosen. It reuses agents and clients as they are |

None was timed: this is not on a run's critical path.

## What each agent must be told

A port worked out from the job's number can be taken on a shared machine, and a founder waits for every seed. So each task picks a
free port and prints it, and the launcher answers on standard input, which `srun` copies to all tasks. The credentials go the
same way, and need no shared folder.

That input also ends the cluster. Slurm answers a signal to `srun` by killing its tasks, which would leave their folders behind.
When the input closes, each task stops its agent and deletes its folder.

Cores and memory come from Slurm and not from the machine, since a site need not enforce them with cgroups. Memory first came from two of the job's
variables, which missed `--mem-per-gpu`. It now comes from `scontrol show job --details`, which has each machine's share however it was asked for.

Slurm's commands read some ninety variables as options, and a job's own settings arrive that way. To remove the ones that had bitten would have
been a list without an end. They now get only those that say where Slurm is and which job this is.

## The test

The tests start Debian's Slurm 22.05 with three `slurmd` in private network and process namespaces, so its ports are hidden and
its daemons end with the test. They check an allocation's size, the exit code, that no folder is left, and that a run ends with the
right tiles after `scontrol` takes a machine down. It has not been tried on separate hosts, so the code for a host whose own name
resolves to loopback has never run.

## Left out

Saves end with the job. Keeping the agents' folders on shared storage might carry a run into the next job, but then every voter
comes back at a new address at once, which was not tried.
