# A continued run dropped past rows, and kept quiet about other snapshots

Both were found by models testing continued floods.

**Rows.** With another `output_every_s`, past rows were looked up by the new times, and left empty where the first run had none. If any is missing, the
table now has the first run's own rows up to the moment that is continued. Interpolating would have made up readings.

**Snapshots.** Steps end on snapshots, so other past ones give other bits than one run, and the summary is to say why. The state did not have their times.
They now follow the rest of `past.bin`. A state of an earlier release has its own note already.

**Tests.** `test_a_continued_run_with_another_period_of_readings_keeps_the_past_rows` and `test_a_continued_run_notes_other_past_snapshots`. Both failed before the fix.
