# Wind, drying soil, and breaches that wait for a level

Each had to cost other floods nothing, and keep its bits on any blocks and in a continued run. Only the chosen options were built.

## Wind

| option | verdict |
| --- | --- |
| a kick to the velocities before each task | It needs no change in the kernel, and a set-up is exact. But 20 m/s on 0.25 m of water would be a kick of 0.3 m/s every 80 s |
| a term in `push` | It puts a branch and two registers into the hottest loop of every flood |
| **a loop of its own, which adds to the momentum that `advect` has brought** | Other floods pay one test for eight patches. Light steps inherit it through their tangents |

`push` divides that momentum by each face's water, which differs beside walls and on sub-grid terrain. So the loop multiplies by the same volume. Otherwise a slope of pressure would drive a current along a slanting shore for ever. On a round lake the greatest speed stays under 3 mm/s.

Rain takes the pixel over each cell. Pressure can't, since its whole slope would then lie on the pixels' borders. It is bilinear at the patches' corners, so a block holds a sixteenth as many values, and none is saved.

The grid's north is 5.2° from true north at 60° N and 6° from a UTM zone's meridian. With a file in degrees there, a lake tilted within 0.4° of true north, and within 2% of its law.

## Soil

"Wholly dry after so long" needs either a clock in each cell, or a wetness that has a bound. A clock is one more layer to save and send. An exponential, as SWMM has for Horton's law, is never wholly dry, and is 86% dry in half the time.
So each law has a wetness from 0 to 1 that falls evenly, and states keep their format. It falls in 500 ticks, outside the kernel's loops, so sleeping patches dry too. A shower is seen only if a tick falls in it, which errs by at most one tick.

## A breach at a level

| option | verdict |
| --- | --- |
| in the kernel, at the very step | A notch changes the ground, the walls and the clock's stops, which every node must know |
| by the surveys, which are read a batch late | It would start up to 256 steps late: 21 minutes on coarse cells |
| going back to the restart point, to start it exactly | Each breach could cost a ninth of the run, and a kept fork would hold a start that is still ahead |
| **reading the level after each usual batch** | It is at most 32 steps late. [Drowned banks](bugs/solver/a-drowned-bank-splashes.md) already settle their pace in this way |

The price is a full wait for each batch until the last such breach has started, and no long batches. That has not been timed on many machines. Looking less often while the water is far under the level would win most of it back.
