# A doubled line measured nothing, and a line lay 336 m off

Found by a model testing the input files of floods. A GeoJSON feature that was there twice gave a section of 0. Lines in degrees lay 336 m
from GDAL's place on EPSG:22033, and 8 m on EPSG:20824.

## Cause

The two copies were joined into a ring with no area. On 22033 the library picks a shift that EPSG has withdrawn. On 20824 two shifts of 1 m
cover the same place, and disagree.

## Fix

A part that lies along another counts once. A shift must agree to half a cell with the registry's best current ones, and a withdrawn one
needs such a witness.

## Tests

In crates/flood-io/tests/io, gaps_and_systems.rs: `a_line_that_is_there_twice_counts_once`,
`a_line_is_not_placed_by_a_shift_that_is_withdrawn_or_disputed`.

## Cost, and what was not chosen

The rules were compared with pyproj 3.7.2 at 5,182 places, two in each projected system on an older datum, with cells of 10 m:

| rule | in pyproj's cell | in the next | further | refused |
| --- | --- | --- | --- | --- |
| as it was | 3,434 | 3 | 2 | 1,743 |
| no withdrawn shift, and all that are good to half a cell agree | 3,295 | 2 | 0 | 1,885 |
| **the best current shifts agree** | 3,430 | 2 | 0 | 1,750 |

The second refused the Dutch and Belgian grids. In the two that are left, ED50 off Norway and Nahrwan off Qatar, the shift used here is rated at 1 m and
pyproj takes another. The first attempt changed nothing, as `operations_between` finds no shift to a system that has no code.
