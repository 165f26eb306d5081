# A continued run trusted any `max_level.tif`

Found by a model testing the clients. A continued run reads the first run's map of greatest levels, which lies beside the state. Only the state's own files
were checked against the report, so a replaced map went into the new maxima.

**Fix.** The map is checked with the rest, if it is there.

**Test.** `test_a_continued_run_refuses_a_map_of_levels_that_its_first_run_did_not_write`, which failed before the fix.
