# When an early export is lost

This follows [exports that leave a run](early-exports.md), where a part that lost all its copies always cost the run.

## What was checked

| claim | on 0.3.0 | now |
| --- | --- | --- |
| No save passes a part with one copy | True on a cluster. `run` kept one copy | `run` keeps as many as a save has, and checks the part first |
| Lost copies are made again | True on a cluster, and not under `run` | `run` looks for them at its start and after each save. A damaged copy is passed over, and not mended |
| Only the loss of an owner and its backup costs saved work | **False.** Saves are copied within groups of three machines, and each part went to a machine drawn by its hash. With enough parts, any two machines took one with them | A part goes to the machines that back up a node of its machine, also when it is copied again |
| A part that no save covers is computed again | **False.** Its tasks ran again, but the registry still named the lost part. One run had all 60 of its files whole and was called lost | The run rolls back, and then forgets the part |

## Computing a part again

A part that the registry heard of after it last heard of a save has no task in that save, since a node seals only once its
parts are registered. The registry keeps that set. It is a little small, as it leaves out parts from between a cut and its commit.

| option | verdict |
| --- | --- |
| Let the client skip lost parts, and see whether the pieces add up | The cluster could no longer say whether a run is complete, and a part whose node lives would never be written again |
| Forget a lost part at once, and roll back | Dropped on paper. After a power cut, two slow machines look lost. The search of the disks may then choose a later save that never committed, and that needs the part |
| Restart only the part's node | It would need each part's node, and to know that no shift has moved its tasks since. This takes two lost copies, so it needn't be cheap |
| **Roll all back, and forget the part with the next commit or the end** | built. If the disks choose another save first, the part stays |

`run` has no registry. It finds a loss when the pieces don't add up, rolls back once, and fails if they still don't.

I first looked for lost parts on the leader's tick of 250 ms. The test's restarted nodes finished the whole list inside one tick.
It now also looks when a machine comes or goes, and before a collection counts.

A part is named by its bytes, and tasks that run again may give the very part that was lost. Forgetting it then lost it a second time, in 5 of 24 runs of the test side by side. The registry now keeps a part
that comes twice. The price is that it counts as saved, so it is not computed again if all its copies go. One run in 48 then still rolled back twice, as a fetch found the lost parts in two waves. A roll-back
now gives up every unsaved part, since it makes them all again.

The coordinator knows only that it must roll back, and the simulator asks for that at any moment. The rest has tests with real agents.

## A registry that is put back

It forgets parts, while the run goes on from the newer save on the disks. In a test, a run without three of its 60 files was called complete, and only `fetch` refused it.

| option | verdict |
| --- | --- |
| Each save lists its parts | Dropped on paper. It needs a new format of saves, lists that survive shifts and other node counts, and trust in the 0.3.0 saves that have none |
| Count each file's bytes in the registry | A piece that is written again would stand in for a missing one |
| **The leader adds up the pieces' ranges before the run is complete** | built. It tests the promise itself, whatever lost the part, and stores nothing |

An agent reads each part anyway to adopt it, and now reports its ranges. Node 0's final part has the files' sizes. So a run with no fault pays no further
message. After a change of leader, a resume or a lost part, the older parts are read once more, at the end. If files are short, the run rolls back once, as
`run` does, and then fails with their names. Joined ranges can't tell a lost piece from two that overlap, so the error names both causes.

A run whose older parts are out of reach at that moment now fails, and needs `resume` once the machines are back. Before, it turned complete by itself.

## A paused machine

A fetch leaves a silent machine after 2 s, which had ended a stall of 20 s for final parts. But each early part paid those 2 s
again, 16 at a time. A machine that has kept one part waiting is now the last choice for the others. Three machines, 620 early
parts, dev builds on a busy host:

| | all healthy | one agent paused |
| --- | --- | --- |
| before | 1.8 s | 27.3, 19.2, 19.0 s |
| after | 1.8 s | 3.3, 3.7, 3.7 s |

A complete run's early parts had a retry loop of their own, which never asked whether the run had been found lost. They now share the
final parts' loop.

## What is left

- A part that a save covers is not computed again, since no earlier save is kept. A cluster then names the machines to bring back, and not the files.
- A part stays where it was put when its node moves, so an old pair of machines can still take it.
- Parts that an old registry has forgotten are still on the disks for a while, but a part doesn't name its run. They are not taken back.
- `run` writes each early export twice before the end, off the tasks' path. A program that does nothing but export 360 MB on four nodes
  took 1.06, 1.08 and 1.01 s, against 0.63, 0.55 and 0.56 s with the one copy of `--save-every never`. Its processor time went from 1.7 to 3.3 s.
