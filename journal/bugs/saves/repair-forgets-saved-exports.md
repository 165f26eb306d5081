# A repair made the registry forget early exports that a save had

**Found by** a model that checked a record of clients' requests. A run was cancelled between the writing of a save and its commit, and its save was then checked. It was resumed while two
machines were briefly off. With no disk lost it ended with code 3 for good, in 12 of 14 runs. 0.4.0 has it too.

**Cause.** The registry marks the parts that have come since the record last named another save, since those can be computed again. A repair's search took the later, whole save, but only a
running run's record cleared the marks. The parts were then given up, the run went "back" to a save that had their tasks, and they were deleted.

**Fix.** `Run::set_record` is the one way to replace a record, and clears them.

**Test.** `a_repair_that_takes_a_later_save_counts_the_parts_before_it_as_saved`, which failed before.
