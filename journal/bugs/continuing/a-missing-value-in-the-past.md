# A continued run refused a missing value in its past

**Found by** a model that read the code for [holes in records](../inputs/holes-in-records.md).

**How it showed.** An empty cell in yesterday's rows stopped today's forecast, though it ran once those rows were deleted.

**The cause.** The reader asked for every value from time 0, and not from the first run's end.

**The fix.** It drops such rows, and passes on the periods that they leave unknown. The comparison with the first run's series skips those periods, and no others.
Dropping all rows up to the last missing one would have been shorter, but then a forecast whose times count from the wrong moment could pass.

**The test** is `test_a_continued_run_needs_no_value_of_its_past`, which was a known issue. It has such a forecast too.
