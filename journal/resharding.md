# Going on with another node count

A save belonged to its node count: each manifest says "my tasks up to here, except these", and "my" depends on the layout. So
a stopped run could only go on as it had begun, and a slow machine kept its share for ever.

## The options

| | how | why not |
| --- | --- | --- |
| an aligned save | Nodes hold their walks, all run to the greatest position, and save. Each tile then has one version | The first plan. It needs a hold in the engine, and a stopped run must first run its old nodes again until they align. On a list of independent tasks, the fast nodes are near the end, so aligning means that the slow one finishes alone: the very case that balancing is for |
| an observer in the old layout | One extra process walks as the old run would have, and makes a bitmap of saved tasks | Exact by construction. But it is a third start of the program, and the bitmap must reach every node through one process |
| each node logs its own positions | The manifest lists its tasks since a floor | Memory grows with the tasks between saves, about 60 MB a minute on the fastest lists, by estimate |
| **the versions say it** | A task is saved just if its output's newest saved version is its own or later | Chosen. None of the others was built |

Which tasks are saved, and which versions that needs, has nothing to do with who ran them. So any committed save can be dealt
out again, and no node waits for another. The test by versions is exact as long as a save includes every earlier writer of a
saved task's outputs. One owner guarantees that. Tiles that move don't, which is why hand-overs carry the owner's cut number (rules 15 and 16).
A way that was rejected on paper: hand a tile over only once its owner has started all earlier tasks. That needs no new rule,
but costs tile QR its look-ahead, on every run, for the sake of a rare event.

## Making it an ordinary save

A node learns which versions are its own only by walking past them, and a window can hold that walk up for long. So the walk that
finds out runs no task, and its product is a normal manifest in the new layout, with a long list of pending tasks. That commits
like any save, and all nodes restart from it. The program starts twice, and in return the engine knows nothing of resharding.

Each process first restores its *old* part, as after any fault. That reuses the stall, the roll call and the search of folders as they
are, and leaves every old part whole on one known disk, so the gathering needs no fallbacks.

Going from 6 nodes on three machines to 2, nodes 0 and 1 are on one machine. Committing there would have deleted the last copies
elsewhere. So the new layout's nodes move to their places *before* the reshard, a safe batch at a time, while the old save still has its copies.

## What the simulator found

Its first 3,000 seeds with other counts and shares had 86 failures, the first 30 of one cause. The next 190,000 had 6, of three causes.

| seeds | fault | fix |
| --- | --- | --- |
| 86 of 3,000 | On the way to one node, the old save was called saved after its backups had been dropped | Nothing is called saved during a reshard |
| 4 of 60,000 | A version of which only the stamp is saved got an overwriter on another node. It was dropped at the hand-over, and a loss then forced a roll-back | Bare stamps are kept for replay too |
| 1 of 60,000 | An old part rotted after its restore, and the reshard failed until the time-out | Its node is restarted, which repairs it |
| 1 of 20,000 | A node with no saved task lost its part, started afresh, and saved before it had read again what that part had logged. In an ordinary save the owners' `heard` forbids that, but a resharded one has none | Such a cut fails the commit test |
| 1 of 340,000, later | With the record lost, the old save and its resharded copy tie. One passing failure sent the run to the old one, whose part was destroyed, and it never went back | A save that was given up gets one more try. The first fix allowed any number, and the two then held off the time-out for ever (1 of 15,000) |

A wrong guess: that a part without tasks is worthless. Its log of reads is what lets owners drop versions.

The first end-to-end test restarted from zero, which looked like lost work. The test had given `--state` to one command and not the next.

## On a standing cluster

The coordinator needed nothing new to reshard there, but the queue did. Reading the leader's code showed three gaps, none of them
measured:

- A run's share of the machines followed its nodes four times a second. During a reshard those are still on the old machines, so
  the new ones looked free, and another run could have taken them. Until the first save under the new count, a run now holds the
  larger of its allotment and its nodes on each machine.
- A coordinator with a record waited only for the record's machines, and could have placed the new nodes before it had heard of
  the allotted ones. It now waits for both.
- A run that was cancelled before its first save had no reshard, so its old nodes stayed where they were: from 9 nodes to 3, all
  three on one machine. Dropping its record would have left pieces of an uncommitted save on the disks, which a search waits
  for. So nodes are now spread before any first save under a new count. 15,000 seeds of `--focus layouts` passed with that.

Reserving the old machines too was the other option. It would make a run that shrinks wait for all the room that it is giving up,
only for processes that run no task.

## Limits

- Every new node fetches every old manifest, so connections grow with the square of the count. It has not been timed on hundreds.
- The pending list has 8 bytes for each unsaved task before the last saved one, so a very skewed list of a billion tasks would be slow.
- A save of version 1 has no hash of the list without the placement. Nothing could then show that the program makes the same
  list on another count, so it must save once more on its own.

## The coordinator's parts

The coordinator had 21 fields, shared by `impl` blocks in 11 files. Before adding to it, each policy got its own state and one `Run` to
act on, and what one must tell another became a `Change` that the coordinator routes. The simulator hashes the time of every
step, and that hash was the same before and after on 18,000 seeds, which made the rewrite safe to land at once.
