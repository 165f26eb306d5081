# Large maps were rounded unasked

**Found by** a model that compared the release with its promises.

**How it showed.** Over 50 million cells, maps of depth, speed and hazard lost up to 0.4% of each value, unless the scenario said `exact_maps = true`.

**The cause** was [a choice](../../rounded-maps.md), made to meet a time. A default should be the right answer.

**The fix.** Maps are rounded only with `exact_maps = false`. **The test** is `no_grid_is_rounded_unless_the_scenario_asks`, whose case of 50,010,000 cells expected the opposite before.

**The cost.** 0.4.0 took 60 s for `region` with exact maps, and 41 s with rounded ones. They are 8.1 GB, against 3.1.
