# Cutting and placing a flood's blocks

## Rain: what limits Missoula on 16 nodes

On an idle 32-thread AMD EPYC with AVX2, one node took 18.9 s. These are single runs on 16 nodes, in seconds.

| variant | run | mean kernel time |
| --- | --- | --- |
| 16 blocks of 122 by 368, 7 steps a task, saving off | 2.39 | 1.58 |
| 16 blocks of 244 by 192 | 2.59 | 1.73 |
| 32 blocks of 61 by 368, so that one can run while the other waits | 2.46 | 1.80 |
| 15 steps a task, for half the messages | 2.60 | 1.85 |
| batches of 112 steps in place of 28 | 2.36 | 1.53 |
| saving on, keeping nothing for replay | 2.32 | 1.52 |
| saving on, keeping every rim for replay | 2.86 and 3.87 | 1.61 and 1.72 |

Wide blocks win because a row's halo costs two whole vectors. What a second block or a longer task hides, its extra halo
spends. Reading the survey costs nothing. Kernel time is 1.3 times a sixteenth of one node's, since threads share cores:
16 independent sequential runs on that machine ranged from 168 to 253 million updates a second, and blocks in lockstep go at
the pace of the slowest. Rims kept for replay filled 140 to 175 MB of fresh pages on a node whose state is 3 MB.

On 8,192² cells and 24 nodes, with saving off, blocks of 256 by 512 took 23.9 s. Blocks of 512 by 1,024 took 24.2 s, as
128 blocks share out badly, and 22.6 s with 15 steps a task. I kept the smaller ones, which also suit 600 nodes.

## Sixteen blocks or thirty-two

I expected the wait for rims to be the loss, and planned to send them before computing the interior. A trace on Zen 3 said
otherwise. Of each sweep's 3.1 ms, the rims' journey and the next task's start took 0.3 ms. A kernel took 1.45 ms at the
10th percentile and 2.55 ms at the 90th, which I put down to vCPUs that share a core, and the slow ones set the pace.
Computing a frame apart from the interior would add a fifth or more to every kernel, so I did not build it.

What helps is to use all 32 vCPUs, since each is slow anyway. That failed in the table above because the nodes had one worker.

| Missoula's blocks | 16 nodes of 2 workers, s | 16 nodes of 1 worker, s | one core's time |
| --- | --- | --- | --- |
| 16 of 122 by 368 | 2.97 | 2.80 | 1 |
| **32 of 61 by 368** | 2.11 | 3.00 | 1.11 |
| 32 of 122 by 192 | 2.12 | | |
| 64 of 61 by 192 | 2.21 | | |

The cut can't follow the number of workers, because the list must be the same on any machine. So this is a trade: a tenth
on one core, for three tenths with default options on 32. It touches only grids of about 0.5 to 2 million cells. Splitting
a task between idle workers would cost one core nothing, but a kernel's path would then depend on timing.

Two small things in the kernel were tried and dropped. Five other orders of the momentum pipeline's stages were from 3%
faster to 11% slower. Leaving out the halo beyond the grid's edge saved under 1%, and broke free edges.

## Rims between machines

On separate machines the flood was bound by its rims' bytes. Patches were cut from bands as if blocks were square, and the
four nodes of a machine lay in a row. I counted the rim, in thousands of cells, for 96 by 48 blocks on 600 nodes:

| placement | between nodes | between machines of 2 nodes | of 4 | of 8 |
| --- | --- | --- | --- | --- |
| bands | 1,427 | 1,111 | 933 | 807 |
| bands, with square patches | 1,376 | 958 | 743 | 617 |
| bands, with tall patches | 1,487 | 933 | 652 | 502 |
| **halving, at multiples of 8 nodes** | 1,349 | 915 | 618 | 415 |

Halving was also the best, or equal to it, on the eight other shapes that I counted.

Seven steps need 15 cells of each discharge, 14 of depth and 12 of carry, where 16 of each were sent. That is an eighth
less. The rest of the halo is zeroed, since cells that were never refreshed could drift into NaNs, whose bits differ
between CPUs. More steps in a task save messages and no bytes. Two larger savings would change the scheme, and were not
built: settling carries between tasks so that they need not travel (a fifth), and a limiter that reaches one cell (a half).

## All of it together

Seconds for `run` and `verify` on Zen 3, before and after the new cut, placement, rims and workers, in three rounds in turn.
Every raster had the same bytes. The generated terrains had new seeds.

| case | before | after |
| --- | --- | --- |
| Missoula, 16 nodes, six runs | 3.40 (3.29-3.64) | 2.00 (1.90-3.53) |
| the same with one worker each | 3.06 (2.90-3.08) | 3.03 (2.85-3.36) |
| Missoula, 4 nodes | 4.06 (3.98-4.16) | 1.81 (1.78-3.52) |
| Missoula, 8 nodes on 8 vCPUs | 5.16 (5.05-5.24) | 4.87 (4.16-5.45) |
| Missoula, one core | 20.1 (19.7-20.5) | **22.8** (22.7-22.9) |
| 1,300 by 800, 16 nodes | 2.07 (2.05-2.22) | 1.30 (1.19-1.30) |
| 2,100 by 1,900, 16 nodes | 1.93 (1.93-2.57) | 1.75 (1.74-1.83) |
| the same on 32 nodes | 2.21 (2.19-2.60) | 2.30 (2.23-2.40) |
| 600 by 500, 16 nodes | 1.40 (1.38-1.47) | 1.33 (1.26-1.38) |
| a river on 2,048², 16 nodes | 2.08 (2.00-2.09) | 2.13 (1.87-2.21) |

The first round's host was busy while the new code ran, and gave its two worst times. With every vCPU in lockstep, a busy
host takes the whole gain away.

## Rivers

A block is declared only when a survey finds water within two batches of it, so dry blocks cost no task, transfer or save.
That also lets the node be chosen late. My first plan was to deal blocks in turn as they wake. It evens the counts and not
the work, since many blocks stay nearly dry.

I logged each block's computed cells in each batch, for 5,000 m³/s down a 2,048² valley, where 2.7% of the cells are
computed. Replaying the log under each rule gave the busiest node's work over the mean:

| block | blocks awake | 16 nodes, in turn | 16 nodes, least loaded | 8 nodes, least loaded |
| --- | --- | --- | --- | --- |
| 256 by 256 | 19 | 2.98 | 2.98 | 1.49 |
| 128 by 128 | 48 | 2.56 | 1.58 | 1.14 |
| 64 by 128 | 85 | 2.15 | 1.18 | 1.09 |
| 64 by 64 | 149 | 1.45 | 1.25 | 1.03 |

So the survey carries a byte of load for each block, and a waking block goes to the least loaded node. The list is the same
on any number of nodes; only the owners differ. Real runs of the first half of that flood on 16 nodes:

| block | seconds | busiest over mean |
| --- | --- | --- |
| 64 by 64 | 3.90 | 1.31 |
| 64 by 128 | 3.32 | 1.49 |
| 128 by 128 | 3.48 | 2.59 |
| 128 by 256 | 3.69 | 3.65 |

The default is the fastest, not the best balanced. The sizes for larger grids keep about as many blocks, and are not tuned.
Moving blocks that are already wet would balance small floods too, but the old tiles could never be freed, so I did not build it.
