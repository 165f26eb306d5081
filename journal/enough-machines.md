# A save needs enough machines

## The problem

Six bugs had one cause. The coordinator counted a save's copies by *process*, and only tried to keep those on different machines. Five
places judged whether it had: the commit, the confirmation, a repair's end, the status and the spreading of a run. Each had its own test.

## Options

| option | why not |
| --- | --- |
| call a save safe only once it is spread | the commit has by then deleted the last good save, and the folders that held it |
| count a shared machine as a missing copy | moves wait until no copy is missing, so the run could never spread out |
| fix each way onto one machine | testers had found four, and the time-out in `prepare_reshard` was a fifth |
| take as many machines as are up | that is the old rule |
| **the driver states a number, and no save is announced or committed below it** | chosen |

The number is `--copies` on a cluster, and under `run` at most the stand-in machines. `copies.rs` has the one predicate. A run of fewer nodes
gets keepers, the processes that repairs already had. They take no room from the queue.

## What it costs

- A cluster of two with one machine down makes no save, and nor does `--copies 3` on three. The run computes on, and its status says why.
- When a machine returns, nodes move to it and redo all work since the last save, which may be long ago. A keeper on the new machine
  would avoid that. I did not build it, since the number of processes would then change in mid-run.
- A machine that was left for a full disk is tried again after pauses that double without end. With the old cap of ten minutes, a run
  that can't save would have lost its work every ten minutes for ever.
- A resume on another node count stalls, and fails with its old save.
- A run of one node sends its saves over the network, and starts its program twice.

## The simulator

It checks the machines of each commit and each confirmation. Its excuses were too wide: any two faults on a part's disks excused a stop,
however far apart, so a copy that was never made again would have passed. Now it looks on the disks whenever the leader counts nothing as short
after a loss, and forgets that loss. It does so about 1,200 times in 10,000 plain seeds. A copy that is still missing after 30 s fails the seed.
Rot still excuses for as long as its folder is in use, since nothing may have read it.

The new rule hung three of the first 40,000 seeds. In two, a run with `--save-every never` had to reshard, and I had exempted such runs from the
stall. In the third a lost part without tasks stayed "short" until the next commit, the run would not spread until nothing was short, and
it could not commit until it had spread. A tester met the same part in a repair ([bug-part-without-tasks](bugs/saves/part-without-tasks.md)).
