# Flood walls that were weirs dammed a slanting channel

**Found by** a model testing the solver. A concrete channel between two `[[weir]]` lines was 2.53 m deep for 1.50 at 27°. With the same walls in the terrain it was right.

**The cause.** Lines were sought only in the terrain. A weir stayed a staircase, and water lost energy at each stair.

**The fix** is [rule 1](../../crests-and-steps.md): `ground/walls/weirs.rs` gives a weir's staircase a line, and faces reach to it from both sides. The lines change when a breach has ended.
Patches beside a slanting weir now take the walls' slower loops.

**The test** is `test_flood_walls_that_are_weirs_hold_no_water_back`.
