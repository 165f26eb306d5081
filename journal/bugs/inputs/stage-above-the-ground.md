# A stage above the ground was taken for a level

Left open by [an earlier fix](flags-stations-and-stages.md). `Stage (m)` of 1.5, on a gauge whose zero is at 2 m, gave a level of 1.5 m.

## Cause

A stage was doubted only if it stayed under the ground. That chose a reading because it worked.

## Fix

The heading alone decides: a stage or gauge height with no land datum needs `offset_m`, if only as 0. The look at the ground is gone.
The printed line also dropped the scenario's other keys, such as `column` and `time_zone`. It now keeps them.

## Test

`a_stage_above_the_ground_needs_its_zero_too`, in crates/flood-io/tests/io/meaning.rs. Two cases in series.rs had read such headings without the key, and were changed.

## Cost

Files from models that call a level a stage need the key. The changelog says so.
