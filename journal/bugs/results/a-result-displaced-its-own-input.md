# A result displaced its run's own input

Found by a model testing the clients. With `--out .` and `initial_depth = "depth.tif"`, the same command stored 16,000 m³ and then 24,000.

**Cause.** The input was in a result's way, so it moved to `ledgerline-replaced/` like any file of the user's. The next run read the result.

**Fix.** A run fails if a result would take the place of an input that the earlier run did not write.

**Cost.** It fails only at its end, since a program's files are not known before.

**Test:** `no_result_takes_the_place_of_an_input_that_no_run_wrote`.
