# A run within a record's last period was refused

**Found by** a model testing the clients. Daily totals served a run of 12 hours, but not its second half.

**Cause.** The test that a record meets the run ignored its outer rows' periods.

**Fix.** That of a wet last row of rain counts now. A first version trusted any last step, and a model testing it ran a gauge that had been dead for 15 days.

**Test.** `test_a_continued_run_may_lie_within_the_period_of_the_last_row`.
