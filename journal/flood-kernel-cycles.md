# Where the flood kernel's cycles go

## The problem

[The kernel on patches](flood-patches.md) was 1.1 to 1.6 times as fast as 0.5.0's, and its prototype had promised 2.2 to 3.2. I built the prototype and ran all three on the same terrain files.

The machine was shared, and one vCPU's speed varied by half from minute to minute. Runs in turn could not show a gain of 5%. So **all builds ran at once on one vCPU,** and I compared their user seconds. Builds with the same loops then agreed to about 1%.
Caches are colder that way than in a real run. The CPU is a Zen 5 at 3.5 GHz, with no hardware counters.

*Storm* is an hour with 60 mm/h for half of it, on 1,024 by 1,024 generated cells in blocks of 256. The river is `small-river` in blocks of 128.

| user seconds | storm | Missoula | river | storm, AVX2 | Missoula, AVX2 | river, AVX2 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 21.2 | 12.9 | 22.0 | 28.3 | 17.2 | 28.3 |
| patches, at first | 13.0 | 9.9 | 20.9 | 19.6 | 14.9 | 30.9 |
| **after the changes below** | 10.3 | 8.3 | 16.5 | 15.3 | 11.9 | 23.8 |
| times as fast as 0.5.0 | 2.1 | 1.55 | 1.35 | 1.85 | 1.45 | 1.2 |
| the prototype | 7.0 | 5.1 | | | | |

Each is one run. These are seconds of `run` and `verify` on a quiet machine of 32 vCPUs **with AVX2 only**, as the median and range of three runs in turn. The new build, e225c54d, has the other changes since 0.5.0 too.
The last three rows are da741375's, on a second such machine. Only Missoula's terrains were read from files.

| flood | 0.5.0 | patches | gain | processor seconds |
| --- | --- | --- | --- | --- |
| `short-county` | 15.3 (13.1-15.5) | 7.2 (6.7-7.8) | 2.1 | 428, 212 |
| Missoula, mirrored | 8.9 (7.8-8.9) | 4.4 (4.2-5.1) | 2.0 | 251, 124 |
| Missoula | 1.86 (1.67-2.76) | 1.30 (1.29-2.32) | 1.4 | 52, 36 |
| the same on 8 vCPUs | 3.10 (3.07-3.68) | 2.22 (2.20-2.97) | 1.4 | 24, 17 |
| `small-river` | 5.4 (5.2-8.0) | 4.3 (4.2-7.5) | 1.3 | 85, 77 |
| `county` | 30.9 (28.7-32.9) | 16.1 (15.3-16.9) | 1.9 | 869, 479 |
| `river` | 18.1 (17.7-19.0) | 14.4 (14.0-14.5) | 1.25 | 461, 364 |
| Missoula again | 1.68 (1.65-1.72) | 1.32 (1.27-1.34) | 1.3 | 48, 36 |

**The aim was 3 times on storms and 2 on rivers, and it is not met.**

## What each change gained

| change, with AVX-512 | storm, seconds | its own gain |
| --- | --- | --- |
| at first | 12.95 | |
| four short loops over faces in place of two, no loop to commit, typed patches, a row's patches as one 128-bit set, and tables for waits | 12.28 | 5% |
| east and south faces side by side, marked fluxes, and a list that is written in place | 11.07 | 11%, of which the list is about 7 |
| prefetching into the first cache and not the second | 10.55 | 5% |
| judging within the depths' loop, with a third fewer instructions, and no branch for choked faces | 10.15 | 4% |
| [the stricter Courant check](flood-patches.md#which-courant-numbers-are-checked) | 10.25 | −1% |

Two later changes don't touch storms. The cells of a level are limited as vectors, and its height is read once a step, which gains 4 to 5% on the start of `tide`. Floods without rain skip the formula for clinging
where no face needs it, which gains 1% on the river, and 3% with AVX2. The tide's figure includes that.

**Short loops.** A face is one chain of about 150 cycles, and the CPU holds too few waiting instructions to start the next patch meanwhile. In the profile, samples piled up along the chain, and the rest retired eight at a time.
Each loop's chain is now about 50 cycles. `Lanes` does each operation to a patch's east and south faces in turn, so two chains are always under way. Advection stays apart, since two of it would not fit the registers.

**Marked fluxes.** Four neighbours each asked whether a face was deep enough to give them its speed, in four instructions, or eight in line. Now the face says so once, in the last two bits of its flux. A flux is found anew at each step, so
those bits add up to nothing. In the velocity they would have pushed the water. An open face just leaves one bit clear, so blocks on the outline no longer need a slower loop.

**The list.** `Vec::push` of a struct built it on the stack in 16-byte pieces, and read it back in 64-byte ones. Each such read waits for the writes to reach the cache. That one line hid nearly all of the first row's gain on Missoula.

## The gap to the prototype

On the storm we take 1.47 times as long.

| cause | factor |
| --- | --- |
| more updates, 64.9 million patches against 60.6, mostly for calm water | 1.07 |
| halos, counted | 1.12, and 1.25 on Missoula |
| copying patches in and out, by the profile | 1.11 |
| rims, their fresh pages, and the maps | 1.08 |
| all else: judging again, the rule for ponds and the Courant check, less what short loops gain | 1.02 |

## The roofline

An update is about 640 vector instructions with AVX-512, loads and stores included, and 800 in all. A loop of independent ones took 0.08 to 0.12 ns each on this vCPU, so the floor is about 65 ns a patch, or 14 cycles a cell.
The loops of an update take about 80 ns. With all else, the storm takes 158 ns for each patch that counts, or **35 cycles a cell**, where 0.5.0 takes 57 for each of a quarter more.

| Missoula, with AVX-512 | share of the time | vector instructions a patch | with AVX2 | of which use the stack |
| --- | --- | --- | --- | --- |
| advect | 16% | 234 | 513 | 79 |
| drive | 10% | 134 | 287 | 29 |
| rub and resist | 11% | 157 | 341 | 11 |
| depths: judged again, or not, and beside a faster patch | 13% | 204, 121, 71 | 501, 274, 143 | 94, 23, 0 |
| a task's first fluxes, judging and last depths | 12% | 368 | | |
| loading and storing | 11% | 113 | 171 | 8 |
| the schedule, the lists and prefetching | 8% | | | |
| rims and their pages | 9% | | | |

Those counts include each loop's set-up. With AVX-512 only the first judging uses the stack. So the update is within a quarter of its floor, and **half of the time is what a task costs whatever its water does.** On Missoula a patch is updated only 3.2 times in a task.

## What lost

| idea | result |
| --- | --- |
| 24 patches at once in the faces' loops, and not 8 | 2 to 3% slower: they leave the first cache |
| joining `rub` and `resist` | the same time |
| prefetching just before each load and store | 1 to 3% slower. No prefetching at all is 8 to 11% slower |
| prefetching the arrival times too | the same time |
| loading floats as whole numbers, so that the compiler moves lanes in one instruction | the same code |
| leaving out faces of the outermost ring whose neighbours are slow | about 1% by count; not built |
| strips of 16 patches, to stay in the second cache | each step lies one patch behind the last, so a patch would still be fetched two or three times in a task, against 4.6; not built |
| tiles that stay in patches between tasks | it saves about 100 instructions a patch and task, but the time of copying is mostly cache misses, which stay; not built |
| tasks of 32 steps | half the copying, but twice the halo, which costs more in blocks of today's sizes; not built |
| levels that are frozen for a task, with a halo only as wide as they need | about a fifth by count, but waits would not be judged at their start; not built |

## What remains

- Missoula takes 10% less in 12 blocks than in 32, and 13% less in 6. The blocks can't depend on the cores.
- A small storm with free edges spends 13% in scalar code for its open faces, at about two patches' time for each.
- One pit makes its whole patch and four more fast. So Missoula has only 6% fewer updates than in 0.5.0, where each cell had its own level.
