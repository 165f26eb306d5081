# Numbers were a thousand times off

Found by a model testing the input files of floods. `1800,<tab>12.500` was 12,500 m³/s. Flows of `1.250` beside a stage of `3,45` were 1.25.

## Cause

The tab was taken for the separator, and `1800,` for a number with a decimal comma. Only two columns had a say in the mark.

## Fix

A tab after another separator is padding, and a decimal comma needs a digit after it. Any sign of decimal commas in the file puts `1.250` in
doubt, and `decimal` settles it. A row that an unquoted comma has made longer is refused.

## Tests

In crates/flood-io/tests/io, meaning.rs: `numbers_are_not_a_thousand_times_off`.

## Cost, and what was not chosen

Other columns raise the doubt but never settle it, since tables with decimal commas often have coordinates with points. A tab-separated
column in which every number is like `1.250`, with no other sign, is still read with points: NumPy writes just that.
