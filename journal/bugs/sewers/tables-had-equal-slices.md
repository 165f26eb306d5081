# Nodes' tables had equal slices

Found by a model testing the sewers. A tank of crates under a shaft was 0.43 m deep for 2.78. Shallow flow in a tall ditch had peaks up to 45% under SWMM's.

**Cause.** A storage unit had 40 equal slices and a conduit 8, each with one area.

**Fix.** Rows begin at each floor, crown and point of a curve, and are halved until no level is off by 5 mm, or by 2% near a floor. A row's area is sampled within it, so a step in a curve is exact.

**Cost.** More rows. A search starts from the last row, so a step costs the same.

**Tests.** `a_storage_unit_follows_its_curve_however_tall_it_is` and `shallow_flow_is_as_fast_in_a_tall_ditch_as_in_a_low_one`.
