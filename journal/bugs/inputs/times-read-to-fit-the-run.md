# Times were read in whichever way met the run

Found by a model testing the input files of floods. April's `01.04.24` to `30.04.24` became 24 April of thirty years, and served a run in
May. Seconds from 10,800 to 86,400 became a spreadsheet's days, so no water entered. `Year,Month,Day` counted `Day` from `start`, and `Hour`
did the same. Dated pairs were never compared with the run.

## Cause

A reading was kept if it had one time before the run and one after. The wronger a reading, the wider it spreads, so that test favoured wrong
ones.

## Fix

The rows alone rule a layout out: by disorder, or by a step 40 times another layout's longest. Two that are left ask for `time_format`.
Serial days need a heading of dates, `time_unit = "d"`, or rows under 1 apart. Parts of a date ask for `time_column`. Only then is the
record, or a list of dated pairs, checked against the run.

## Tests

In crates/flood-io/tests/io, meaning.rs: `the_run_has_no_say_in_the_layout_of_dates`, `seconds_are_not_a_spreadsheets_days`,
`a_part_of_a_date_does_not_count_from_the_start`, `dated_pairs_must_meet_the_run`.

## Cost, and what was not chosen

A record within one day, or of daily rows within a month's first twelve days, needs `time_format` if it has slashes. Taking the layout with
the shortest step was the obvious fix, but it reads a monthly record as the first days of January. The factor of 40 lies between a month of
days (31) and a month of half-days (56 and up).
