# What an update costs on one machine

## The problem

On 32 cores, `river` took a fifth longer than with 0.6.1 and `county` a tenth, and nobody knew why. The flood crate also took twice as long to compile. Nothing on this page changes a bit of any map.

There were two machines, and neither has hardware counters.

- **The Xeon** is of the fifth generation, and was busy with compilers. Two builds ran at once on one vCPU, and the figures are their user seconds. Twins agree to about 1%. A cycle is 1/2.1 ns.
- **The EPYC** has 32 vCPUs with AVX2 and 512 kB of second cache for each, and ran nothing else of ours. Its host took cores away at times, so **single runs differ by 10%, and at worst by 40%.** Each figure from it is one run unless it says so.

A development build is a quarter slower than a release, so it is no baseline. A profile names the loops if the symbols are in Rust's `v0` form.

## Compiling

The kernel is built three times on x86. Of its 3.5 MB in a development build, 2.5 were the copy for plain floats, which no machine of ours uses. A fused multiply-add is emulated there, and every one was inlined.
With debug assertions, each load of a vector also went through the stack to be checked.

| the library, as CI builds it | processor seconds | wall seconds, on a busy machine |
| --- | --- | --- |
| before | 599 | 461 |
| the emulation as a call, and loads without the checks | 321 | 143 |
| and SSE2 in place of plain floats | 274 | 112 |

So on x86 the tests that ask for no vectors now compare with SSE2. That has four lanes, as NEON does.

## The river: nearly every task was cut

[Lockstep's grain](flood-lockstep.md) was learned: it shrank unless workers came late. But pieces go before tasks, so on a busy node a worker always comes soon. The grain sank until every task was cut, though others were waiting to run.
The river spent about 115 of its 470 processor seconds spinning in lockstep, and twice as long copying. Each of Missoula's 32 blocks was cut in three.

| grain; seconds on the EPYC, of floods that are cut short | river | town, scale 16 | town | lowland | week | tide | Missoula | radar |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| learned, twice | 6.2, 5.7 | 6.0, 5.5 | 5.2, 3.6 | 3.1, 2.5 | 1.9, 1.6 | 2.3, 1.9 | 1.3, 1.3 | 2.2, 2.3 |
| 0.6 | 5.1 | 6.6 | 3.9 | 4.7 | 2.9 | 2.2 | 1.4 | 2.8 |
| 0.8 | 5.4 | 5.4 | 3.8 | 3.0 | 1.9 | 1.9 | 1.2 | 2.1 |
| 1 | 4.7 | 5.3 | 3.4 | 2.8 | 1.9 | 1.8 | 1.2 | 2.1 |
| **1.3** | 4.7 | 4.9 | 3.1 | 2.3 | 1.6 | 1.7 | 1.4 | 2.2 |
| 1.1, 1.3 and 1.7, on a second such machine, with the changes below | 4.7, 4.6, 5.0 | | 3.3, 3.3, 3.9 | 2.6, 2.2, 2.1 | 1.9, 1.7, 1.5 | 1.7, 1.8, 2.0 | 1.2, 1.3, 1.3 | |

On sixteen real machines, a grain of at least 1 won three pairs of four too. So the learning is gone. Its last commit is a983d770.

## What each change to the kernel gains

These are cycles for each update that counts, on the Xeon, with start and maps. The floods are cut short. The first row has AVX-512, and the others AVX2.

| change | town | lowland | week | a river | county | radar |
| --- | --- | --- | --- | --- | --- | --- |
| idle steps follow at once | 105 to 100, at scale 4 | the same | | | 57, the same | |
| dry patches are passed over | 113 to 110 | 86 to 75 | 85 to 81 | 78 to 76 | | the same |
| cheaper rows, and plain loops where only roughness varies | the same | −2.5% | −2% | the same | | |

**Idle steps.** Each step lay one row behind the last, so the ring had 21 rows, or 2 MB in a town. A step with nothing due needs no lead. By count, slow water now has about ten rows on their way, and a freed row's memory is the next to be used.
With all 32 vCPUs of the EPYC busy, the large town gained 2 to 7% in two runs. The county has a fast pit in every row, and was 4 and 14% slower in the same two runs. But its twin was the slowest or nearly of eight like runs, and on the Xeon it took the same time. That is not settled.

**Dry patches.** Those along a river are due as often as its water needs, and took whole steps beside its light ones. A test of about a tenth of that cost shows that their faces stay shut. Only patches that began the task with no flow are tried,
so a storm pays nothing.

**Taller blocks.** Grids from 16 million cells now have blocks of 512 by 256, since many machines cut them finer anyway. `county` took 16.6 s against 19.0, and against 18.1 earlier. Blocks of 464 by 464 gained nothing, so it is the rows' length that costs.

## Where it stands

Seconds of `run` and `verify` on the EPYC, with processor seconds. The towns and the lowland have seed 1, and the others seed 7.

| flood | 0.6.1 | now | times as fast | goal |
| --- | --- | --- | --- | --- |
| `tide` | 12.2, 360 | 6.5, 175 | 1.9 | 2.5 |
| `lowland` | 18.8, 500 | 12.1, 270 | 1.6 | 3 |
| 25 hours of `week`, twice | 5.1, 98 | 3.4 and 3.6, 65 | 1.5 | 3 |
| 500 s of `town` at scale 16 | 13.2, 384 | 10.2, 284 | 1.3 | |
| 200 s of that on 8 vCPUs | 8.7, 62 | 8.6, 62 | 1.0 | |
| `river` | 15.2, 407 | 12.8, 315 | 1.2 | 1.6 |
| `radar`, twice | 5.9 and 5.7, 152 | 5.5 and 5.0, 137 | 1.1 | 1.4 |
| `town` | 19.6, 557 | 18.0, 468 | 1.1 | 2.5 |
| `county`, before its taller blocks | 18.5, 539 | 18.1, 524 | 1.0, and about 1.1 with them | 1.4 |
| Missoula, three times | 1.41 to 1.45, 36 | 1.39 to 1.43, 35 | 1.0 | 1.4 |

On 8 of those vCPUs the MPI solver took 4.8 s for Missoula against our 2.3, and 20.0 s for the mirrored terrain against 12.9, before its taller blocks. **That is 2.1 and 1.5 times, and not the 3 that is asked for.** 0.6.0 had 2.2 and 1.7 there.

The last build, fdee6d74, also has the taller blocks and slowed waves. It ran twice on 8 vCPUs of the busy Xeon. The mirrored terrain took 19.5 and 17.3 s, against 20.9 and 14.9 for 0.6.1 and 44.3 for the MPI solver, so **the taller blocks showed no gain there.**
The 200 s of the large town took 10.7 and 8.2 s against 16.5 and 13.7, but in 2,027 steps against 4,675, which is not this page's doing.

### With slowed waves

[The manual](../docs/performance.md#floods-on-one-machine) has three alternating runs of f15f462c and 0.6.1 on 32 vCPUs. `town` at scale 4 is 2.46 times as fast, where the goal is 2.5, and Missoula is 5% slower. The host held up 0.6.1's first round, which gave none of the medians.
Each build's three runs had one hash. The builds' greatest depths differ by this much:

| flood | RMSE of wet cells, mm | worst, mm | cells over 5 cm |
| --- | --- | --- | --- |
| `town` | 2.5 | 57 | 3 of 380,000 |
| `county` | 0.7 | 376 | 114 of 5.5 million |
| Missoula | 3.7 | 277 | 248 of 287,000 |
| the other seven | under 0.7 | 42 | 0 |

Missoula's come from [its terraces](walls-and-banks.md#terrains-in-whole-metres). `county`'s worst cells [were a fault of light steps](bugs/solver/light-steps-dammed-a-surge.md). On a seventh as many cells the builds differ by at most 70 mm, and `alpha = 0.3` moves either one by 75 mm.

## What lost

The rows of the EPYC's processor seconds are from eight runs side by side, twice, whose twins differ by 5%.

| idea | result |
| --- | --- |
| counting a backlog of tasks as lateness | no gain |
| giving a task workers by its time in lockstep, waits included | within the noise |
| cutting bands by two costs, for the first step and for the rest | within the noise |
| lowland in one block, or in blocks of 56 to 112 columns | 2.6 to 3.5 s, against 2.5 to 3.1 |
| the small town in 16 blocks | 2.8 s against 3.3 or more, but a ninth more halo on few cores. It needs a layout by the workers |
| the large town in blocks of 512 by 256 | 7% less processor time, but one block for each of 32 workers. Likewise |
| four patches at once in the faces' loops, and not eight | 2 to 3% less processor time on the EPYC in four runs of four. It was not timed on the Xeon, and is not in |
| huge pages for the sheet, claiming its lines earlier or never, prefetching them for the last depths | within the noise |
| no prefetching of tiles | about 5% more |
| leaving out the halo's outer rings where their water is slow | not built. Four of five rings must be judged to know it, so it saves under 5% by count |

## What stands in the way

**A storm is near what its formulas allow.** The county's faces and judging are over half of its time, and `advect` runs 630 instructions in about 100 ns on a shared core. Copying, rims and the order of rows are a fifth together.
So 1.4 times needs fewer updates or other formulas.

**A town has no hot spot.** At scale 16 on the EPYC, loading took 13% of the time in kernels, the last depths 9, judging 8, storing 6, and walls about 9 more than plain faces would. A patch has under two updates in a task, and the halo adds a third.
Only a longer cycle, or fewer steps, shares those out.

**Small floods can't fill 32 cores.** The lowland's round took 800 µs, of which its arithmetic needs under 200. The block with the tide decides it:

| part of that round | µs |
| --- | --- |
| its dearest band, which more workers did not shorten. It probably holds the level's cells, which are scalar | 430 |
| setting bands up, and their waits for each other | 190 |
| rims, which one worker copies | 85 |
| between two tasks | 100 |

Seams between columns, levels as vectors, and rims that the bands copy are what is left to try. The small town's round took 2.4 ms, with 1.5 in its tasks and 1.15 in their dearest bands. I did not trace the 0.8 ms between them.
