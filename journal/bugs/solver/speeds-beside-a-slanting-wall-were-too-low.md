# Speeds beside a slanting wall were mapped far too low

**Found by** a model testing the solver. In uniform flow at 2.76 m/s, `max_speed.tif` had 0.37 m/s in cells along a wall at 8°.

**The cause.** A cell's speed was what leaves it, over a whole cell's width. At a stair, water enters by a narrow face and leaves slowly by a wide one.

**The fix** is [rule 4](../../crests-and-steps.md): `mass::passing2` counts each face that reaches by its own width, but for no more water than leaves the cell, and no faster than that face. Snapshots skip a face at a wall.
The slowest cell now has 81 to 100% of the truth, by angle. Only patches near walls pay for it.

**The test** is `test_uniform_flow_is_mapped_as_fast_beside_a_wall`.
