# When a series is certain

## The problem

The first reader refused headings that it didn't understand, and that was thought to be enough. A trial with 29 ordinary
input files failed on all of them. Among the series, the harm came from what the reader skipped or matched loosely:
a comment that named hours or cubic feet, `Surge (m)` taken for the level because it ended in the unit,
`Flow (1000 m3/s)`, -9999 in a tide, three stations in one table, and Unix times. Dates were refused outright, though
every agency's record has them.

## Options

| rule | why not |
| --- | --- |
| require `time_s` and the key as headings, or the keys in the scenario | it is the only rule that is never wrong, but 0.1.0 documented files with no headings and a bare `time`, and those must still run |
| take units from comments | a comment is prose. "Converted from cfs" and "24 hour storm" name units that are not the columns' |
| **headings give units; comments can only raise doubt** | chosen |

None of these was measured: they were judged against the files in the tests. So a file is one of three kinds. Its units are
stated, and it is converted. Or nothing is stated and nothing speaks against the key's unit, and it is read as before. Or it
is refused, with the keys to write. The refusal fills in only what is certain and leaves `?` for the rest, because a guess
there would be pasted without thought.

Files with dates were never read before, so they get the strict rule: no unit, no reading.

## Times with no unit

`0, 30, 60` in a run of an hour is minutes, and `0, 600` in a run of a day is a ramp in seconds. The first rule refused any
series that spanned under half the run, which would have refused many right files. Now seconds are doubted only when minutes
fit the run better by ratio, which is under 1/√60 of it, and the steps are under 200. A day's record in minutes, used for a
trial run of an hour, still passes for seconds. The manual says to name units.

## What failed, and wrong guesses

- Dates with no zone were first put on the clock of `start`. Rewriting `start` as the same moment with another offset then
  moved the series, which showed when a scenario was tried in many equivalent spellings. Agencies often mean UTC, and people
  their own time, so that pair is now refused until `time_zone` is given.
- Any round number in a comment was taken for a factor. The USGS's row of formats has `10s`.
- Headings parted by spaces are regrouped to fit the data's width. That made a heading of the title `Time series`.
- Two rows at one time are a jump, so two stations with no names can't be told from a staircase by counting. A staircase is
  flat between its jumps, and stations are not.
- A year's record with ice in January should serve a run in May. Only the rows that the run needs must have values.

The zone rules are built into the program (`jiff` with its bundled database), since machines with different system files would
otherwise compute different floods.

## Checks

Three series, a scenario and an ASCII grid were each rewritten in the ways that people and spreadsheets save files: 209
variants. None gave a wrong result without a message. They found the zone rule above, and serial days under a bare `time`.
