# A restored registry called a complete run lost

**Found by** a model testing the operator's tools. The run had completed since the voters' backup. It failed for missing tiles, with its results whole on two disks, and the advice led to `rm`.

**Cause.** A run's saves go when it completes, and the old registry looked only for those.

**Fix.** When a machine with parts of an unfinished run calls, the leader asks for its packing lists. If machines hold all parts of a list under that run's claims, it commits that ending.
A list is written only after a completion is committed, and a claim needs the run's secret, so neither a run that is still being collected nor another of its number can pass.
A run [with a store](../stores/an-old-registry-ignored-stored-results.md) was left out, which was [a mistake](a-restore-failed-a-complete-run-with-a-store.md).

**Cost.** One more question for each such run and machine after an election. The lines that the run printed after the backup are gone with the registry.

**Test.** `a_run_that_completed_after_the_backup_is_complete`.
