# A pipe under a pond pumped its water, and made waves

Found by a model testing the sewers. With `max_dt_s = 0.1` it lifted 4.4 m³/s by 2.1 m. Once that was mended, the cell over its mouth still rose and fell by half a metre every 3 s, as it had before.

**Cause.** The level ahead went by volume, so a street's flow threw it over a crown. The waves had another cause. A node answers its street one cycle late, and fed the ripples whose period is two cycles.

**Fix.** The level ahead goes by its own rise. Where a wave crosses 0.5 to 2 cells in a cycle, a node heeds the mean of two sights and takes half as much. [The scheme's entry](../../sound-sewers.md) has the options and their figures.

**Cost.** In that range a node follows its street about twice as slowly. Steady flows are as before.

**Tests.** `a_pipe_under_a_pond_lifts_no_water_as_the_rain_fills_it`, `a_still_pond_over_a_large_pipe_stays_still_with_steps_of_any_length` and `a_sewer_under_a_rippling_pond_stays_at_its_level`.
