# Edges that do what a modeler means

Largely superseded by [boundaries that the scenario states](stated-boundaries.md).

Free edges took their slope from two cells. A reach whose last cells were 3 cm higher ponded to 14.4 m, for 1.06. A still sea
ran out of its sides at 7.6 m/s, and three quarters of a river left Missoula by the edge that it entered.

## What each rule gains by itself

Each row is the finished solver with one rule switched off.

| rule | case | with | without | right |
| --- | --- | --- | --- | --- |
| the slope is fitted over 16 cells, not 2 | the last cells 9 mm higher | 1.066 m | 1.70 m | 1.063 m |
| | 3 cm higher | 1.074 m | 14.4 m | 1.063 m |
| | 5 cm of noise on a slope of 0.0002, 10 m cells | 1.62 m | 1.24 m | 1.72 m |
| supercritical flow passes unchanged | a dam break leaving a mild slope: RMSE from a longer grid | 0.05 mm | 64 mm | 0 |
| a river's valley is closed where it enters | Missoula: the share that leaves | 0 | 63% | 0 |
| a sea's sides are closed | a rising tide: the greatest speed | 0.33 m/s | 0.63 m/s | 0.33 with closed edges |

Noise that is large beside the fall over 16 cells still lowers a reach: by 11% with 10 cm on that slope.

A later check found that a pool or a rise near the outlet still walled it. [The outlet now has its own rule](promise-check.md#a-check-of-the-defaults).

## The flat bed

I tried three laws, on 1 m²/s in a flat channel 1 km long at n = 0.035.

| water leaves | the last cell's depth |
| --- | --- |
| at Manning's speed on the water's slope | swings between 0.60 and 1.29 m, as the face opens and shuts |
| the same, and no slower than it arrives | rises to 2.6 m in eight hours, collapses, and rises again |
| **the same, and at least 1.1 times as fast as it arrives** | steady at 0.61 m. The critical depth is 0.47 m |

I had expected the second to be the cure, since it reflects no wave. But it ties no depth to a discharge, so friction ponds the
channel without limit.

## Where a river enters

[A rule has replaced this guess](flood-mouths.md).

Closing the whole edge would dam a river that turns back to it, and streams under rain. Closing whatever edge is near an inflow
would let a tributary dam the outlet. The local slope can't tell the two apart, since Missoula's floodplain is flat to within
its noise. So one task looks at the whole outline, and closes an inflow's valley only if the terrain has another way out that
is as low. An inflow on a hillside above that valley is still taken to drain there: 600 m inside Missoula's south edge and
65 m above the river, 63% of it leaves.

A level may be a sea, or a reservoir that feeds a river. Closing all ground under it would close that river's outlet. The
bed's slope at the level tells them apart.

## Holes of nodata

Whether nodata joins the border is a question about the whole raster. Labelling it in tasks would read every block, dry ones
too, before the first step. Instead a block that has nodata beside it searches outward, square by square and nearest to the
border first. That reads a hole whole, but only a narrow path through a margin, and nothing for terrain without nodata.

## Inflows along a line

Sharing by length alone pours water onto the banks of a line that is drawn from bank to bank, and they show as flooded. So the
line fills from its lowest cell, to a level that follows the discharge. A line along a slope then feeds only its low end.
