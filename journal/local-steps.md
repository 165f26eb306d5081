# Local time steps

## The problem

The full equations made a county's storm 1.7 times slower, and [tuning](flood-scaling.md) could give two at most. But a few
pits and chutes set Δt for millions of cells of sheet flow, which could take steps eight times as long. A prototype let slow
faces keep their velocity, and still computed every flux and depth at every step. Its kernel was 1.55 times as fast under
rain, and 0.89 on a river.

## The design

A waiting face keeps its **flux** too. A cell whose four fluxes are constant changes linearly, so its depth can wait as well,
and catch up exactly when one of its faces is next due. A waiting vector then costs nothing, and no water is lost. The
crate's README has the rule for levels.

| option | why not |
| --- | --- |
| a level for each block or each vector | a block gains 1.15. A vector's level would carry news 16 cells in a step, past any halo, and the bits would depend on the blocks |
| depths at every step, from a kept rate | counted, not built: ten cache lines a vector, or 40% of what is left |
| vectors of 4 x 4 cells | counted, not built: about 1.6 times fewer vectors along streams, but each step would trail the last by 12 rows and not 3, so a task would leave the L2 cache |
| waits of 16 steps | counted, not built: half of all vectors already hold a cell that is due every fourth step, so about 4% |

Levels are by cell, and lanes that are not due are masked. So the bits depend on neither blocks nor vector width, and the halo
is still one more than the steps. All cells are at the same time every 8 steps, so a tile holds what it did before, and old
states continue. The price is that tasks take 8 or 16 steps, where they took 7 or 15.

Work is listed for a band of 8 rows from bitmasks, and each loop runs over such a list. That also removed the cost of
starting a loop on every short row, and skips dry vectors inside a river's rows.

## Each change by itself

*Vectors* is the share of vectors of 16 cells whose depths a step updates, on a generated storm of 1,024² cells of 10 m and on
Missoula. It is exact, where times on the loaded machine were not.

| change | vectors: storm | Missoula | other effect |
| --- | --- | --- | --- |
| none: only cells under the film sleep | 0.89 | 0.96 | **twice** the old kernel's time |
| levels, at 0.67 of the Courant limit | 0.39 | 0.33 | only 1.1 and 1.3 times as fast as the old kernel |
| at 0.95 of it | 0.30 | 0.23 | |
| deep water gets a margin of 1.5 | 0.35 | 0.25 | a river's RMSE falls from 3.0 to 2.4 mm |
| waves go by the faces' depths, for levels only | 0.21 | 0.21 | |
| the same for Δt too (dropped) | 0.22 of 8% fewer steps | 0.22 | 4% in all, for a weaker check |
| vectors of 8 cells, at 0.67 | 0.28 | 0.25 | so AVX2 gains more than AVX-512 |

| change | gain |
| --- | --- |
| each loop in a function of its own, levels in the cells' timers, lists without growth | about 1,000 instructions a vector to 850. With the two rows above it, Missoula went to 2.25 times the old speed on a quiet machine |
| fetching the next band a slice at each stage | 13% on 2,048² cells, twice in turn; nothing on Missoula. One burst for each row gained nothing |
| bands of 4, 8, 16 and 32 rows | Missoula: 12.7, 12.5, 12.7 and 14.1 core seconds |
| a current excuses the margin for waves | a river's updates fall by 23% |
| blocks of 256 by 512 on the county (dropped) | 9% on one machine, but twelve would have three blocks for two workers |

## Accuracy, and wrong guesses

Errors are against 6420355 at `alpha = 0.3`.

- **Too much ran off:** 0.33% on hills and 1.3% on paving. A frozen flux drains a cell below the 1 mm at which its face would have
  shut. Limiting a waiting face's speed by its depth over the film gave 0.15% and 0.06%. Adding the inflow from behind to that
  limit gained nothing.
- **Speeds on steep paving** were 0.05 m/s off, against an aim of 0.03. All of it came from 0.2% of the cells, whose greatest depth crossed the 1 cm
  from which speeds count. I blamed deep cells, then the Courant share, then the film's speed, and each gave under a fifth. Plotted gauges showed
  ripples, which fast sheet flow doesn't damp. Letting depths on smooth ground change less during a wait gave 0.031, and levels that fall
  only at a cycle's start 0.026. Paving now gains little or nothing from levels.
- **Stoker's bore ran 3 cells ahead.** A cell woke when fast water entered it, which is too late. Waking by the rate of change of its depth
  made it exact again.
- **That rule made lakes unstable,** as [an independent check](checking-levels.md) found. Its cure, the surface's bend, can be read only at a cycle's start, and
  there it left 14 mm of the 110. Dropping the rule in calm water left 3.3 mm, but put 11 mm on a bore. Now calm, deep water never waits:
  0.87 and 0.48 mm, as in the old scheme. It costs a river nothing, and Malpasset 12% more updates.
- Letting a cell slow down only at a cycle's start, with the margin for all waves, also took Missoula's RMSE from 1.6 to 0.5 mm.

A kick that covers the mean of the last wait and the next would remove the cause of the last three. It needs the next level before the
velocity that sets it, and I did not build it. The error in hydrographs was cured by [the flux of the middle of a wait](mid-wait-flux.md).

## The roofline

This proved [half wrong](prefetching.md): with AVX-512, a quarter of the time went to waiting for memory.

A vector that is due takes about 850 instructions: 260 for advection and slope, 190 for judging, 150 for friction, 120 for the depth, and the
rest for lists and commits. The old kernel took about 500 for every vector. With two threads on a core, both run at about 3.3 instructions
a cycle, so they are bound by instructions and not by memory or the divider.

Under rain 11 to 13% of the cells are updated in a step, against a floor of 12.5% while none sleeps. They lie in 21% of the vectors. So
what is left is a factor of 1.7 in lanes that are not due, and 1.7 in the bookkeeping of each vector. A flood in which nothing can wait
is up to 1.7 times slower than before for each vector, which skipping dry vectors has made up for in every flood but steep paving.

[The figures](../docs/performance.md) show the effect of width. With AVX2 the county is 3.1 times as fast as before, and with AVX-512 2.6 to 2.7 times,
since a wider vector has more lanes that are not due. Steep paving is 20% slower: it gains nothing from levels, and [the plan](flood-planning.md) gives it
23% more steps. Vectors that start at any column, or that are made of two separate halves, are what I would try next.
