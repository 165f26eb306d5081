# A run of a restored registry ignored its stored results

**Found by** a model testing the operator's tools. The run had completed since the backup. It failed for missing tiles, and said that its store had nothing whole.

**Cause.** A run with a record of its own fetched only that record's save. **Fix.** It takes stored results too.

**Test.** `a_run_of_an_old_registry_takes_its_results_from_its_store`.
