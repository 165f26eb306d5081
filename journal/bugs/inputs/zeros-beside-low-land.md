# Undeclared zeros beside low land were ground

Superseded: [the scenario now says what a patch of zeros is](../../stated-zeros-and-slopes.md).

Left open by [an earlier fix](undeclared-gaps-in-rasters.md). A collar of zeros around land at 3 m was a sea. So was one around any catchment with a cell under 5 m.

## Cause

The check asked whether any height came near 0, wherever it was.

## Fix

`is_cut_off`, in scenario/suspects.rs, looks at where the land meets the zeros. A shore slopes down to them. A clipped terrain ends in a step along most of its edge.

## Test

`zeros_at_which_low_land_is_cut_off_are_refused`, in crates/flood-io/tests/io/gaps_and_systems.rs. It also has seven terrains that must pass. The first version refused one of them, a broad sill across a flume, as a collar.

## Cost, and what was not chosen

A terrain with no nodata value and a 0 in a corner is read once more, up to 4 million cells. A quay beside a sea of exact zeros is refused until the file
says which they are. Refusing all undeclared zeros would refuse most test beds. Land that ends within 0.5 m of the zeros, or at 1 in whole numbers, is just like a shore, and passes.
