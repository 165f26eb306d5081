# Checking that a continued run is one longer run

[The first design](continuing.md) compared two scenarios only over the last minutes before the cut, and only to choose a moment. Three runs were wrong and said nothing:

| change | got | right |
| --- | --- | --- |
| a forecast timed from its own start | 72,000 m³ | 450,000 |
| `start` moved to the first run's end | 10,800 m³ | 7,200 |
| a bank built on ground that had dried | a greatest level of 3.1 m | 0.1 |

The state now records `start`, the series as they were solved, and a hash of each part of the setup. What would lose or misplace water is refused.
What a modeler may well mean, such as a new levee from today, counts from the cut and gets a note. Refusing those too would forbid the main use.

## Series

| option | verdict |
| --- | --- |
| Refuse a series that ends before the cut | Not built. It refuses the unchanged scenario after its storm, and passes a long forecast of which half is lost |
| Shift such a series to the cut | Not built. It is a guess |
| Refuse one that disagrees with what was solved | Built. Constants and dated records can't be mistimed, so they get a note |

A series is only held after its last point, so a record that has grown may differ there. The first form of that exception let a rain forecast
through, as it began at the rate of the first storm. A series now has to contain the kept one's last point to claim it.

The kept past is joined to the new inflows and levels, which the first design avoided for fear of roundings. No point is added where both have the same
segment across the cut. Three forecasts in turn then give the maps of one run bit for bit, and an earlier peak still sets the walls. Rain is not joined, as its rasters aren't kept.

## Rasters

The old hash sampled a million cells, which misses a new bank on a large grid. Hashing all cells on every node would grow with the grid, so
tasks hash pieces of 256 by 2,048 cells in parallel. That is one more pass over each raster, only in runs that keep or continue a state. It has not been timed on a large grid.

## The greatest level

It was the greatest depth plus the terrain, which holds only while the ground stays.

| option | verdict |
| --- | --- |
| A record of levels in the kernel | Not built. Every run would pay at every step |
| Keep the old ground, and add the old depth to it | Not built. It is wrong once a shallower flood covers the raised cell |
| Restart the depth and arrival of cells whose old level is not depth plus ground, and merge at the end | Built. The same test finds cells that changed several runs ago, and works for version 1 |

Ground that changes under standing water has no right answer: keeping the depth lifts the water, and keeping the level loses some. It is refused from `arrival_depth_m` up.
A thinner film moves with the ground, or no terrain could change after rain.
