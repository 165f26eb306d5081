# A culvert in a ditch was refused for cutting a bank

Found by a model testing [the fix for ends that open a dike](a-culverts-ends-cut-through-its-dike.md). 0.6.0 accepted it.

## Cause

A narrow ditch at a slant is a row of cells that touch at corners. Lowering a cell beside such a corner joins two parts of it, so water gets somewhere sooner, which was the whole test.

## Fix

The four cells at that corner look the same on a thin diagonal dike, but their surroundings don't. It is a ditch if at most a third of the 36 cells around are low. Its two parts then count as joined already.
An end that opens a way to its culvert's other end is still refused, since that corner is then the dam that the culvert passes.
A model testing the fix found that this looked from only one side of the corner, and only 8 cells far. It now follows the water from the other end, however far that is.

Letting water through every corner would have been simpler, and would accept a cut in any thin dike at a slant.

## Tests

`test_a_culvert_may_end_beside_a_ditch_of_cells_that_touch_at_corners` fails without the fix. `test_no_culverts_end_opens_the_dam_in_its_ditch` and `test_no_culverts_end_opens_a_dike` keep the refusals.
