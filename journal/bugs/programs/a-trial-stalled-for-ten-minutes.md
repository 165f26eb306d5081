# A trial stalled a run for ten minutes

Found by a model testing users' programs. Two tasks took 600 s.

**Cause.** A function that had not yet run got 600 s, and waited them out for a thread that was not forked.

**Fix.** It gets 10 s like any other. If its real task then takes over a second, it is tried again with the time that it needs. A wait with a limit is not ended at once, since that is also how some kernels sleep.

**Cost.** A long function that reads changed state loses 10 s and its first trial.

**Test:** `test_a_trial_before_a_functions_first_task_has_no_more_time_than_any_other`.
