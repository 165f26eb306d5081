# Making a late loss short

## The problem

With [shifts](shifting-shares.md), a machine lost late in a 24 s storm on 12 machines of 8 vCPUs still added 13 s. The aim is 8.
Sampling each thread of the machine that took the lost node in, three times a second, showed where the time went. All figures here are
single runs, on hosts whose speed drifts by a tenth, with the machine frozen and never the leader.

| from the freeze | one node a machine | what held it |
| --- | --- | --- |
| noticing | 2.1 s | the time-out. It was left alone, since a false alarm costs the whole recovery |
| copying the save from the backup's folder | 1.1 s | one thread at each end |
| loading it | 1.0 s | one thread, probably on fresh pages |
| replaying 6.3 s of work | 5.3 s | the cores. For its first 2.5 s it ran at 60% of its later pace, beside a save and the new copies |
| moving its blocks away | 2.2 s | one machine's link, beside another save |
| the end of the run | 1.3 s | the parked node fetched its tiles back, only to hash them for the results |

Neither the first save nor the second was any use. One that begins during a replay fails the commit test.

## The options

| | outcome |
| --- | --- |
| **No save until the replay and the shift are over** | Kept. The replay ran at its full pace from its first half second, and the moves took 1.5 s |
| **Loading on all cores** | Kept. 1.0 s became 0.5. With the change above and only 3.5 s unsaved, the loss still added 11.9 s |
| **Two nodes a machine** | Kept, for large floods. It halves every row but the first |
| Three workers for each of the two, to keep cores spare | 27.4 and 28.0 s with no fault, against 23.5 |
| Dealing the lost node's past tasks to helpers on all machines | On paper 5.5 s, since the save must still leave one machine. Each helper would need a share of the node's identity in saves and progress. Not built |
| Moving blocks a few at a time | A stencil has a slack of one batch, so it would take about 50 shifts, to gain a second. Not built |
| Saves back to back | Each takes about 0.6 s from the storm, so this costs every run more than it saves the rare one |

## Two nodes a machine

Earlier single runs made this look 5 to 8% slower with no fault. Taken in turn it is not:

| | one node of 7 workers | two of 4 |
| --- | --- | --- |
| no fault | 24.2, 23.6, 23.4 s | 24.7, 23.3, 23.5 s |
| a save takes | 2.6, 1.9, 2.1 s | 1.8, 1.5, 1.6 s |
| lost at 71 to 76%, before the changes above | 38.9 s | 33.5 s |
| the same after them | 35.4 s | 30.7 s |

The two nodes save to different partners, which is the likely reason for the shorter saves. Only floods are paired. A list may have no groups for
twice the nodes, and each node fetches its own copy of what it reads. Small floods gain nothing, since they have little to restore. It was not timed on more than 12 machines.

By default, on other hosts: losses at 55 and 88% gave 32.2 and 28.8 s, against 26.7 with no fault, and one at 66% gave 32.8 against 27.8. Both runs with no fault had a
[needless shift](#a-shift-was-priced-too-low), so by the pace before each loss it added 5 to 8.5 s. Two machines lost 3.5 s apart gave 37.9 s, and the same maps.

## An interval that knows the replay

Forty times a save's price can leave 8 s unsaved in a 30 s run, and a list that keeps its cores busy replays no faster than it ran. So the interval is
also bounded by the time that a replay may take, for the run's expected length. `basin` now saves 10 times in place of 6, and took 28.8 s against 28.2.
`cholesky` saves 12 times in place of 5, and took 38.9 s against 38.3. The paired storm replays three times as fast as it ran, and saves at most once more.

## A shift was priced too low

The rule took a shift to cost half a save for a node's whole share. In a storm with no fault, one machine's share was cut to 64%, at an expected 0.4 s. The run
stood still for 1 s, needed 1.3 s more at its end, and was no faster between. A shift away from equal shares is now priced at one and a half saves, and only half
of the gain that slow machines' loads promise is believed. A first, lower price still let a storm shift at 7 s, and run no faster: until a save had been timed, a shift counted as free. It is
now priced by a save of 5 s until then. These constants rest on a few runs, and the last change was not timed.

The way back is cheap: about 0.7 s, by its timeline. A machine that paused for 3 s had once not got its share back. Saves then lasted 7.9 s, so by the rule's own sums the return
cost 7 s and gained 3, and no other cause was found. In a 100 s storm the same pause now gave the share back 10 s later.

## What is left

- The fetch at the end costs 0.6 to 1.3 s after any shift. Only a digest is needed of a tile that is not exported.
- Saving cost 4.3% in a storm of two minutes: 120.6 s against 115.6. Keeping half of the work saved takes 8 saves by then.
- After a loss in a run's first 15 s, less than half may be saved until the save that follows the replay.
