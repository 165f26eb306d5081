# A breach by level started too soon, or never

Found by a model testing the solver, in three forms.

| how it showed | cause | fix |
| --- | --- | --- |
| A breach for 12.6 m started at 11.1, where an earlier one had notched the bank | Today's depth was added to the ground of time 0 | The ground of its time. The test for a drowned bank had the same fault at its feet |
| A wave stood over the level for 74 s, and in 2 of 8 timings the wall held | Only a batch's end was read, and those were 160 s apart | Watched cells are traced like gauges, and keep the batch's greatest depth |
| A dike that was to slump to 12 m at a level of 11.5 never did, at 4 of 8 places in its cells | Only the notch and its feet were watched, and all of those were over the level | Each side's slope is watched down to ground under the level |

The pumps were suspected of the first fault too. They read the bed after the task has replaced it with the notched one, so they never had it.

## Choices

The map's record of the greatest depth would have cost nothing. But it has the past of a continued run, so an old peak would start a new breach. It also starts afresh at `maxima_from_s`.

A side may have no ground under the level within a notch's reach, such as a high foreland. Any water there is over the level, so 5 cm in its lowest cell starts the breach. Rain that ponds behind such a wall does that too, as it always did on lower ground.

A breach may now start at the very end of a run, so that a continued run doesn't lose a wave of the last batch.

## What remains

The start is still the batch's end, up to 32 steps late. A short wave may have fallen by then. Starting at the step would mean taking the batch back.

## Tests

`a_notch_of_an_earlier_breach_does_not_raise_the_level_that_is_read`, `a_wave_that_passes_the_level_between_two_looks_starts_the_breach` and `a_dike_slumps_once_its_river_is_at_a_level_under_its_new_crest`. The drowned bank's feet have no test of their own.
