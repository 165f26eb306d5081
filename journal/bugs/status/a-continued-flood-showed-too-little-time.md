# A continued flood showed too little time left

Found by a model using the page. A flood that was continued from 18 hours to 24 showed "74%, about 2 s", with 42 s to go.

The first guess blamed `View::seconds_left`, and the expected failure gave the coordinator a program that starts at 75%. But the flood's own report was
untrue: it divided its time by `duration_s`, and so claimed the earlier run's hours as its work. The run's expected length came of the same figure, and
that decides whether moving tiles pays. So the flood now reports the share of its own period, and the coordinator is unchanged.

**Test:** `a_continued_runs_progress_counts_from_its_own_start`. The coordinator's stays as a known issue, for a user's program that reports as the flood did.
