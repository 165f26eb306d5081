# Flags, stations in turn, stages and datums were passed over

Found by a model testing the input files of floods, and in the README's own list of limits.
A 0 that its flag called missing was a flow. Two stations in turn under an unknown
heading were one zigzag. A stage was a level although the next column was headed `Gauge zero`, or it lay under the ground. Levels on NGVD29
met a terrain on NAVD88. Most of these were listed as undetectable.

## Cause

Other columns were searched only for units, and their headings not for datums. A vertical system gave only its unit.

## Fix

`table/flags.rs` blanks flagged values, and finds labels under which the values are far smoother. `table/datum.rs` reads every heading, and
`datums.rs` names eleven vertical datums, which are compared between the terrain and all files of levels. A stage that never reaches its
ground asks for `offset_m`.

## Tests

In crates/flood-io/tests/io, meaning.rs: `a_value_that_another_column_disowns_is_missing`,
`two_stations_in_turn_are_told_apart_under_any_heading`, `a_stage_is_not_a_level`,
`levels_on_another_datum_than_the_terrains_need_its_height`.

## Cost, and what was not chosen

Asking every `Stage` for `offset_m` would close the rest, but many models call a level a stage, and the manual lists it as a name for one.
So a stage above its ground still passed, [until later](stage-above-the-ground.md). Agencies' numeric codes are not known,
so a code counts only on zeros.
