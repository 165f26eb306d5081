# Drowned steps and steep banks braked a channel

**Found by** a model testing the solver. A two-stage concrete channel was 18 to 31% too deep at a slant. A trapezoid with banks of 2 in 1 was 16% too deep at 26.57°.

**The cause.** Water that came round a drowned stair was given the speed of the slow, shallow face on the berm, though only a little of it had crossed that face.

**The fix** is [rules 2 and 3](../../crests-and-steps.md). A shallower face gives its speed only to its own share of the water.

**What is left.** By the friction in a long channel, those banks are still 6 to 7% too deep within half a degree of two cells in one. They are under a cell wide, so the raster has only two or three heights on them. That is the likely cause, and is not traced.

**The tests** are `test_a_current_runs_along_a_drowned_step_as_along_a_wall`, `test_steep_banks_at_simple_ratios_of_cells_hold_little_water_back`, and `test_known_issue_steep_banks_at_two_cells_in_one_hold_water_back`.
