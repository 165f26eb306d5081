# An old record passed for checked

Four of 52,000 fresh seeds of the simulator failed while sweeps were being tested. All four failed in the same way without sweeps.

**One could lose saved work.** A registry was put back, two machines were out of reach, and the run was resumed on another node count. The coordinator drew a new epoch for that
count, which marked its record as compared with the disks before any machine had answered. A machine within reach had parts of a save of 43 tasks, and the run went on from the record's 31.
The first suspects were the new pauses and the saves during a replay, but 0.5.0 has the same lines. The record now stays unchecked until the disks have answered, and two stories hold that.
With the fix, 133,000 seeds passed.

**Two were a save that committed in one zone** just as a second zone joined. That had been fixed meanwhile.

**One is a slow recovery, and is open.** With three machines and three copies, one disk is emptied, a node moves, and another node's own part rots. The run spans two machines, so it can't save.
The move that would spread it waits for a copy that can't succeed, until `--stall-timeout`, which is 90 s there. The check allows 30 s. Nothing is lost. An untried fix is to let the
move go ahead once an owner's own disk has failed for the coordinator's patience.
