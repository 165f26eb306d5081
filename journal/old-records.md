# A lost or old record

## The problem

Nearly every late failure in the simulator needed a lost or old registry record, about one in each fresh million seeds.
Each had been patched with one more sign of an old record. The check also had broad excuses: any absent machine, or an old
record whose save was still on the disks. And the docs admitted that `tasks_saved` could fall.

I first made the check say what the product promises: whatever the registry forgets, the run goes on from no less than it
has ever called saved, unless an owner and its backups fail together. The product as it stood failed 93 of 100,000 plain
seeds, and 1,736 of 100,000 with `--focus registry`.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| a commit mark on every disk | one more sync on each node for each save, and a new file. A save with all its copies already says as much |
| a new leader finishes the round that it inherits | if a node was lost with the old leader, nobody can say whether the round committed. Each such loss during a save would become a roll-back |
| any restart under a new leader searches the disks | losing the leader's machine would always be a roll-back |
| **running nodes are witnesses, and without any the disks are searched** | chosen |

## The design

1. Choosing a save, by a commit or from the disks, raises the probe number. Nodes hear that number before they act on the
   save, and `tasks_saved` rises only after all have answered. So any running node shows up a record from before.
2. With no node running, the newest whole save on the disks wins, even over the record's. The record used to win.
3. A new leader writes nothing until it has heard from the record's machines. Its own probes would hide the witnesses.
4. A new leader leaps up to 2^32 save numbers ahead.

It costs one probe and a third write of the record for each save, and neither holds up a task. The story test's bound on a save's
actions went from 6 to 8 for them. The guess at `tasks_saved` after a lost record is gone: a found save counts, by the same
rule, once it is restored and has all its copies again. The record's format did not change.

## How it went

| step | failing seeds with `--focus registry` |
| --- | --- |
| the stricter check alone | 1,736 of 100,000 |
| 1 for commits only, 2 and 3 | 359 of 100,000 |
| 1 for saves found on the disks too | 5 of 200,000 |
| 4, and the two small faults below | 2 of 400,000 |

I had thought that a found save needed no witness, because its epoch is new. But a record from between the new epoch and
the choice names that epoch too. I had also expected the old guard against a reused number, which refuses a save with two
different manifests for one node, to be enough. It refused a save that had been called saved. And in another seed the nodes
restored parts of two saves with one number, and rolled back until the run failed. With the leap, the check that no number is
used twice has no exception left.

Of the last two seeds, one was a zombie from an earlier epoch, so a process or a fuller manifest of another epoch now
also shows up a record. The other was the check's: it looked for faults on the disks that a found manifest names, and the
save had been copied to others.

The same runs found two small faults that have nothing to do with records. A stall counted a folder as tried when its
node had been there but was never asked. And with `--copies 3` on two machines, a node alone on one of them got only one backup.

## A zombie's part of a save

A later check, that each node restores its own part of the chosen save, failed seed 900,418,807. A cut-off machine returned
while the order for save 2 waited for its record. The order to kill its replaced node queued behind that broadcast, so the
zombie filed a part with no tasks. After the record was lost, the disks offered a whole save 2 with that part in it. No value
was wrong, but work that had been called saved was redone.

One idea was to pass over a save in which a node has fewer tasks than in an earlier whole one. But that is also true of a
committed save that follows an abandoned one and a restart. So the kill goes ahead of everything queued, and the part is never
written.

## What is left

A witness can be a zombie: a node on a machine that was given up, which returns to a leader whose record is from before
that. It agrees with the record. The leader learns better only from one of the later processes or folders. Searching all
folders whenever a new leader restarts a node would close this, at the price of the third option above.
