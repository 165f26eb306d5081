# A pond left by its valley's upper end

Found by a model that read the history. A pond behind a dam backed up to a free edge, and ran out there if a road or a building of nodata was near that edge.

## Cause

Ground that rises towards a free edge is a wall, but any bank within 16 cells was taken for [a ridge before a gully](../../stated-boundaries.md), which must drain.
A building that joins the outside is part of the outline, and the valley's sides fall towards it.

## Fix

edges/rises.rs has both rules. A bank is no ridge if the ground falls inward before it and beyond it. The sides of a small notch are walls if its head is one and the ground falls along them to that head, since water that ran into the notch would come back in there.

I cut 60 windows from three real terrains, half of them ragged, and rained on each. Two cells in all differ from before by 0.1 m or more, and both windows are closer than before to the same flood on a wider terrain.

**A wrong turn.** At first any face of a notch was a wall if the face half way round was. That dammed a ravine by 2.5 m, whose "head" was its other side.

A bank right on the edge's first two cells still counts as a ridge, since nothing before it shows a fall. The scheme is now 9.

**Cost.** A model testing the fix timed the start of a flood on a ragged terrain of 3,000² cells at 5.0 s of CPU, for 1.1 s before. I then took a needless sort out of the common case, and did not time it again.

## Tests

`test_a_pond_stays_at_its_valleys_upper_end_behind_a_road_or_a_building`, and `test_a_gully_behind_a_ridge_and_a_river_of_nodata_drain_on_high_ground` for what must not change.
