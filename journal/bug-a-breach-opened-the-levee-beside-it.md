# A breach opened the levee beside it

Found by a model testing floods at junctions. A polder flooded behind a sound levee, in three ways.

| what was breached | cause | now |
| --- | --- | --- |
| a cross dam that ends on a levee | Their staircases share a face, and a gap opened every weir on its faces | A weir that the breached one ends on stays, and so does a higher one that it crosses. If those shut over half of the gap, it is refused |
| a dam that is tied into banks of the terrain | A face on such a bank took it for its own, and cut along it to the far side | The faces at a weir's ends cut nothing while their ground is 0.3 m above the crest |
| a levee, up to 2.5 m short of a cross dike | A gap moves by up to half a cell, and so does the junction | A gap keeps to the side of each junction that it was drawn on |

Of 500 random spurs that were breached, 94 flooded the polder, and none does now. Of 500 breaches beside a cross dike, 7 did and 3 do. No more are refused than before.

**A wrong turn.** At first the ends of any gap were spared, and not only those of its weir. That would narrow a gap in a bank whose top is uneven.

States of 0.6.0 are [known by the old rules](bug-a-state-with-a-far-notch-was-refused.md), and go on with the new.

## Tests

`test_a_breach_of_a_cross_dam_leaves_the_levees_at_its_ends_alone` and `test_a_breach_that_ends_short_of_a_cross_dike_floods_only_its_own_compartment`.
