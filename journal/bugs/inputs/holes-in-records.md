# Holes in a record passed

Found by a model testing the input files of floods. Across 89 missing rows, 450 mm of rain fell for 5, if the times were elapsed, sometimes
a second late, or rounded serial days, or if the step changed within the record.

## Cause

Only dated files were checked, and a record counted as regular only if 80% of all its steps were equal to the bit.

## Fix

`table/gaps.rs` compares each step in the run with the ten on either side, with a tolerance of a quarter. It serves files of every kind and
the scenario's pairs. `max_gap_s` vouches for a gap. A gauge's record that stops early in the run is refused even if it ends dry.

## Tests

In crates/flood-io/tests/io, meaning.rs: `a_hole_is_refused_in_every_kind_of_record`.

## Cost, and what was not chosen

A regular design series with a pause between two storms needs `max_gap_s`. Letting gaps between two zeros pass was considered and dropped: a
logger can miss a whole shower. A lone last row far out is how people end a designed hydrograph, so that passes in elapsed times.

A second round of 90 files, written against the new rules, found three more ways to pass: dates months apart, daily totals that end as the run begins,
and a few dated rates of rain that stop while it rains. They are refused, as `a_dated_record_must_tell_of_the_run` shows.
