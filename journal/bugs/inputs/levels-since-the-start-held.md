# Levels in hours since the start did not have to cover the run

**Found by** a model testing dated records. A tide of three hours held its last level for a day.

**Cause.** Times that count from the run's own start were taken for a design, whose last value is meant to hold.

**Fix.** Levels and flows that count from a stated date are a record, whichever date it is. Rain has a rule of its own for ending wet.

**Test.** `test_levels_in_hours_since_the_start_must_cover_the_run`.
