# Rows, rain and a stated unit were dropped from series

Found by a model testing the input files of floods. A cumulative storm lost its first amount. An open quote in a note swallowed the rows
below. `00060_Mean (m3/s)` was read as cubic feet. `time_format` could not read a file of two columns, and in one of three a first row with
a blank cell became a title. A path through `other/..` was not found on a cluster.

## Cause

The first total was only subtracted. The guard on quotes wanted a swallowed line of values alone. The USGS's code replaced the whole
heading. The rows were found before the scenario's layout was known. Machines get only the folders that hold inputs.

## Fix

A first total over 0 inside the run is refused. Any value in a swallowed line shows an open quote. The code gives the unit only if the rest
of the heading is understood and has none. The sheet knows `time_format`. A step into a folder and out again is left out of a path, unless
the folder is a link.

## Tests

In crates/flood-io/tests/io, meaning.rs: `no_rain_and_no_rows_are_dropped`, `a_stated_unit_outranks_the_usgs_code`,
`time_format_finds_the_rows_too`, `a_path_through_another_folder_needs_no_such_folder_on_a_cluster`.

## Cost, and what was not chosen

Counting the first total from time 0 would be wrong for a gauge's counter, so the user adds the row.
