# Notices

## The problem

A spot instance gets 30 s to 2 minutes of warning, and a Slurm job 30 s. The agent took SIGTERM for an order to stop, and the cluster took that for a crash. With one machine
of 30 going every 3 s, a 40 s run lost 26% in one try and never ended in another. `cluster drain` by hand lost 8%, but each move still redid the node's work since the last save.

## How a node moves

| option | work redone | |
| --- | --- | --- |
| restart it elsewhere at once | all since the last save, while the others wait | what a drain did. Without replay, all nodes roll back |
| save, and then restart it | what it did during the save | The others wait as long as for a pause, and it still needs replay |
| **pause it, save, and then restart it** | none | Chosen |
| copy its memory to the new process | none | A second way to move state, beside saves |

A cut is the set of a node's started tasks, so a node that starts no more has all its work in the next cut. Three details matter:

- A peer's word of a save can overtake the coordinator's. So the node must answer a probe after the order to pause, before the save is announced.
- A paused node's walk still takes in `flow.read` values, and its progress would let their owners drop them. So it reports no more progress. A restart then needs nothing that is
  kept for replay, and works with `--replay-budget 0`.
- The existing `Go` ends a pause. A new leader sends that to all nodes anyway, so no pause has to be in the record.

Drains, moves between zones, a parked node's return to free cores, the reshard after a move, and stopping a run all use this. The simulator counts the kernels that start, and
that count found the last three still redoing work. It also found that a last save could have no task at all, on which a later reshard panicked, and that a node which stayed paused
could starve another's replay. Now any save that fails ends all pauses until the next try.

When a node and its backup are both on notice, the node gets a backup that stays at once. So its part is safe after one copy, whatever happens to the save, and all can move together.

That was not enough. A tester lost whole saves in three ways: a run that was stopping waited for its last save with no deadline, in two different cases, and a script that takes 40 s to start gave no backup in time.
One rule now covers all three. Half way through a notice, a run with a part that is only on going machines stops, and the repair copies its older save, which needs no program.

## Where a notice is kept

A standing in the registry, like `draining`, was the first plan. But that outlasts the agent: a cluster that is being restarted would count as empty, so queued runs would shrink and submissions be
refused. A flag on the session ends by itself, and the agent repeats it to each new leader.

A drained leader gives up its vote first. On notice it does so last, because a change of leader in the middle of a move rolls back any run with inputs.

## Signals

Slurm signals every process. If nodes ignored or blocked SIGTERM, their children would inherit that, and a program's own `terminate()` of a helper would hang. So a node has a handler that does nothing
in the node itself, and ends a forked child as usual.

That first version gave a wrong answer, which a model found by testing it as a user. A kernel read the output of a child without checking its exit code. The signal killed the child, the node
outlived it, and the last save kept the cut-off result: 39 for 40. I had thought of the children only as a nuisance, and assumed that a kernel would fail with its child.

Now a node outlives the signal only if it has had no child since it became a node, has no daemon, and doesn't handle SIGTERM itself. Otherwise it dies, and all nodes roll back, since it may have
sent something between its child's signal and its own. What is left is a sender that signals a child, and then waits for a whole save before it signals the node. That can't be told from any other
kill of a child, which is the kernel's to check.

## Results

Thirty real agents on one shared machine of 32 cores, with a task list that takes 40 s at best. No run that ended had a recovery.

| machines on notice | load average | the run took |
| --- | --- | --- |
| one every 3 s, each replaced | 60 | 40.8 s |
| the same | 300 to 600 | 44.8 to 45.7 s three times. Once, at 600, it had not ended after 47 s |
| the same, with voters among them | 550 | 46.1 s |
| ten in 20 s, none replaced, which leaves 20 cores for 27 nodes | 60 and 480 | 50.3 and 55.6 s |

At a load of 300, an agent with a node stopped 0.6 to 1.6 s after its signal, and an idle one after 0.1 s. A flood from a terrain file, on six nodes, went through 18 notices with no roll-back.
