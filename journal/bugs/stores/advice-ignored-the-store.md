# A run advised a new submission for an export that its store had

**Found by** a model testing the fixes to early exports. `ps` said "submit the run again", and the run then completed whole.

**Cause.** `show_lost_inputs` looked only at the machines. **Fix.** A run that has stored work advises to let it end, when it takes what the store has and names the rest.

**Test.** `a_saved_part_that_is_lost_comes_back_from_the_runs_store` now reads the advice.
