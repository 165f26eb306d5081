# Sub-grid terrain

## The problem

Modelers have terrain in pixels of 1 m, and can't afford to solve on it. Averaging it breaks thin banks and fills channels. At four pixels a cell, Merewether's flooded area then agrees with the full run's only to 0.82, and the error at its surveyed marks doubles.

*Agreement* here is the critical success index: of the pixels that either run floods over 0.1 m deep, the share that both do. The reference is always the same solver on the pixels. The aims were 0.95, peaks within 6% and 3 times the speed at two pixels a cell,
and 0.90, 10% and 8 times at four.

## The prototype

A scalar program in C, with one time step for all cells, kept a volume in each cell and cut each face into strips. It found four faults of the textbook method.

| fault | cure |
| --- | --- |
| Thin banks leak. A levee gave an agreement of 0.12, and taking the highest pixel between the centres didn't help | Raise each strip to the pass on the way to it from each cell's lowest pixel |
| Nearly dry cells shorten the step, by 1.2 to 3.3 times | Give their faces more inertia, and cap what leaves a cell |
| A flat level on a slope passes water too fast | Tilt the level at the face, and in the maps |
| Under rain on steep ground, peaks are 85 to 305% high at four pixels | None. A store for the hillsides left 27 to 76%. Ratings from routing over the pixels left −9 to +50%, with 1.8 times the steps. Filling pits didn't help |

So rain is refused. I made no new attempt at it. Infiltration is refused too, since it would need each cell's wet area, and few floods without rain have any.

## The design

**Tiles still hold depths.** A cell's bed is its lowest pixel, so bed plus depth is the level as before. Gauges, ratings, rims, restart points and kept states then need nothing new. A task turns depths into volumes as it loads a patch, and back
as it stores one. What that rounds away goes into the carry, which already existed. A layer of volumes would have added a third to every rim and save.

**No lane searches.** Volume is convex in the level, so it is the greatest of one line for each number of wet pixels, and the level is the least of their inverses. One table serves both ways, with no gather. The kernel reads it straight from the ground tile.

**A face is one rectangular channel,** with the area and the critical flow of its wet strips. Friction and the limits at sources and levels then stay as they were. Strips count by depth^1.5, which costs a square root, and not by Manning's 5/3.

**Two cures had to change,** because a step may reach only one cell. The prototype limited its tilt by the next slope upstream, and scaled all of a cell's outflows together. Here the tilt has a floor and no limiter, and each face takes at most 0.6 of a cell's water.
Two faces could overdraw a cell, which then owes water in its carry. In 379 random floods on rough ground, the debt at the end never reached 1e-4 of the water. Caps of 0.4 and 1 moved no agreement by over 0.001, and nor did twice the inertia.

**An outlet's cell may be one pixel long,** where the terrain is no multiple of the cell, and then holds less than passes in a step. It hands on what arrives, and goes only part of the way to its law's flux. My first version let out half of its water besides, and its level
swung by 0.6 m from step to step in a channel 1 m deep. A quarter cured that. So did four times the extra inertia, but not in Merewether. The kernel has the quarter, and twice the extra inertia. A rating on such cells of 8 pixels then stands 5 cm high, where it had been within 4.

## What each change gained

This is at four pixels a cell. Each entry is the agreement, and the worst section's peak.

| | Missoula's river | Malpasset | slanted streets | steep paving | wide valley |
| --- | --- | --- | --- | --- | --- |
| the prototype's formulas | 0.912, +9% | 0.961, +1% | 0.910, +5% | 0.776, +18% | 0.907, −6% |
| at most critical flow at every face | 0.913, +9% | 0.969, 0% | 0.928, +6% | 0.862, +7% | 0.907, −6% |
| **and strips as high as the ground in line between the centres** | 0.927, +2% | 0.974, −1% | 0.923, +5% | 0.876, +6% | 0.887, −7% |
| in line all the way to the lowest pixel instead | 0.940, 0% | 0.978, −2% | 0.880, −3% | 0.884, +8% | 0.879, −7% |
| the same, but ignoring rises of over half a pixel's width | 0.940, 0% | 0.977, −2% | 0.928, +5% | 0.863, +7% | 0.879, −7% |
| the same, but water may go round at 45° | 0.917, +8% | 0.969, 0% | 0.926, +5% | 0.869, +6% | 0.905, −7% |

A map of the errors showed that water entered narrow streets too freely. The limit of critical flow had applied only where the bed rises. Applying it everywhere also took Missoula from 0.954 to 0.967 at two pixels.

The rough river was 0.17 m too low, because one gap of a pixel could feed all the strips of a face. The ground in line halves that. The fifth row is better for rivers, but its threshold would treat one levee differently at each size of pixel, so I left it.
The lowest strip keeps its pass, so no bank overflows later than it should. These variants were a few lines each in the making of the tables, and were not committed. I chose among them on all the floods below, so none of those is a fresh test.

Tilting a map's cell by one neighbour, where the other is dry, gained nothing.

## The errors

| flood | 2 pixels | 4 pixels | 8 pixels |
| --- | --- | --- | --- |
| Merewether's streets, 1 m, steady | 0.980 | 0.961 | 0.912 |
| Malpasset's dam break, 15 m | 0.989, +1% | 0.974, −1% | 0.952, +1% |
| Missoula's river, 31 m | 0.967, +4% | 0.927, +2% | 0.881, +1% |
| the same, with the cells moved by a pixel | 0.960, +3% | 0.922, +5% | 0.873, −5% |
| the same, with a flood of 4,000 m³/s | 0.975, +2% | 0.947, −4% | 0.910, −8% |
| a steep canyon and its fan, near Missoula | 0.913, −1% | 0.843, −1% | 0.788, −1% |
| a wide valley in pixels of 100 m | 0.942, −3% | 0.887, −7% | 0.858, −9% |
| generated: a winding river between levees of two pixels | 1.000, 0% | 1.000, 0% | 1.000, 0% |
| a slanted channel of 20 pixels, between walls of one | 1.000, −1% | 1.000, −2% | 1.000, −15% |
| a creek of 7 pixels in a flood plain | 0.987, −2% | 0.983, −2% | 0.968, −5% |
| a dam break in a clipped valley | 0.988, +2% | 0.984, +2% | 0.975, −4% |
| a river with a slanted outlet | 0.988, −3% | 0.980, −5% | 0.974, −7% |
| a tide on flats | 0.995, −2% | 0.995, −2% | 0.992, −4% |
| streets of 7 and 9 pixels, at 30° | 0.957, +4% | 0.923, +5% | 0.832, −7% |
| paved streets of 5 pixels, on a slope of 3% | 0.928, +3% | 0.876, +6% | 0.721, +25% |

**The canyon, the wide valley and the paving miss the aims for the flooded area.** The errors at the marks, on pixels and at 2 and 4, are 0.155, 0.152 and 0.149 m in Merewether, and 3.40, 3.05 and 3.16 m in Malpasset.

A pixel's greatest speed is on average 10, 16 and 24% off in Merewether, and 33, 47 and 57% in Missoula, where it is also 8, 15 and 28% too low. In random floods, single cells were two or three times too deep at an inflow, in a pit,
or where fast water met a wall, and up to ten times in a thin sheet at a corner, or on a grid of one or two cells. The walled channel is 0.66 m too deep at 8 pixels, since the land behind its walls is lower, and so takes every cell that they cross.

## Speed

These are the gains in processor seconds of the whole command, on one vCPU with AVX-512 of a busy machine, as the range of three runs in turn.

| flood | seconds on the pixels | 2 pixels | 4 pixels |
| --- | --- | --- | --- |
| Merewether | 3.0-3.6 | 3.7-3.9 | 8.3-13.2 |
| Malpasset | 7.6-8.0 | 3.4-4.1 | 8.6-9.2 |
| Missoula's river | 17.4-18.2 | 4.0-5.1 | 12.8-14.5 |
| the levees | 2.7-2.8 | 3.4-3.9 | 12.6-13.4 |

Three runs of a later build, under more load, gave 2.7 to 6.9, and 8.5 to 19.8. One run of the build before the last two changes of formula gave 2.9 to 3.3, and 9.1 to 11.4. There are about 6 and 35 times fewer updates. In Malpasset at four pixels, nearly half of the time goes to reading, tables and maps.

The first version gained only 2.2 to 3.2 times at two pixels. Five changes went in together, and I did not time them apart: loops of their own for two pixels, cutting `drive` in two, prefetching the tables, less work for each inflow, and judging waits by the mean depth
of the wet pixels. The last saves Missoula 10% of its updates at two pixels, and 20% at four.

Floods without the key have the same maps and tables as before. Run at once on one vCPU with the earlier build, a storm, Merewether, Malpasset and a tide took from 1% less to 2% more.

## What thin banks do to everything else

A cell belongs to the side of a bank that has its lowest pixel. So the bank moves by up to a cell, and whatever stands beside it must move too.

| case | rule |
| --- | --- |
| An inflow, gauge, culvert or pump at a levee's foot may be in a cell of the other side | It takes the cell that water would reach first from its own pixel |
| An inflow's line that ends on the crest would pour into the lower land behind | Its parts are as high as the pixels under them |
| A weir that closes a gap in a bank may lie a cell beside the bank's faces | Its free ends go on to the nearest corner that the bank touches. So do those of sections and bridges |
| A level from levee to levee may end in a cell of the land | That cell is left out. A level also has to top its face's lowest strip |
| First water beside a dam would be put on its far side | Pixels behind a bank don't count towards a cell's first level |

A breach looks for its bank among the cells' sills. Their highest pixels made a bank of every house's corner. It planes down whole cells, as it does without the key. Its weir sets the width. Cutting only the gap's own pixels would have missed the weir's gap, which moves by up to half a cell.
A gap of 40 m passed from 2% less to 8% more than on the pixels of 2 m, and from 7% less to 13% more at 8 pixels. At 2 and 4, a weir held its level within 5 mm, a culvert within 6 cm, and a low bridge within 11 cm.
The bridge was within 5 cm before strips took the ground in line.

## What remains

- Ground behind a bank still stores its cell's water, and none of the other side's. It does [carry that side's flow](bugs/solver/thin-walls-narrowed-a-subgrid-channel.md).
- A pixel has its cell's times. High ground in a cell is flooded later and for less long than the maps say.
- Every node reads a few pixels around each point and each line's end as it opens the scenario, and one task traces the pixels' outline to find slivers. Neither has been timed on a large cluster.
- A continued run can't change the ground.
