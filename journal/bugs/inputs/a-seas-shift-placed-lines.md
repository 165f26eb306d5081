# A line lay a cell from where PROJ puts it

Left by [the comparison with pyproj](lines-doubled-or-misplaced.md): 2 of 5,182 places, off Qatar and Norway.

## Cause

The best shift there was made for the sea. The box around a sea takes in its coasts, so PROJ passes over such a shift for one that was made for land, even if that is
rated at 44 m. Off Qatar the two are 9 m apart.

## Fix

The best shift for land must agree too, to half a cell. Otherwise the line is refused, with the `ogr2ogr` command.

## Test

`a_line_is_not_placed_by_a_shift_that_is_withdrawn_or_disputed`, in crates/flood-io/tests/io/gaps_and_systems.rs, has the place off Qatar.

## Numbers

At 2,593 random places on older datums, with cells of 10 m, 1,870 lines landed in pyproj's cell and 702 were refused. At 20 the comparison itself failed.
One, far off Angola, landed 350 m away. There pyproj applies no shift at all, and ours is the one that EPSG rates at 3 m for that place. That one was left alone.
