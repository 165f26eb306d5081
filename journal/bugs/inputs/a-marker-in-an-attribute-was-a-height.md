# A marker in an attribute was a height

**Found by** a model testing options, catalogues and coasts. Floors of 0, -999 and -9999 ft were 100, 1,099 and 3,148 m under water. A `set_m` of -999 dug a pit of 1,099 m. A floor of 0.3 m above the ground was read as a level.

**Cause.** Only the range of ±9,000 m was checked.

**Fix.** A number that looks like a marker is refused, unless the ground under its feature makes it a likely height. `missing` lists the true markers. Floors that are all far under the ground are refused. See [the decision](../../attributes-and-markers.md).

**Cost.** A true 0 more than 1 m under the ground, as for a dredged basin, needs `missing = []`.

**Test.** `test_a_marker_in_an_attribute_is_refused_and_the_remedy_makes_it_empty`, `test_heights_that_only_look_like_markers_pass` and `test_floors_above_the_ground_are_refused`.
