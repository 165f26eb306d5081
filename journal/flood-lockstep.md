# Sharing a flood's task with no halos

## The problem

A round of 16 steps lasted as long as its heaviest block's task, and small blocks spent much of their time on halos. [Cutting a running task](flood-shared-rows.md) paid for two more halos, so a thin river could not be cut at all.

The machine is 32 vCPUs of an Emerald Rapids with AVX-512. Others were compiling on it throughout, and a vCPU's speed varied by up to a half, probably with what ran on its core's other thread. Runs differ by 10% and at times more.
**Nothing here was timed on 32 cores, with AVX2, or on separate machines.** The floods are cut short: *tide* to 2,000 s (4,000 in the first table), *week* to 60,000 s, *lowland* (scale 16) to 8,000 s, *town* (scale 4) to 200 s, and *river* to 4,000 s.

## The roofline

*Useful* is the processor time of c6fac59d on one thread in blocks of 464, which have under a tenth of halo. Steps are from its traces on 16 vCPUs. All are single runs.

| flood | processor seconds in its own blocks | useful | share that larger blocks save | steps, s | useful / 16 | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| week | 15.0 | 7.0 | 53% | 2.34 | 0.44 | 5.3 |
| lowland | 11.7 | 6.4 | 45% | 0.94 | 0.40 | 2.3 |
| river | 19.1 | 15.9 | 17% | 1.81 | 0.99 | 1.8 |
| town | 20.8 | 17.8 | 14% | 1.57 | 1.11 | 1.4 |
| tide | 12.5 | 10.3 | 17% | 0.79 | 0.65 | 1.2 |

So only thin rivers had much to gain from any scheme.

## The options

The first three were weighed by counting, and not built.

| option | what it costs |
| --- | --- |
| a pipeline, in which each worker takes some of the steps | Every patch moves to another core for each worker, at about the price of an update. The heaviest stage, a task's start, limits it to about five workers |
| trapezoids, and then the triangles between them | The wavefront leans by a row of patches in each step, so a band needs 32 rows. The week's river has 14 |
| a halo of one patch, refreshed every four steps | Half of the old cut's cost: about 50 updates for each patch along a cut in a lake, against 107 |
| **bands that pass one line of cells in each step** | A ghost row to load on each side, and about 150 bytes a patch and step. Bands wait for one another, and lose the wavefront's order |

## Bands in lockstep

Each band is the usual kernel with a sheet of its own, and takes all of its rows through one step before the next. The only thing that chains a row to the one above within a step is that flows are replaced in place. A ghost row breaks that chain.
One note goes back and forth on each seam. Open faces, culverts and the levels that judging asks for cross in it too.

- The first row's open faces need the new flows of the row above, so they are found at the start of the next step. That is also why a band has two rows or more. With one, its note to the south would wait for that from the north.
- The test of equal bytes found one difference. The wavefront stored a row before the next row's last step had opened a face of it, in a cell outside the terrain. Nothing reads that value. It now stores one row later.
- A band is a state machine that returns when it is stuck, so any number of threads can finish a task. A band whose worker has not come, or has lost its core, is taken by another.
- The cuts go by counted updates, times the time that an update has lately taken in that band. A task is due its share of all the work that its node has seen since its last turn. The grain grows when workers come late, and shrinks otherwise.
  So a node that waits for others cuts finer, with no knowledge of why it waits. **That was wrong on a busy node,** and [the grain is now fixed](cost-of-an-update.md#the-river-nearly-every-task-was-cut).

No layout depends on the machines.

## What each change gains

These are seconds of `run` on 8 vCPUs, as the range of three runs in turn, with processor seconds for the middle one. All rows are one build, with sharing switched off where it says so. They include about 0.2 s of start and maps.

| | week | lowland | tide |
| --- | --- | --- | --- |
| blocks of 128 by 64 on two nodes, no sharing | 4.12-5.12, 27 | 2.42-2.74, 16 | 1.34-1.48, 8.4 |
| with bands | 4.13-4.46, 27 | 2.31-2.75, 15 | 1.32-1.51, 8.4 |
| and one node | 2.95-3.26, 20 | 2.31-2.62, 14 | 1.14-1.29, 7.6 |
| and blocks of 256 by 192 | 2.65-3.66, 23 | 1.61-1.81, 10 | **1.50-1.55**, 9.9 |
| those blocks on one node, no sharing | 4.16-4.49, 24 | 1.80-2.06, 12 | 1.92-2.05, 11 |

**Bands gain nothing in the old blocks.** They make larger blocks and a single node affordable, and those gain. A quieter set of runs chose the blocks:

| one node, with bands | week | lowland | tide |
| --- | --- | --- | --- |
| 128 by 128 | 2.64-2.66, 20 | 1.43-1.54, 10.0 | 1.07-1.15, 7.5 |
| **256 by 128** | 1.97-2.11, 15 | 1.36-1.41, 9.6 | 1.15-1.22, 8.7 |
| 256 by 192 | 1.91-2.19, 16 | 1.28-1.36, 9.1 | 1.23-1.28, 8.9 |

The week's river runs along the border of two rows of blocks of 128, so it flatters tall ones. The tide pays about 8% for them.

On 16 vCPUs these are single runs, from the commit before bands to one node with blocks of 256 by 128. They include longer batches and cheaper copying, which came at the same time.

| | week | lowland | tide | river, in 128 by 128 |
| --- | --- | --- | --- | --- |
| before | 2.50 | 1.24 | 0.77 | 2.34 |
| after | 1.75 | 0.99 | 0.77 | 2.10 |

With rain, one node in place of two gained 11% on Missoula, 13% on the town, 10% on a short *county* and 2% on *radar*, in single runs. A keeper holds its saves' second copy, which no run on this page had.
Two lowlands at once on the same 8 vCPUs took 2.8 s each, against 1.7 alone, so lockstep survives a crowded machine.

## What lost

| tried | result |
| --- | --- |
| a few huge blocks, which was the plan | The town took 4.9 s in blocks of 512 by 464 and 3.2 in 256 by 256, against 2.7 in its own. Rain keeps its blocks. The river took the same time in any from 128 by 64 to 384 by 384 |
| larger blocks for the members of an ensemble | `outlook` took 15.3 to 16.6 s against 12.3, with the same processor time. I did not trace it |
| more bands than workers, so that those who finish can join a slow task | At twice as many, lowland took 2.2 s against 1.5, and at four times 3.1. A worker that comes late halves one run of bands, and the others still wait for the rest |
| taking over any band that can move, once stuck for 150 µs | A tide's step is longer than that, so bands hopped between cores at every step. Now only one whose worker has not tried it for that long is taken |
| sheets that grow as needed, and stay with the thread that finished them | Fresh pages stalled a quarter of the rounds for 4 to 8 ms. I blamed the scheduler first, but its events showed almost no preemption. Sheets now have room for any band, and spare ones are pooled |
| costs from long tasks only | A flood that starts with short batches was never shared |

## What stands in the way

The week is still over three times its roofline on 16 vCPUs, and lowland about twice. Logs of each band's stages show where that goes.

1. **Bands are busy for only 60 to 80% of their task.** They may be one step apart at most, so each step takes as long as its slowest band. Slow water has all its work in the first step and the last. Bands of equal counts also took from 2.8 to 4.9 ms on different vCPUs.
2. **Whole workers.** A task gets two, three or four, and one that ends early can't speed up its neighbour. On the river 30% of the workers' time was outside any task.
3. **A thin river has few rows.** The week's heaviest block makes seven bands, most of two or three rows, in which an update takes 0.35 to 0.45 µs against 0.27. Seams between columns would lift that.
4. **About 100 µs between two tasks of a block are serial,** half of it the copying of rims. The week's round is 550 µs.
5. **Large bands probably leave the second cache,** since they go through all their rows at each step. That is my reading of the tide's loss.
6. **A band has a new worker in every round,** so its tiles come from another core's cache. The engine gives a task to any worker, which would have to change first.

Blocks are still of one size, and are not cut by cost. `Grid::stencil` does not use `in_lockstep`: a user's kernel has to call it.
