# A sub-grid state listed a map that it lacked

Found by a model testing floods. If a sub-grid flood's `maps` left out `max_level`, its state could never be continued: "there is no file state/max_level.tif". 0.6.0 had this too.

That map is kept only to go on over changed ground, which sub-grid floods refuse. So it was not written, but it was still listed. It no longer is, and the entry in an older state is ignored.

The test is `test_a_flood_with_no_map_of_levels_is_continued`.
