# Great heads were far from SWMM's

Found by a model comparing public files with SWMM. A deep tunnel was up to 544 m over SWMM, and bolted networks were up to 900 m under it.

**Cause.** SWMM's slot carries flow, and ours only stored water. And a full junction had a sixth of a manhole's area at any height, which held a storm's peak.

**Fix.** The slot carries flow. From 5 m over its crowns, a junction has only the area that a step needs. `max_dt_s` shortens the sewer's steps, and that area with them. A run in which it still held too much fails, and names the link and a step. [The scheme's entry](../../sound-sewers.md) has the options and their figures.

**Cost.** A run with `max_dt_s` under 0.5 takes more of the sewer's steps. The check looks at the peaks, so it knows nothing of the time before `maxima_from_s`, and it fails a run only at its end.

**Tests.** `a_slot_carries_flow_as_in_swmm` and `a_head_that_the_steps_cannot_follow_fails_the_run_until_they_are_shorter`.
