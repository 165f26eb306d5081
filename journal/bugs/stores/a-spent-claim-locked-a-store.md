# A run that had stored nothing kept other commands from its store

**Found by** a model testing the upgrade. A flood that was queued under 0.6.0 failed with "submit the scenario again", and that was refused for the old run's claim. The refusal for a store with 0.6.0's results named no release.

**Cause.** A claim with no work must keep others out while its run may yet store some, and the store can't tell when that is over.

**Fix.** The leader names the submissions that have ended with nothing to store. A claim records its release, and a refusal for another program names it.

**Test.** `the_claim_of_a_run_that_has_ended_with_no_work_keeps_no_other_command_out`.

**What stays.** A queued flood of another release still fails, since its inputs were prepared for another solver.
