# A stated zone lost with no word

Found by a model testing the input files of floods. Dates in PST were Pacific despite `time_zone = "Asia/Manila"`, 16 hours off. `Time
(UTC)` yielded to `"Europe/Berlin"`. `"CET"` had no summer time.

## Cause

Only two fixed offsets were ever compared, and each abbreviation had one meaning.

## Fix

A name stands for a set of zones. At each row, the offsets that the file allows are intersected with those of `time_zone`. None left is a
contradiction, and two are a doubt.

## Tests

In crates/flood-io/tests/io, meaning.rs: `zones_that_contradict_each_other_are_refused`.

## Cost, and what was not chosen

A summer record headed `CET` needs `time_zone`. Giving `CET` its summer time would be as wrong for the gauges that keep it all year.
