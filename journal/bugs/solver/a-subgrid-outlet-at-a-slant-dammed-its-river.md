# A sub-grid outlet at a slant dammed its river

A concrete channel of ten cells left through nodata at 41° to the grid, with a stated `slope`. In cells of 4 pixels it stood 2.42 m deep for 1.5 m. A chute had a hydraulic jump 100 m above its outlet.

It hid behind [the channel's own error](../../bends-and-tips.md). The bench measures the friction between two reaches, which a backwater doesn't change. Once that error was gone, the chutes' figures jumped about with no pattern, and a picture of the depths showed the jump.

## Cause

A cell is inside if any of its pixels is. Water leaves only by faces between such a cell and one that is wholly nodata. So where the pixels' outline cut a corner off a cell whose neighbours were both inside, that nodata was a wall. On a diagonal that is up to half of the outlet.

## Fix

A face that ends on an open outline, within eight cells of a stair, goes on over its nodata, with the height of its last pixel. So no strip is lower than the face's sill was, and no bank leaks round its end.
At first every face that ended on such an outline did. A rating on cells that are one pixel long then stood 9 cm high for 5. With only the faces at the stairs themselves, channels stayed up to 12% too deep.
The cells' storage stays, and the search for walls passes over that nodata. Filling the pixels from their nearest neighbours was not built, since a thin levee's end could be pinched off.

The correction of a walled outlet's width also went by cells, which are as low as their lowest pixel. Now it compares the strips with the channel's mean width in pixels.

| percent too deep near the outlet, at 2, 4 and 8 pixels | before | faces go on | and the width is the pixels' |
| --- | --- | --- | --- |
| walls at 8° | 2, 2, 15 | −3, −4, 1 | 0, 1, 1 |
| walls at 41° | 27, 63, 62 | 1, 5, 8 | 5, 2, 4 |
| a trapezoid at 25° | 21, 16, 42 | 1, 1, 0 | 1, 1, 0 |

With no correction of the width, walls were up to 9% too deep.

A `[[level]]` had the same fault, since it holds the same cells. A channel of 1.5 m that ended in one stood up to 1.87 m deep, and now 1.56 m.

## Still open: a level that feeds a chute

Such a channel was up to 26% shallower than in plain cells, and after the fix still 13% at 8 pixels. I blamed the slant, and took plain cells for the truth. The test's control showed that both were wrong.
A chute has an exact answer, the critical flow: 31.3 m³/s for a width of 10 m and a head of 1.5 m.

| m³/s | plain | 2 pixels | 4 | 8 | 8, with `alpha = 0.2` |
| --- | --- | --- | --- | --- | --- |
| along the grid, and the held cells are whole | 31.4 | 30.6 | 30.9 | 30.7 | 30.9 |
| along the grid, and nodata takes half of each | 31.3 | 25.6 | 25.6 | 25.3 | |
| along the grid, and it takes 0.8 | 31.4 | 30.7 | 22.1 | 22.1 | |
| nine angles from 8° to 310° | 30.4 to 37.5 | 28.1 to 36.0 | 25.8 to 30.1 | 24.5 to 32.5 | 27.1 to 34.9 |

So sub-grid cells feed too little wherever nodata cuts the held cells. A held cell of a few pixels may give only 0.6 of its water in a step, but short steps close only a part of the gap.

Plain cells feed too much, most near a diagonal. That needs no nodata: a level on the raster's edge does it too, in either kind of cell.

| share of the critical flow | 0° | 30° | 45° |
| --- | --- | --- | --- |
| a level on the edge, in plain cells of 1 m | 1.00 | 1.13 | 1.37 |
| the same in cells of 0.25 m | 0.98 | 1.11 | 1.23 |
| in cells of 1 m and 4 pixels | 0.98 | 1.12 | 1.31 |
| in plain cells of 1 m, with a pool between the level and the chute | 0.93 | 0.91 to 0.94 | 0.97 to 1.00 |

So the extra energy comes from the held cells, and not from the chute's stairs. My guess is that the head pays only for the velocity across a held cell's face, and not for that along it.
Both errors were [traced and fixed later](a-level-feeds-a-chute-wrongly.md).

## Tests

`test_a_level_that_runs_through_nodata_at_a_slant_dams_no_subgrid_channel`, `test_a_channel_at_a_slant_has_its_normal_depth_in_subgrid_cells_down_to_its_outlet`, and `a_bend_and_an_outlet_through_nodata_have_the_same_bits_however_the_flood_is_cut`.
