# A steep river's own depths were taken for a lake

**Found by** a model testing floods that start wet. No release had it.

**How it showed.** With a steady river's `depth.tif` as `initial_depth`, 5 of 24 meanders on a slope of 1% were refused as level water.

**The cause.** A body that starts at the river's margin has a narrow band. The levels of its neighbours are cut off at twice that band, so those that lay beyond it all had one value,
and that passed for a level.

**The fix.** The median level must lie within the band. Not cutting them off would let a film on a lake's banks tilt the lake.

**The test** is `test_a_steep_river_that_starts_from_its_own_depths_is_no_lake`.
