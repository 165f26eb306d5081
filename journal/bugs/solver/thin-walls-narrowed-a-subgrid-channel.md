# Thin walls narrowed a sub-grid channel

Found by a model following up a review of the code. A channel of 28 pixels between thin walls was 40% too deep in cells of 8, if the land behind was lower.

## Cause

A cell has the level of the side with its lowest pixel. So the land took both cells that held a wall, and the channel's strips in them carried nothing.

## Fix

`Band::lent` gives such strips to the next face in line, between the cells whose water really flows there. A table has no more strips for that, but wider ones. None is lower than the strip that it joins, so no bank leaks.
The bank must also part the two pairs of cells. Otherwise a gap in a wall across the flow would gain the strips behind that wall.

These are depths over Manning's, in cells of 8 pixels. I tuned nothing on them.

| pixels across | along the grid, worst of four places | at 8° | 20° | 37° | 45° |
| --- | --- | --- | --- | --- | --- |
| 20 | 1.73, now 1.00 | 1.89, now 1.21 | 2.47, now 1.36 | 2.02, now 1.18 | 1.86, now 1.02 |
| 28 | 1.40, now 1.00 | 1.39, now 1.14 | 1.61, now 1.18 | 1.63, now 1.13 | 1.59, now 1.09 |
| 44 | 1.21, now 1.00 | 1.18, now 1.07 | 1.29, now 1.10 | 1.27, now 1.06 | 1.14, now 0.99 |

Moving the pixels' storage too was not built. It would change the volume that a kept state's depths stand for, and could carry water past a weir. So a wave still runs down such a channel too fast.

The tables have two more entries, and the scheme is now 8.

## A channel that is shut

A channel that has no cell of its own somewhere has no face to widen there, and is shut. It takes under two cells across.
An inflow in such a place was poured onto the land. That is now refused, if its water would run eight cells away on the pixels before it came to its cell's (`test_an_inflow_that_would_land_behind_the_wall_of_its_channel_is_refused`).

Further down, a refusal needs to know where water will run, since every alley between houses on a slope looks alike. So subgrid/courses.rs follows each inflow downhill through the cells, from pool to pool.
It refuses a pool that is over 1 m deeper than the pixels would hold (`test_an_inflow_whose_channel_has_no_cell_of_its_own_further_down_is_refused`).
That also refused 13 of 240 random inflows on four real terrains, all in gorges under cells of over 200 m. So the dam must be a twentieth of a cell's side too, and none of them is refused now. None of those terrains is of a town.

It is still open for water that comes from a level or a lake, which has no one way to follow, and beyond the first 65,536 cells of the inflows' ways.
At first each inflow was followed by itself, which took over a minute for a source of some 300 points. They now share one search.

## Tests

`test_a_channel_between_thin_walls_has_mannings_depth_and_speed`, and `test_a_channel_between_thin_walls_keeps_its_width_at_a_slant` at other angles than the table's.
