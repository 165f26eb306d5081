# Keeping every stored save

This extends [repairing a stopped run's save](resuming.md#repairing-a-stopped-runs-save).

## The problem

Repair covered a run that had ended, had two nodes or more, and whose program still started. Each condition lost a confirmed
save. These are the tests of `standing/repair.rs` and `standing/sizes.rs` on 6420355:

| case | on 6420355 |
| --- | --- |
| a resumed run waits in the queue, and both of its disks are replaced in turn | no copy is left, while `short_of_copies` and `tasks_saved` both say 0 |
| a stopped run of one node | one copy, for as long as it is kept |
| the program no longer starts, which may be why the run failed | the repair fails, and the second loss stalls the resumed run |
| a disk comes back old while no leader is watching | its folder is there, so it counts as a copy, and the second loss stalls the resumed run |
| both copies are out of reach | `short_of_copies` says 0 |
| a folder is left from a lost run of the same number | the new run goes on from the other's save: it ran 7,798 of 8,000 tasks |
| a default-sized run is resumed after a machine is gone | it keeps 5 nodes for 4 machines |

## The rule

A save is repaired whenever its run is not under way. One function counts its parts that are short, and that count both starts
repairs and is what `ps` and `cluster status` show, so the two can't disagree.

| question | options | choice |
| --- | --- | --- |
| what copies | the run's program; the agents, by turning saves into ordinary files; the agent's own executable as a node | The last. A node that only serves never walks, so it needs no program, input or Python. Ordinary files would get scrubbing for free, but take the room twice, and need a second way to restore |
| a second copy for one node | reshard to two nodes and back; a process that only backs up | The process. A reshard needs the program, and fails on a list that depends on the node count. Reshards already had processes beyond the layout, which end at the next commit |
| a queued run whose turn comes during a repair | wait for the repair; stop it | Stop it before the start is committed. The run's own coordinator makes the same copies. Committing first would let the repair act on records that the registry ignores |
| an old disk | list manifests in the inventory; check after each restart of an agent | Check. It also finds damage, and needs no second reader of the store. The price is one read of each stopped save on that machine |
| rot | a scrubber for saves; a repair each day | The repair, one at a time. The day counts from when the leader took over, and no test waits for it |

Only the chosen options were built. What a repair costs on a large run is still unmeasured.

A running run of one node still has no backup. It would take a second machine from a user who asked for one, and no default gives one node.

## Run numbers

A registry that goes on with `--trust-disk` may lack its last submissions, and gave their numbers out again. The leader now skips
every number in a machine's inventory. A machine may come back too late for that, so each run's folder is also marked with a hash
of the run's secret, and an agent clears a folder with another mark. A lost run that never left the queue leaves no trace, so its number can still be reused.

## Sizes

A count that the cluster chose is fitted again when the run no longer fits the machines that are up, on `resume` and while it is
queued, [unless it is a program that nobody resumed](bugs/clusters/a-program-was-shrunk-in-the-queue.md). Keeping the node count and taking workers away would spare the reshard, but Python's nodes have one worker already.
A run that still fits keeps its size, so that it restarts where its saves are.

## A wrong guess

A repair that had done all that it could was remembered until the machines changed, and counted as "will not move this copy".
Between a drain's commit and the queue's next look, the drained machine therefore passed for empty with a copy on it. Two old tests caught that.
Only a failed repair counts so now.

## The wiped founder's test

`a_wiped_founder_does_not_lead_alone` fails without [its fix](disk-identities.md). On 0cfd5a2 the founder led in 3 runs of 3, each of which took
about 14 s. On 6420355, with an empty disk's random id replaced by one that follows from the machine, it led in 3 of 3, each of about 5 s.
