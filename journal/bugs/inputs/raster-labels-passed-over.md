# A raster's factor, feet, projection or spheroid was passed over

Found by a model testing the input files of floods. `Rain (0.1 mm/h)` was ten times the rain. A tiled terrain in feet from `tifffile` was in
metres. A soil map in Goode's homolosine was laid on UTM by its numbers. An ArcInfo spheroid with no datum gave maps 550 m off.

## Cause

Each reader went on where it did not understand. The feet were lost to a guess that the file was a map of 0.1.0.

## Fix

A factor, a logarithm or another unit in the description is a doubt. The guess holds only for `initial_depth`, and only for that release's
exact layout. A projection that is not known differs from every other. An unknown ArcInfo datum or spheroid is refused, and GDAL's copy has
it.

## Tests

In crates/flood-io/tests/io, gaps_and_systems.rs: `a_factor_in_a_description_is_not_dropped`,
`a_tiled_terrain_keeps_its_feet_without_the_tag_for_planes`, `a_layer_in_a_projection_that_is_not_known_is_not_laid_by_its_numbers`,
`an_arcinfo_spheroid_reaches_the_terrains_system`.

## Cost, and what was not chosen

Descriptions are full of round numbers that are no factors, such as `10 m`, `0-30 cm` and `10 min`, so sizes and periods are taken out
first.
