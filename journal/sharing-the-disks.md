# Sharing the disks and the memory among users

## The problem

On five machines with disks of 500 MiB, one user submitted runs with 100 MiB of results and removed none. Once the disks were full, the others' floods restarted for as long as we watched, and were told
that their tiles were missing. [Whatever fails to fit gives its room back](full-disks.md#whose-fault-it-is), but results that did fit stay. And a script with `--memory 64MiB` took 1 GiB on machines that offered 512 MiB, unnoticed.

## The rule for disks

| option | verdict |
| --- | --- |
| a quota by default | nobody knows the number beforehand, and it idles the disks of a cluster with one busy user |
| a floor, such as a tenth free, for all | it stops everybody at once, which is the fault that we set out to mend |
| an equal share for each user | the cluster doesn't know its users until they submit |
| a limit for each machine and user, which placement reads | more exact, but the queue would place by disks, and a small disk would fail runs that can simply move. Not built |
| **a user must leave free a fixed part of what they hold** | chosen. Switches share their buffers among ports so. It needs no number, and whoever holds little always finds room |

The part is a quarter to start a run, and an eighth to go on growing. The gap is for scripts, whose size is unknown. A cluster that has had one user asks only a sixteenth, and stops nothing: a Slurm job would otherwise
hang with a fifth of its disks empty. What is free is the sum over the machines with cores, but at most twice what is free beside the emptiest, since every file needs two.

A flood's estimate is 64 bytes for each cell that is expected to get wet, times its copies, which is about two saves. It may be high, and a run that waits for ever on a guess is worse than one that fails. So
with nothing else under way, half of that will do. That was not enough: [a mostly dry coast](breaking-0.7.md) waited for ever on empty disks. So an estimate that no removal could make room for counts as none.

A run that grows too far fails, and keeps its saves. Sent back to the queue, it would give up its unfinished save, fit again, and start again.

## What the simulation found

The rules are in `queue/src/disks.rs`, with no I/O. The simulation has greedy users with runs of up to the whole disk, estimates that are off by two or missing, surveys that lag, and changes of leader. A modest user's runs
must never wait, be stopped or fail to write. Without the rules they fail to write in each of 10 seeds. With them, 300 seeds pass.

- The first rule spared a user who held less than an equal share, so that a stranger's files would not stop small runs. At seed 1, a second greedy user took all that the first had left, and the modest one waited for 1,334 of 2,000 ticks.
  Now only a user with under a 64th of the disks is spared. And only the largest of those who grow is stopped at one survey, since one user's burst puts everybody over the limit.
- Two greedy users leave a ninth of a ninth, so the modest run was made smaller, from a 500th of the disks to a 2,000th. That is the rule's real limit: each further greedy user divides the rest by nine. Quotas are the remedy.

Two more faults were found on paper. A slack of an eighth for saves that differ in size was exactly the room that is left, so it is a 32nd. And a run that starts on half its estimate would have had all the free room promised to it.

## Quotas and the age

A quota refuses and holds back, and never stops or deletes. The limits are in the registry, and not options of the agents: a deletion must not depend on which agent leads.

Clocks need not agree, and one leader whose clock is a year ahead would remove every result. So the age is counted by the leaders' stopwatches, in 64 commits or one in ten minutes, and all errors keep results longer. The price is that
results which exist when the age is set get all of it. The command refuses `3m`, which could be meant as months.

## Full disks called missing tiles

A node whose save did not fit moved to another full disk, and so did its backup. Neither could take the save along, so the node reported it missing until the search went back to the old folder, and it all began again: 12 to 15 restarts
in 30 s. Now no node moves unless some disk may have room. And a part is not missing while a machine that was given it is up, full and not yet searched.

The same trial showed that a submission waited 25 s for "room" for the built-in program, which every agent has as its own executable. The leader had told them to delete it, and believed that until their next lists.

## Memory

| option | verdict |
| --- | --- |
| a cgroup for each node | exact and at once, but an agent under an ordinary account or Slurm may not make one |
| `RLIMIT_AS` | it counts address space, of which threads and CUDA reserve far more than they use |
| fail any node above its `--memory` | that option bounds tiles, and programs that take more beside them have always worked |
| **measure twice a second, and act only when the machine runs out** | chosen |

The measure is the anonymous resident memory of the node and its descendants. Forks count what they share twice, so a verdict is confirmed by the proportional figure, which is too dear to read all the time.

## Figures

Five machines with disks of 500 MiB. One of another user's runs was under way, and two were submitted afterwards.

| the greedy user | what became of it | the others' runs that completed |
| --- | --- | --- |
| keeps results | the tenth run waited, with 55 MiB free on each disk | 3 of 3 |
| saves three times a disk | it failed for lack of room after 86 s, and kept its save | 3 of 3 |
| writes into its working folder | it failed after 5 s | 3 of 3 |
| takes 1 GiB with `--memory 64MiB` | it failed after 1 s, at 917 MiB | 3 of 3 |

The run under way had no recovery in any of them.

## What is left

- A burst fills a disk between two surveys. The older rules for full disks then apply, as in the second and third rows. A quick allocation can likewise reach the kernel's limit first.
- A run with `--nodes`, and any script, has no estimate. One whose estimate no disks could hold starts, and fails if that was right.
- A large run can wait for room while smaller ones keep taking it.
- Notices, collection, repairs and deletions are still decided in the leader, outside any simulation.
- Logs are still in the registry. After 500 runs that print 300 KiB each, a voter took 530 MiB, and ten removals wrote 480 MiB.
- A high run waits 0.4 s on a full cluster, but 61 s behind kernels of 100 s, and the run that gave way stayed out for 95 s from the forecast's submission, while five later runs passed it.
