# A converted line could differ between processors

Found while [placing lines](../../placing-lines.md): about one coordinate in 1.4 billion was rounded to another thousandth.

## Cause

Both libraries of projections call the system's sines and logarithms, which choose their code by the processor.

## Fix

`raster/crs/maths.rs` defines those functions from the `libm` crate, so the linker takes them. The command now imports none from the system.
Only the command links this crate, so users' programs keep their own maths.

This had been put aside for fear that link-time optimisation would undo it. A trial with three small crates and thin LTO kept both `sin` and `sincos`.

## Test

`lines_are_converted_with_the_same_maths_on_every_processor`, in crates/flood-io/tests/io/gaps_and_systems.rs. Before the fix, all 15 functions had other bits than `libm`'s.
