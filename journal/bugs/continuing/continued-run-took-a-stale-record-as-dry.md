# A continued flood took a record that had stopped as dry weather

**Found by** a model testing the inputs of floods. A gauge's ten days of rain stopped, on a 0, an hour into a continuation of a day. The rest ran dry with no word, where a first run is refused. 0.4.0 has it.

**Cause.** A record is stale if most of it is before the run. Measured from the first run's end, that would refuse the very storm that the first run had, so the check was off for continued runs.

**Fix.** Every run measures from `start`. A continued run now takes or refuses a record's end as one longer run would. The test is `a_continued_run_takes_a_record_that_stops_as_one_longer_run_does`.

**What stays.** A record that lies mostly after `start` and ends with 0 is a storm that is over, in any run.
