# A continued run started the wrong breach, or closed one

Found by a model testing the solver. A wall was to fail in two stages at one place, at 11 and 13 m, and the river stopped at 12. One run kept the land dry, and a continued one flooded it 2.15 m deep.
A breach that had started and was then widened from 20 to 26 m healed, and passed 0.004 m³/s for 36.7.

## Cause

A state knew such a breach only by a hash of its cells. Two at one place shared a start, and any other width was another breach.

## Options

| identity | why not |
| --- | --- |
| its place in the scenario | Tables get added and reordered, and a new breach would inherit a start |
| its weir's name | Most weirs have none |
| the nearest, as slowed breaches do | Those have their start time as a key. Here a new breach a mile away would start in the past |
| **cells in common, one to one** | |

## Fix

`starts.bin` has each one's cells, level and crest, whether it has started or not. Pairs are made by overlap, and at one place by the least change. So a waiting stage claims its own record, and can't take the other's.
A start that finds no breach is a mended levee, as it is for a breach by time. I did not refuse that, since the state could then never go on without its gap. It is refused only if the scenario also has a new breach by level, which may be the same one moved. The refusal gives the `time_s` to write.

A state of 0.7.0 has only the hashes. But it also lists all breaches' start times in order, which tells two stages apart while the number of breaches is the same. Any other doubt, a widened gap included, gets that refusal.

It costs a few bytes for each cell of a gap in the state.

## Tests

`two_stages_at_one_place_each_keep_their_own_start`, `a_started_breach_stays_open_when_it_is_changed_and_is_asked_about_when_it_has_moved` and `breaches_by_level_of_0_7_0_go_on_as_they_were`.
