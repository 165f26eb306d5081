# Undeclared gaps became ground or water, even by our own advice

Found by a model testing the input files of floods. The printed `gdalwarp` made a moat 800 m deep of a collar of zeros, and rain of a byte's
255. Zeros around land under 50 m, a 255 in a wider type, and levels on low ground passed anyway. A cliff between rows 63 and 64 was found
only in the run. The advice on a second marker dropped a unit in the description, and failed on a south-up terrain.

## Cause

The copy had a nodata value and floats, which turned off both guards. The guards saw only a cell's neighbours within one band of rows.

## Fix

The copy carries the item `undeclared_gaps`, so it is judged as its source. `scenario/suspects.rs` looks at a raster as a whole, for a
filler that no other value leads up to, and for levels that end where the ground rises above them. The bands overlap by a row. The advice
keeps the description, turns a flipped raster first, and gives a signed type, as GDAL makes 0 of a nodata value of -9999 in an unsigned one.

## Tests

In crates/flood-io/tests/io, gaps_and_systems.rs: `a_warped_copy_does_not_turn_gaps_into_values`,
`fillers_that_no_height_leads_up_to_are_refused_and_can_be_kept`, `levels_on_low_ground_are_not_taken_for_depths`,
`a_cliff_of_zeros_between_two_bands_of_rows_is_found_before_the_run`,
`the_advice_on_a_second_marker_keeps_the_description_and_takes_any_direction`.

## Cost, and what was not chosen

A terrain with no nodata value is read once more before the run, up to 4 million cells. Checking before the warp can't serve a rotated grid,
whose cells are never read. The first test of a collar wanted zeros in the corners, where a warp leaves nodata. Zeros beside land under 5 m
are a coast as often as a collar, and [were told apart later](zeros-beside-low-land.md).
