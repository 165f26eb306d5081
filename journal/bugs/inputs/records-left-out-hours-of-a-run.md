# Dated records left out hours of a run

**Found by** a model testing the clients. Rain that was wet at its ends left out 15 to 18 hours of a day, which ran dry. A tide ended 3 hours into a run of 48, and high water was held.

**Cause.** A regular record could fall short by four steps, and any other by its longest step anywhere, such as an outage weeks earlier. Up to ten rows of rain, and any single row, needed to cover nothing.

**Fix.** An outer row counts for one step, at the record's pace at that end, and a minute. One of rain does so only on the side where its period lies. A few rows of rain are a storm only if they end with 0 or are typed in the scenario.
A running total that has stopped rising now ends dry.

**Tests.** `test_a_record_may_not_leave_out_hours_of_the_run` fails on 0.6.0, and `test_a_records_outer_rows_count_for_one_step` passes on both.
Three older tests of headings and zones had records that did not cover their run. They now give `max_gap_s`, and expect the same values.

**Cost.** A record that is two to four steps short needs `max_gap_s`.

**Left alone.** An "ending" total after missing rows is spread over the hole. It may be a gauge's catch since its last reading, and no rain is lost. The crate's README said otherwise, and was corrected.
