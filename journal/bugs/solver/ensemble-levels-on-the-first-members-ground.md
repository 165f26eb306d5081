# An ensemble's levels stood on the first member's ground

**Found by** a model testing floods. A member's `max_level.tif` was 3.5 m off in its breach.

**Cause.** Members can't set `terrain`, so all their maps were written on one. But a breach makes a notch in its own member's terrain.

**Fix.** Each set of maps comes with its terrain. The test is `a_members_levels_stand_on_its_own_ground`.
