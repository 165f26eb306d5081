# Large full conduits had a false inertia

Found by a model testing the sewers. A box of 3 by 4 m gave 15.42 m for 13.97. With `MIN_SURFAREA 0.01`, one of 1 m gave 40 m for 12.28.

**Cause.** A step was kept stable by inertia alone, which made a full link as sluggish as 46 m of pipe for each m² of its section.

**Fix.** A link is never made more sluggish than 15 m of pipe, and its nodes get the area that is then lacking. The box gives 13.95 m, as SWMM does. [The scheme's entry](../../sound-sewers.md) has the options and their figures.

**Cost.** A network that is cut into very short conduits takes steps of a half or a quarter. A finely cut culvert in a large network still acts as 15 m for each of its parts, unless `max_dt_s` is small.

**Tests.** `a_large_full_box_has_its_own_inertia`.
