# A tide got behind the levee that it ended on

Found by a model testing whole flood studies through the command. A `[[level]]` from levee to levee filled a polder 2 m deep at 2 of 10 places on the grid. Its guess that an outlet would drain a polder likewise proved true.

## Cause

A stretch takes the cells that are abreast of it. A weir puts each cell on the side of its centre, which is half a cell inside the outline. At a slant the two disagree.

## Fix

Once every table has its faces, edges/levees.rs splits each open stretch where weirs part its cells. A piece at an end goes if a weir hides all but one of its cells from
the stretch as it was drawn. Whatever comes next on the outline gets those faces, so two stretches that meet at a levee leave no hole. A stretch with no cell on its own side is refused.
On sub-grid terrain, outlets now keep to their side of a bank as levels did. No test shows that part.

Dropping just the last cell would not do: at 72° from square the error is 1.5 cells, and more if the line is off a clipped outline.
The first version refused only if the weir lay inside the cells. The sweep then found a line out in the nodata whose whole stretch was behind its levee.

## Tests

`test_a_stretch_from_levee_to_levee_keeps_between_them` tries 20 places and angles for each of four kinds of stretch. All four fail on 0.6.0, as does `test_a_stretch_that_is_all_behind_a_levee_is_refused`.
