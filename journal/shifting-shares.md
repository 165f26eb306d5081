# Shares that shift from a position onward

## The problem

A machine lost late in a storm on 12 machines added 12 to 20 s. With one node a machine, the lost node lands beside another and halves
the run's pace, so its work has to be spread. Shares were constant for a whole walk, so spreading meant a [reshard](resharding.md): all nodes
restarted twice, and saved the new layout before any task ran. The run then kept only 75% of its pace, and a machine that came back got nothing.

## The limit

Detection takes 2 s. The lost part, about 300 MB, loads in about 1 s. The unsaved work is a save's duration plus half an interval, 5 to 7 s
in a short storm. Eleven machines could redo one machine's part of that in 0.6 s, so the limit is near 4 s. One machine redoes it no faster
than it first ran, which makes the limit of any serial replay about 9 s. A roll-back is no faster either, since all redo their own.

## The options

| | outcome |
| --- | --- |
| A reshard that skips its save | It still restarts everyone, and can't cheaply give a share back. Not built |
| **Replay, then shift the shares where the walks are** | Chosen |
| Deal out the lost node's *past* tasks | The only way to the limit. But the others have walked past those tasks, and would have to walk again while they keep their state. Not built |
| Several nodes a machine | They replay on different machines at once. It needs no code, and is measured below |

## What made it small

- **A hold that stops nobody.** Walks already stop at common positions to compare hashes. A node promises not to pass its next one, and
  the shift goes at the last promise. Skipping a task costs nothing more. Stops are now at most 8,192 positions apart, in place of 65,536.
- **A shift is a set of [moves](moves.md)**, so the engine knows nothing of it. The layout lists the shifts, and a restarted walk makes them again.
- **The guest gets nothing, and not half.** With half each, two nodes' workers and rims share one machine, which is the likely cause of the 75%. A
  parked node leaves its host's patch whole. It also has almost nothing to save or replay, so moving it back is cheap.
- **Groups leave in runs**, in the order of their declaration. Cutting all patches anew would move far more than the lost twelfth, and
  scattering by a hash would give each moved block four remote rims. Both were rejected on paper.

## Measured

A storm of 75 million cells on 12 machines of 8 vCPUs, with the solver before its local steps. The machine was frozen at 70%.
**Each figure is one run**, and all had the same maps.

| | no fault | with the loss | added |
| --- | --- | --- | --- |
| 12 nodes of 7 workers | 25.5 s | 37.4 s | 11.9 s |
| 24 nodes of 4 workers | 26.9 s | 34.0 s | 7.1 s |

Both losses came just before a commit, with 7 s unsaved, which is the worst case. In a storm of 56 s the loss added about 10 s:

| from the freeze | |
| --- | --- |
| 2.2 s | the machine is given up |
| 4.0 s | its node runs again, on its backup's machine, and the shift is in the record |
| 9 s | it has replayed 6 s of work |
| 12 s | its blocks have moved, at half the usual pace meanwhile |

After that the run did 7,800 tasks a second, against about 8,000 before. So the pace is mended, and the pause is near the limit of a serial replay.
More nodes a machine is the way to shorten it.

With local steps, the storm of 10,000 s took 26.9 s, and 38.6 and 39.5 s with a machine frozen at 56 and 71%. As 24 nodes it took 29.0 and 37.3 s.
**So the default misses the aim of 8 s, and a short storm gains little**: release 0.2.0 took 40.3 s for a storm of about 27 s, in which it
judged a reshard not worth its cost. The gain is the pace afterwards. Saves now lasted up to 7.9 s and a node's peak had risen from 600 to 1,100 MiB, which
lengthens the replay and left only 43 to 50% saved at the worst moment. The cause of that rise was not looked for.

## What failed

- **Lists gain nothing.** A list of 100,000 tasks is walked to its end in the first second, so no position is left to shift at. The rule sees that, and
  reshards as before. A window that is bounded in time might help. It was not tried.
- The first rule needed the statuses from before the loss. A real test happened to kill the leader's machine, and the new leader spread nothing.
  It now goes by the nodes that run, and looks again at every commit.
- A machine's room defaulted to its share, which for stand-in machines is 1. That would have parked most of their nodes, so only a stated room counts.
- The simulator found no fault in the shifts: 15,000 seeds aimed at them made 19,000. With rule 21 off it fails. But the new seeds met an old hole, about once in 25,000 aimed at
  disks: with the record lost, a half-made copy held the last good bytes of a save, and no search listed it. My first guess, that the search
  had settled on the wrong save, was wrong. Printing what each folder held showed it at once.

The measured policy for slow machines keeps its own constants, which say when a slowness is believed. Only the question of whether a change pays is now one rule.

## A reshard that cost more than it could gain

`fennmoor` ran on 600 nodes and 100 machines, and one was destroyed at task 2.39 million. That cost about 14 s, and 5,932 tasks were redone. But 20 s later
six machines looked slow, and the run was resharded at 85%. It stood still for 38 s and redid 132,379 tasks, with about 33 s of work left. The rule had priced
a reshard at one save, though it sends every tile and then saves it. It now counts two. That run was not repeated, so it is not known whether this is enough.
