# A low wave in deep water stood still

**Found by** a model testing the solver. A hump of 0.3 m and 100 km in 4,000 m of water never moved. Smaller cells made it worse.

**The cause.** So that rounding stirs no lake, a difference of level under 2.4e-7 of both depths counted as none. That is 1.9 mm at each face there, and it adds up along a basin.

**The fix.** The band holds only for a face at rest, and is a quarter as wide: just what rounding explains. The rise is found from the two depths and the step, so it adds up to nothing round a loop.
All deep water takes its levels 0.01 steps ahead, or the ripples of rounding would add up. The hump is now 4 mm off, where it was 300.

**What is left.** First water whose slope is under one last bit of its depth for each cell stays until a wave comes. In 4,000 m, a hump of 5 cm stands, and one of 1 m in cells of 100 m is 28 mm off.
With no band at all those are 4 and 7 mm off, but no lake would stay exactly still. A cure needs the low bits of deep levels, which 32-bit depths don't have.

**The tests** are `test_a_low_hump_on_deep_water_parts_into_two_waves`, and `test_known_issue_a_very_low_hump_on_deep_water_stands_still`.
