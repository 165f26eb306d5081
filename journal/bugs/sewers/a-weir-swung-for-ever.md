# A weir above its pipe's crown swung for ever

Found by a model testing the sewers. Under a steady flow its chamber went from 11.23 to 14.09 m, for the law's 11.68, and 1,811 m³ flooded a dry street. Of 108 such layouts, 23 swung.

**Cause.** A structure's flow was eased towards its law over many steps, since a full junction is small. That delay fed a swing with the pipe, whose added inertia leapt at its crown.

**Fix.** A structure's law is solved for the levels that its own flow leaves, and the added inertia is fixed. None of the 108 swings. [The scheme's entry](../../sound-sewers.md) has the options and their figures.

**Cost.** A few more evaluations of each structure's law in a step.

**Tests.** `an_overflow_weir_above_its_pipes_crown_holds_its_laws_level`, and `a_steady_inflow_ends_in_steady_levels`.
