# `ll.load` listed arrays that the run had not exported

**Found by** a model testing the clients. An earlier result that was this run's input, or any `.npy` of the user's in the folder, passed for a result.

**Cause.** `Results` listed the folder. **Fix.** It takes the names from the report's checksums. Reports of 0.1.0 have none, so for those it still lists the folder.

**Test:** `test_results_have_only_the_runs_own_arrays`.
