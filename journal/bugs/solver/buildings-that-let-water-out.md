# Three kinds of cut-out building still let water out

Superseded: the guess that this page mended has been replaced, with its tests, by [boundaries that the scenario states](../../stated-boundaries.md).

**Found by** a model that checked [the rule for buildings](walls-and-openings-in-the-wrong-places.md).

**How it showed.** Of a river's 100 m³/s, 65 got past a building that joined a margin of nodata, 49 past one in the outlet, and 36 past one on flat ground. The runs ended with code 0.

**The cause.** Only a bite in the raster's own border, with lower outline to run to, was a wall. Every other was a way out.

**The fix.** No rule can tell them apart: a building in an outlet and a ragged outlet can be the same raster. So there is no new guess. Bites are found in margins too, and
stay open. Once water stands 0.5 m deep on a bite's flank, the run stops and prints a `[[boundary]]`, which closes or frees all of that bite's faces. A river that ends in
nodata has its banks on the flanks, and is not asked about.

**On the way.** I first watched only open faces. A building in an outlet that has lower ground beside it has walls for flanks, and went unseen.

I also doubted bites of any size, since rain on 160 clipped squares of real terrain stopped only one. Another model then ran rivers out over slightly ragged outlines, and 14 of 16 stopped, for
notches of a cell or two. So a bite must now reach four cells and 5 m inward, and lie in no river's wall or sea's. One of 16 such rivers still stops.

**The test** is `a_bite_that_may_be_a_building_stops_the_run_until_it_is_stated`, which replaces three known issues.

## Still open

A smaller building looks just like those notches, and still lets water out. The test is `known_issue_a_building_under_four_cells_deep_lets_water_out`. So does any bite beside which
the water stays under 0.5 m. Gaps share 44 bits, so with more than that the stop also lists some that are dry.
