# Markers of missing values passed in other units

Found by a model testing the input files of floods. 9999 in a tide in mm was a surge of 10 m. 99.99 inches fell in a record that was
otherwise dry. 9999 in a raster in mm/day or cm was water.

## Cause

"Far from the rest" was a fixed size after the change of unit: 20 m for levels and 600 for rasters. The test for rain needed some other
rain.

## Fix

Markers are judged on the stored numbers: a level against the steps near it, a flow or rain against the greatest value too, and a layer's
cell against the layer's greatest other number.

## Tests

In crates/flood-io/tests/io, meaning.rs: `a_marker_is_one_in_any_unit`; gaps_and_systems.rs: `a_marker_in_a_layer_is_one_in_any_unit`.

## Cost, and what was not chosen

A true, lone spike of exactly 999 or 9.99 is refused. A layer that has such a number is read once more, up to 4 million cells. Refusing
every stored 999 was the proposed fix, but any large map of depths in mm has one. Measuring against the record's whole range misses 9999 mm
in a tide of 1 to 6 m.
