# Two kinds of totals said too little of the run, and were solved

**Found by** a model testing the clients.

| input | what happened | fix |
| --- | --- | --- |
| A table of totals in `hours since` the very start, which ends wet before the run does | It passed for a designed storm, and the rain stopped. With an origin an hour earlier it was refused | Totals that count from any stated date are a record, as [levels are](levels-since-the-start-held.md) |
| A few frames of running totals with `restart_utc_h`, the first long after the restart | Its total was spread evenly back to the restart. The search for holes needs seven frames | That period must be dry, or be allowed by `max_gap_s` |

**Cost.** A designed storm under such a heading needs a last row with 0.

**Tests.** `test_totals_in_hours_since_the_start_must_cover_the_run_or_end_dry` and `test_a_first_running_total_long_after_its_restart_is_not_spread_over_the_run`.
