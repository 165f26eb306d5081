# Ending a program's children with its node

## The problem

A node inherited its folder's lock, so that its successor would wait for its death. Its children inherited the lock
too. The kernel's death signal reaches only the node, so after an agent's crash the workers of a `ProcessPoolExecutor`
lived on and kept the lock. The restarted node failed with "an older process still uses this folder", and the workers
survived `rm`. While the agent lived it killed the node's process group, which misses any child that calls `setsid`.

## The options

Only the last was built. The others were ruled out by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| Close the lock in children | It unblocks the folder, and leaves the children running. `fork` without `exec` keeps it anyway |
| A PID namespace or a cgroup for each node | The kernel would do all the work, but both need privileges or delegation that a login host seldom gives |
| Mark children by a variable, and search `/proc` | It misses `env -i`, and after a crash nobody searches until an agent is back |
| Make the node a subreaper, with one watcher a machine | It saves a process a node. But the user's program would get children that it never started, and their zombies |
| A supervisor forked from the agent, without `exec` | Each would keep a copy of the agent's memory as it was, the registry included |
| **A supervisor for each node, from the command's own file** | chosen |

The supervisor is a subreaper, so orphans fall to it however they detach. It holds the lock, and the node never has it.

- Its death signal is SIGCONT. SIGTERM would stay pending in a supervisor that was stopped along with its machine.
- It gets its descriptors and the command over a socket. So the agent needs no hook between `fork` and `exec`, and
  killing by the program's command line doesn't hit the supervisor.
- It ends by the node's own signal or exit code, so the agent keeps no further descriptor for it.
- The agent is no longer the node's parent, and reads `/proc/PID/stat` to see whether it is stopped. It does so only for a
  node that has said nothing since the last look.

## What it costs

A supervisor has about 1 MB of private memory, and is one more process for each node.

We expected 1,000 more starts of the command to slow a run's start. We timed a list of one task on 1,000 nodes, three times
each, alternately, on 32 cores that other work kept at a load of over 60:

| build | wall time, s | user + system time, s |
| --- | --- | --- |
| 0.1.0, release profile | 8.1, 11.3, 8.8 | 13.7, 14.1, 14.0 |
| with supervisors, development profile | 5.6, 7.3, 6.5 | 13.6, 13.5, 14.7 |

User time doubled and system time fell by a third, probably because the launcher no longer forks itself for each node.
The builds differ in more than the supervisor, so this shows only that the start has not become slower.

## What is left

A supervisor that gets SIGKILL has [its own page](bugs/clusters/children-outlive-a-killed-supervisor.md). Children that another service starts, as `docker run` does, are not
descendants at all.
