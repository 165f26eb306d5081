# A continued run took yesterday's rain record

**Found by** a model testing dated records. The record reached one dry hour into the second day, and the rest of that day was dry.

**Cause.** A record was stale only if most of it lay before time 0.

**Fix.** It is stale too if most of it lies before the continued run, none of its water is left, and it ends with six dry hours. Frames of radar follow the same rule. Leaving the series out gives the old result.

**Not chosen.** Judging by the continued run's start alone would refuse a storm that is continued in its second half. Without the six hours, the tutorial was refused: it lets a storm drain with the same scenario. A log that ends just after its rain is the same file as such a storm, and is taken for one.

**Test.** `test_a_continued_run_refuses_yesterdays_rain_record_though_it_ends_dry` and `test_a_continued_run_takes_a_storm_that_is_over_but_no_old_log_of_dry_hours`.
