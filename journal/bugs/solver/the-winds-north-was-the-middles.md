# The wind's north was that of the terrain's middle

Found by a model testing the solver. On 800 km of UTM at 56° north, lakes at the two sides tilted 4.8° off true north.

## Cause and fix

One bearing of the grid's north served the whole terrain. Each patch of 4 by 4 cells now has its own, found at its middle once for each block. Patches are the same places in any blocks, so the bits are too.
It costs 16 bytes for each patch, which are not saved, and a turn for each patch in each task. Small terrains get it too, so that no size changes the rule.

## Test

`the_winds_north_is_true_all_over_a_wide_terrain`.
