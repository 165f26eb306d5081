# A hole beside the first or last frame passed

**Found by** a model testing the clients. 36 of 48 mm fell.

**Cause.** The outer frame's period mirrored the hole, so two like steps passed for a pace.

**Fix.** It takes the next step instead, if the one beside it is a hole that `max_gap_s` does not vouch for.

**Test.** `test_a_hole_beside_an_outer_frame_is_refused`.
