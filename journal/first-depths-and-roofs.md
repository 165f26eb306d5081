# First depths, and roofs

## The problem

Every raster over the terrain was sampled under each cell's centre. That suits a roughness. But with `cell_m` a cell's bed is the mean of its pixels, while its depth was
one pixel's. A still lake at 9 m, drawn on pixels of 1 m and solved in cells of 10 m, reached 10.23 m. The same mistake stood wherever the ground changed after the depths
were made: a lake put its whole depth on top of each house, and left a hole at each lowered end of a culvert.

`buildings` only added a height to the ground. So roofs had the soil's infiltration, and each hollow of the terrain was a pond on a roof. On a site that was half built,
200 m³ soaked away where the soil could take 100.

## Depths on another grid

A depth means a level over the mean height of the terrain under its own pixel.

| rule for a cell of several pixels | a still lake | water with no bank, as in a dam break |
| --- | --- | --- |
| the pixel under its centre | up to 1.23 m too high | right on average |
| the mean depth | too high along the shore, where dry pixels raise the bed | exact volume |
| the mean level of the wet pixels | level | fills each cell that it touches, so it makes water |
| **the lesser of the last two** | level, with 0.7% less water | exact volume |

Only the first and the last were run. The lost water is that of hollows at the shore, which the cells no longer have. Pixels of 3 m that straddle cells of 4 m, on a slope of 10%, lose 1.1%.

A pixel of several cells spreads its volume to one level over them. Its own level would do for a lake, but would turn 1 cm of water on a slope into a wedge many times as large.

## Depths under a building

The first plan was to take the building's height off every depth. That is wrong for an earlier run's `depth.tif`, whose depths are over the roofs already, and low
blocks of 0.3 m are often under water.

| option | outcome |
| --- | --- |
| a key that says which | its default is silently wrong for one of two ordinary cases |
| a label in our own maps | earlier releases and other programs wrote none, and a run may add houses to another's |
| **the reading that lies more level with the water at both ends of each built run of a row** | right for both, with heights of 0.3, 2.5 and 5 m. The two steps are added with their signs, so a slope of the surface cancels |

With no water beside a building, its depths are over the bare ground. So the film of rain on an earlier run's roofs is dropped.

**Fast water defeats it.** A model that tested this began from a run's own `depth.tif`, with blocks of 0.3 m under a supercritical sheet. Such water keeps its depth over a block and not its level,
so the depths look as if they were over bare ground. On a slope of 0.5% nothing was lost. On 3% and 8%, some rows lost the block's height, which was 0.5% and 3.5% of the water. A margin in the comparison would only move the error to
other programs' maps. `continue_from` has no such doubt.

**So the label came after all, beside that rule.** `depth.tif` and the snapshots carry a fingerprint of the footprints and their height. If it is the scenario's own, the depths are over the roofs for certain, and nothing is compared.
Both objections to a label fall away, since a map with none or with another one is read as before. For those the doubt remains, and nothing in the file can settle it.

A design surface in the terrain's list of tiles is not treated so. A graded fill fades to nothing at its edge, where the evidence would have to be, and two surveys of one
place differ by noise all over. The files can't say which the depths came with, so the manual says that it is the whole terrain.

## Roofs

Each law of infiltration has numbers that mean a sealed surface, and cells under footprints get those. The kernel is unchanged.
Rain on 1,024 houses in 160,000 cells took 2.0 to 2.5 CPU seconds with infiltration, and 2.8 to 3.0 without, in three turns of a development build on a loaded machine.
Filling a roof of 700 m took 0.1 to 0.3 s, and 3 s in blocks of 32 cells, since each window reads all of it.

| option for the roof's shape | outcome |
| --- | --- |
| flat, at the highest ground under each footprint | changes every roof on a slope, and a low part among higher ones still holds water |
| fill each footprint's hollows | a hollow under a party wall stays |
| **fill the hollows of all built cells that touch** | only hollows change, and every roof cell has a way down |

No node holds the whole grid, and in coarse cells a town's blocks may all touch. So a window is read with a margin, and filled twice: as if the margin's rim were a wall, and as if
it were open. Where the two agree the level is certain, and else the margin doubles. The level is one cell's height, so it has the same bits in any window.

### States of earlier releases

Filling the hollows changed the ground under kept water. A model that tested this made nine states with 0.6.1, under each law of infiltration, in members and in sub-grid cells. All were refused.

| option | outcome |
| --- | --- |
| fill the hollows, and leave their water on top | Not built. Every roof would shed its pond at once, and a sub-grid state can't change its ground |
| fill them, and count that water as soaked away | Not built. It loses water that the user had |
| **a flood keeps the roofs that it began with** | No water moves. The state says which it has, and the summary has a note |

The roofs' soil is sealed from the state's end on, like any other change of soil.

## A fine patch

A list of tiles took the pixels of its finest. A pad of 8 m, in pixels of 0.5 m, turned 2,500 cells into 40,000, on another grid than the base case. The cells now have the size
that half of the area has or is finer than, and a note gives the line for the finest. The advice for a patch off the grid used `gdalbuildvrt`, which refuses an ASCII grid beside a GeoTIFF.
It now uses `gdalwarp`, and keeps the terrain's pixels.
