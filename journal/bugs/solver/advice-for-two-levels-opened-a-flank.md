# A river between two levels was advised to leave sideways

**Found by** a model testing floods. 0.4.0 has it.

**How it showed.** The refusal's lines "for a river" opened a whole flank, and 53% of the outflow left there.

**The cause.** It proposed the lowest outline that nothing held, though the lower level was the way out.

**The fix.** If another level's ground is over 0.5 m lower, it advises `edges = "closed"` alone, as it does for an inflow that has a way out.

**The test** is `test_no_flank_is_proposed_as_the_way_out_of_a_river_between_two_levels`.
