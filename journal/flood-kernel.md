# The flood kernel: layout and speed

Superseded by [the kernel on patches](flood-patches.md).

## The shape

A step reaches two cells, and one face more to the west and north, so k steps need a halo of 2k + 1. I had planned 8
steps on a halo of 16 until I traced that last face. Seven steps fit in 16, which keeps every row aligned.

The block's tile includes its halo and is updated in place. All the steps of a task move down it together, two rows
apart, so a row comes from memory once a task and the block's height doesn't matter to the cache. Vectors come from
`fearless_simd`, with exactly rounded operations only. h^(−10/3) is a guess from the float's bits and a cubic, since
approximate reciprocals differ between CPUs.

## Tuning

Figures are million cell updates a second on one core of an AMD EPYC (Zen 4), in a block of 256 by 512. Other jobs
kept the machine busy, so each change ran alternately with its predecessor, and only figures on one line compare.
The first two lines are the best whole runs. The rest are the 98th percentile of single tasks.

| change, by commit subject | AVX-512 | AVX2 | kept |
| --- | --- | --- | --- |
| "Keep fast flow stable, and test the solver against known answers" | 436 → 329 | 348 → 239 | yes: see [the scheme](flood-scheme.md) |
| "Cut the momentum equation into three pipelined stages" | 329 → 349 | 239 → 252 | yes |
| "Spare the multipliers, and limit only rows that are overdrawn" | 313 → 372 | 232 → 256 | yes |
| "Give the division a pipeline stage of its own" | 372 → 422 | 256 → 270 | yes |
| "Update discharges, depths and records in one pass" | 391 → 412 | 278 → 280 | yes |
| "Try separate loops for east and south faces" | 501 → 454 | 341 → 313 | no |
| "Prefetch the rows that the first step will need", in cache | 501 → 481 | 341 → 336 | yes, for the next line |
| the same on 2,048 by 4,096 cells, from memory | 438 → 481 | 309 → 326 | yes |

I first blamed the long chain of dependent operations, and pipelining gave only 6%. The real limit was two of the four
vector units, which do all multiplications, minima and maxima. A small test showed an integer maximum at half a cycle
against one for a float's. Moving work to the other units came first; the deeper pipeline paid after that.

The four square roots and three divisions of a vector take 58 cycles of the divider, so about 950 million is the ceiling
for this form of the scheme. Skipping vectors in which nothing flows was not built: at the end of the Missoula storm, when
they are commonest, they are a third.

In a river flood, finding the wet stretch of each row took 18% of the time, and copying 64-byte lines of halo 16%. The scan
was a closure that the compiler had left outside the vector code. Both are now inline.
