# Programs restored without their modes failed every run

**Found by** a model testing the operator's tools. After a restore that dropped modes, the stored program could not be started.

**Cause.** The store checked bytes alone, and a program is run through a hard link.

**Fix.** `Store::verify`, which comes before each use, sets the mode. The test is `programs_run_from_a_store_that_was_restored_without_modes`.
