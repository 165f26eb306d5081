# Why a large flood's workers idle

The flood of 629 million cells kept 300 of 700 workers busy for its 41 s, *county* 44 of 84, and *river* 10 of 35. Nothing here changed the code. It records what bounds them, and what did not help.

## The largest flood

From two earlier runs' counters, 0.4 s apart. Its kernels take 12,700 core seconds, so the limit on 700 workers is 18 s.

| seconds | | workers busy |
| --- | --- | --- |
| 0 to 3 | starting, and making the first tiles | 100 to 200 |
| 3 to 17 | a quarter of the steps. Five machines run at about half speed until their shares shift at 10 s, and two saves take 4 to 5 s each | about 250 |
| 17 to 38 | the other three quarters, with four saves | 370 to 450 |
| 38 to 41 | the maps' last levels, the picture and the parts | under 10 |

Saves sent 152 GB, and rims 146 before packing. *Storm* has the same cells on each of 12 machines, and takes 22 s. There, one machine ends over half of the batches last, with 6.0 of its 7 workers busy, and
its tasks take 17% longer than the mean. The survey then reaches all nodes in 13 ms, of a batch's 110, so reductions are not the limit, and nor are 7 blocks a worker. Among 100 machines the slowest is slower,
and each stall of one that outlasts a batch stops all.

## Tried, and dropped

Single runs on 12 machines of 8 vCPUs, in `run_seconds`.

| | result |
| --- | --- |
| Shares by load alone within 25%, believed after 2 s | *storm* 23.6 against 22.0. It chased noise, and the ragged patches sent 15.0 GB for 12.1 |
| A shift after 2 s for a machine that is slow from the start | With six spinning processes on one machine: 31.1, 27.2 and 31.1, all with this rule. The noise is larger than the 2 s that it could gain, and a wrong early shift doubles the wait for the next |
| Ten nodes for *river*, by counting two lines of blocks | 16.8 against 16.0. On other machines 12 nodes took 13.9, 5 took 15.1, and 2 took 16.4. So it would take twice the cores for nothing sure |
| *River* in blocks of 64 with 32 steps a task | 12.3, where the default takes 13.5 to 16, for 255 core seconds in place of 150. One machine would be slower by as much, and no default may depend on the nodes |
| Cloning a sweep's kernel only where it runs, to shorten `verify`'s walk | On one machine, the best of ten took 0.375 user seconds against 0.394, within the noise |

*River*'s critical path is 6.8 s of kernels and 6.9 s of trips, in 2,800 rounds. More machines shorten neither much.

In the third run with spinning processes no share changed at all, though the slowed node ended 164 of 165 batches last. Its kernels took their usual time, and only 4.7 workers were in one. So it lost its time between
kernels, which neither its speed nor its load shows. Which node is last to end a batch would be a better sign than both.

A later set of machines had one that was slow by itself. *Storm* took 31 and 35 s in the two runs whose shares never changed, and 26 and 28 in the two that gave it 50 to 60%. So missing a slow machine costs a fifth.
