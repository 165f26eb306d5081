# A relined pipe erupted in a continued run

Found by a model testing the sewers. The manhole reached 72 m for 9.04. A larger pipe, a lower floor or swapped ends jolted it too.

**Cause.** A node kept its volume, which has its share of the old pipes, and got a new table. A link kept its sign.

**Fix.** A state keeps each node's level and floor, and each link's ends. A node whose table gives the same level keeps its bits. Any other gets the volume of that level, and the difference is booked and noted. A dry node stays dry. A new junction among drowned pipes starts at the lowest level around it.

States of 0.7.0 have only volumes, in tables that are gone. Keeping the old tables would have served only an unchanged network. But a state also has its run's readings, whose last row is its end, so the levels come from there.

**Cost.** The state's file is of version 2. A link of a state of 0.7.0 keeps its sign even if its ends are swapped, since those were not kept. A link with a new name starts from its first flow.

**Tests.** `a_continued_run_keeps_its_levels_whatever_has_changed_in_the_network`, `a_dry_node_stays_dry_when_its_floor_is_lowered` and `a_sewer_that_0_7_0_kept_goes_on_without_a_jolt`.
