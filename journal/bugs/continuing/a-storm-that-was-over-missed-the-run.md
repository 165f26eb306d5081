# A continued flood gave the wrong advice about a storm that was over

**Found by** a model testing the inputs of floods. A dated record ended before the first run did. Continuing with it was refused, with advice to check `start` or `time_format`. Neither helps. 0.4.0 has it.

**Cause.** One message served for any record that misses the run.

**Fix.** If the record ends within the first run, the refusal says to give newer values, or to leave the series out.

**Not chosen.** Taking the record would run yesterday's forecast as dry weather, if somebody forgot to replace it.

**The test** is `test_a_continued_flood_is_told_to_leave_out_a_storm_that_is_over`.
