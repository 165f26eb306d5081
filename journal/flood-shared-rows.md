# Copying less, and sharing a task's rows

Partly superseded: workers now share a task [in bands with no halos](flood-lockstep.md).

## The problem

After [the last work on a flood's rounds](flood-rounds.md), three floods still missed their least gain over 0.5.0: Missoula, and with AVX-512 on 8 vCPUs also `radar` and `small-river`. No change on this page alters a bit of any map.

The *small* machine is 8 vCPUs of a very busy Zen 5 with AVX-512. Its runs differ by 10% or more, so small gains were measured with all builds at once on one of its vCPUs, which resolves about 1%. The *large* machine is 32 vCPUs of a
Zen 3 with AVX2, and its times are medians of three runs in turn. *Ebb* is the tide's first 8,000 s, and *day* is the week's first 25 hours.

## The budget

These are seconds on a large machine whose host was busy, from each flood's quickest trace. *Steps* is the time of the tasks that move water, over 32 workers. It is the roofline for everything but the kernel.

| flood | all | start | steps | waits and saves meanwhile | maps | ending | one sweep, ms | the 97th percentile of tasks, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Missoula | 1.68 | 0.08 | 0.81 | 0.61 | 0.05 | 0.13 | 4.2 | 4.1 |
| mirrored | 5.26 | 0.77 | 3.82 | 0.27 | 0.14 | 0.26 | | |
| `river` | 16.09 | 0.40 | 9.95 | 5.13 | 0.10 | 0.51 | about 4.8 | 3.6 |
| `radar` | 6.86 | 0.25 | 3.79 | 2.50 | 0.08 | 0.24 | 6.9 | 5.8 |
| ebb | 3.39 | 0.20 | 1.16 | 1.90 | 0.04 | 0.09 | about 7.9 | 6.1 |

The nodes' shares of the steps were within a few percent of one another. A sweep lasted about as long as its heaviest tasks, so I took the waits for the largest item.

Within the steps, on one vCPU with AVX-512, moving values around took this share of the time:

| | loading, searching and storing patches | halos and rims |
| --- | --- | --- |
| Missoula | 17% | 5% |
| `small-river` | 11% | 13% |
| `radar` | 37% | 10% |

## Copying less

| change | its own gain, on one vCPU |
| --- | --- |
| Only the columns in use are fetched ahead, and the requests are spread over a row's loops. Those that found no turn used to be dropped | Missoula 1.5%, radar 1% |
| The water of a row that is about to be stored is not fetched again | Missoula 1%, radar none |
| A soil that is the same everywhere has no layers in the ground tile. A block without rain skips its rain tile. Loads and stores go a layer or two at a time. These three went in together | radar 10%, Missoula 1% |
| The faces' loops take 8 patches at once. The code had kept 24, although [that had lost](flood-kernel-cycles.md#what-lost) | 2.5 to 3%, and 1.5 to 3% with AVX2 |
| Rows that the last task found at rest are searched only in their halos, and steps pass over rows with nothing loaded | not timed alone. With the sharing below, a river lost 3% |
| Rims are copied as rectangles, and not line by line at 100 instructions each | not timed alone |

**I expected far more from fetching ahead.** That vCPU reads a cache line in 2 ns, and the kernel took 8 to 10 for each. Storing fell from 8.8% of Missoula's time to 3.8%, but the requests then took 3.2%, and the loop after them 2% more.
The ring of patches is larger than a thread's share of the second cache, so my reading is that the misses only change places. Asking for a whole row at once lost 4%.

## Sharing rows

[Tasks in pieces](flood-rounds.md#tasks-in-pieces) (d26fc206) were cut before they began, by a model of the sweep, and each piece copied all of its tiles. So storms and tides were seldom cut.

Now a running task asks every few rows whether workers are idle. If so, and no task of its node has more left, it gives away the lower part of the rows that it has not begun. Both workers change the block's own tiles, and only six rows of
patches on each side of the cut are copied. The cut goes by what each row cost in the block's last task. The helper may share its part again.

I chose that over a pipeline, in which each worker takes some of the 16 steps. A pipeline computes nothing twice, but every patch moves to another core. By my count that costs as much as a cut's two halos, and it needs a ring that threads share.

| large machine, seconds | pieces alone | pieces and rows | rows alone | rows alone, in blocks of 128 by 64 | in 128 by 128 |
| --- | --- | --- | --- | --- | --- |
| Missoula | 1.33 | 1.31 | 1.33 | | |
| `radar` | 4.63 | 4.85 | 4.75* | | |
| `river` | 13.45 | 12.93 | | | |
| `small-river` | 3.75 | 3.84 | 3.83* | 3.55 | 3.62* |
| ebb | 2.26 | 2.11 | 2.06* | **1.87** | 2.33* |
| day | 5.39 | 5.24 | 5.88* | **4.34** | |

Starred runs also wrote a trace. The last three floods had blocks of 64 rows by 128 columns in the first three columns.

**I had expected 20 to 40%, and by itself sharing gained 0 to 9%.** It did fill the waits: Missoula's workers were busy for 80% of the steps' time. But the work took longer. The likely cause is that 32 vCPUs are the two threads of 16 cores,
so that a waiting worker had been speeding up its sibling. The guest can't see that. On the small machine, where few workers wait, sharing lost 3%. So a task is now shared only if a quarter of its node's workers are idle.

Rows do as well as pieces did, with no model and no copies, so pieces are gone. But rows can't divide a thin river that runs east. The smallest blocks are therefore tall: such a river crosses more of them, and one that runs south is divided by rows.
Both test rivers run east, and the tide's coast runs south, so they may flatter that choice.

From 2 million cells, rivers have blocks of 128 by 128. That is 13% faster on the small machine, for less halo, and no slower on the large one. Missoula in 16 blocks with shared rows was 7% slower on the large machine, so storms keep their blocks.

| large machine, seconds and processor seconds | no sharing | if half are idle | if any is | if half are, and only two workers of a node poll |
| --- | --- | --- | --- | --- |
| Missoula | 1.35, 36 | 1.36, 37 | | 1.43, 32 |
| `small-river` | 4.79, 97 | 4.12, 110 | 3.80, 103 | 4.37, 81 |
| ebb | 2.27, 55 | 2.24, 63 | 2.07, 60 | 2.25, 50 |
| day | 4.40, 80 | 4.41, 95 | | 5.07, 70 |
| `river` | | 13.63, 398 | 13.87, 405 | |

Those runs had the new blocks. A quarter lies between the two rules that they tried. The last column is my attempt to spend less on waiting: it saves up to a quarter of the processor time, but takes up to 15% longer, so all idle workers still poll.

## The start and the end

The task that finds the edges now has idle workers read the raster's border. That was not timed alone. Deleting a large grid's saves still takes 0.3 s for each gigabyte of a node.

## The result

These are seconds of `run` and `verify`, from terrain files. *Before* also lacks the other work of the same time, such as sub-grid terrain and the ledger in fixed point. Misses and losses are bold.

| | large: 0.5.0 | before | after | gain | small: 0.5.0 | before | after | gain |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `county` | 30.95 | 14.40 | **14.57** | 2.12 | | | | |
| Missoula | 1.66 | 1.27 | 1.25 | **1.33** | 2.53 | 1.65 | **1.67** | **1.51** |
| mirrored | 7.00 | 4.53 | 4.51 | **1.55** | | | | |
| `river` | 18.76 | 12.48 | **12.61** | 1.49 | | | | |
| `small-river` | 5.13 | 3.65 | 3.49 | 1.47 | 5.83 | 4.16 | 3.44 | 1.69 |
| `radar` | 9.69 | 5.36 | 4.59 | 2.11 | 12.68 | 9.57 | 8.86 | **1.43** |
| `tide`, or ebb on the small machine | 16.28 | | 11.07 | 1.47 | 2.26 | 1.77 | 1.68 | **1.35** |
| day, or its first half | 7.41 | 4.86 | 4.24 | 1.75 | 2.10 | 1.47 | **1.62** | **1.30** |

The mirrored storm gained 1.90 on another large machine, where 0.5.0 was slower. Two earlier pairs of radar's runs on the small machine gained 1.41 and 1.61.
*County* was 1 to 3% slower than before in all three pairs, and the day 8 to 16% slower on the small machine. I traced neither. The day's tall blocks give its river twice the halos, which is the likely cause.

**Missoula has gained nothing, and still misses.** Its small gains above did not add up: with AVX2 on one vCPU it takes 11.98 s, against 12.05 before. Seven tenths of that is in the formulas' loops.

## What I left alone

- `effort.rs` assumes 300 million cells' steps in a core's second. Missoula has about 330 million with AVX-512, and *county* half of that with AVX2.
- Leaving out halo patches that only slow neighbours would read saves about 2% by count. Judging again carries news too far.
- Radar's batches are short after every frame, which makes 912 sweeps of what could be 723. Longer ones would change its results.

[Bands in lockstep](flood-lockstep.md) have since replaced these cuts.
