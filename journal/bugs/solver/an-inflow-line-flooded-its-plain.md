# An inflow's line flooded the plain beside a fast river

**Found by** a model testing the solver. A river 2 m deep between banks of 3 m flooded 12.3 ha, since its inflow was a line across the whole valley. It showed from a Froude number of about 0.55.

**The cause.** The line filled up to the level at which it would carry the discharge at a Froude number of 0.3, whatever the river had.

**The options.** The real level along the line would need a sum over blocks before each batch, and would keep pouring on a plain once that was wet. The critical level needs no slope, but crowds a slow, wide river into its deepest cells.

**The fix.** `edges/entries.rs` follows the valley that falls away from the line for 48 cells, and the line fills to its normal depth there, if that is lower. A slow river, and a line with no such valley, are shared as before.

**The test** is `test_an_inflow_line_across_a_fast_rivers_valley_leaves_its_plain_dry`.
