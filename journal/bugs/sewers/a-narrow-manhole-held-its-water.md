# A narrow manhole held its water back for a step

Found by the test on random networks. With `MIN_SURFAREA 0.01` under a street, levels leapt by up to 7 m under a steady flow, in 4 of 1,500 networks.

**Cause.** Newton's method for the rim leapt between the ends of its bracket until its rounds ran out. It also stopped at 1% of the volume, which is 5 cm in such a node.

**Fix.** Every third round halves the bracket, and it goes on until the levels change by under 2 mm.

**Cost.** A round or two more at a manhole that trades much.

**Tests.** `a_steady_inflow_ends_in_steady_levels_under_a_street`.
