# Another column stood in for the flow or the time

Found by a model testing the input files of floods. With `unit` given and a flow column that was empty or said `Ice`, a quality code of 255
entered as 255 m³/s. pandas' index became the time. `Time` was ignored beside a midnight or compact `Date`, and dates lost to a logger's
`Time (s)` or to `Last modified`. With headings that had slipped by one, the stage was the flow. `Level (m)` won over `Level (mAOD)`, and a
rate of rain was never compared with the totals beside it.

## Cause

Columns with no numbers were dropped before any heading was read. The time was chosen by a list of preferences, which never looked at the
columns that lost.

## Fix

The headings alone list the candidates (`table/value_column.rs`, `table/time_columns.rs`). A second candidate must repeat the first, which
is checked on the values, or else `column` or `time_column` is asked for. Headings over clocks and blank headings over numbers are checked.
A refusal's line keeps the keys that the scenario already has.

## Tests

In crates/flood-io/tests/io, meaning.rs: `no_other_column_stands_in_for_a_dead_gauge`, `headings_that_have_slipped_are_refused`,
`a_second_column_of_times_must_agree_or_be_ruled_out`, `the_rows_numbers_are_not_their_times`,
`a_second_column_of_the_quantity_must_agree_or_be_ruled_out`.

## Cost, and what was not chosen

Files with two columns of times, or an empty second column that names the quantity, need one more key. Refusing every second column was
simpler, but would refuse a model's `time_s,time_h` and a design storm's depth beside its intensity.

The first version took `H` and `min` beside `time_s` for rival times, and `Gauge` for a station's name, which let the next column stand in again. A row
that a comma or a tab leaves short is still taken to lack its last cells, as CSV has it.
