# A run that had failed its audit was called resumable

**Found by** a model testing the operator's tools. `wait` advised `resume`, which exited with 0, and the run failed again.

**Cause.** `Run::check_resumable` looked only at the release. **Fix.** It looks at the record's finding too, so `ps`, `wait` and `resume` agree. The saves are still kept and repaired.

**Test.** `test_a_run_that_failed_its_audit_is_not_called_resumable`, which was an expected failure.
