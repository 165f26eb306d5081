# A breach opened the levee beside it

Found by a model testing floods at junctions. A polder flooded behind a sound levee, in three ways.

| what was breached | cause | now |
| --- | --- | --- |
| a cross dam that ends on a levee | Their staircases share a face, and a gap opened every weir on its faces | A weir that the breached one ends on stays, and so does a higher one that it crosses. If those shut over half of the gap, it is refused |
| a dam that is tied into banks of the terrain | A face on such a bank took it for its own, and cut along it to the far side | The faces at a gap's ends cut nothing while they are in another bank that is 0.3 m above the crest |
| a levee, up to 2.5 m short of a cross dike | A gap moves by up to half a cell, and so does the junction | A gap keeps to the side of each junction that it was drawn on |

Of 500 random spurs that were breached, 94 flooded the polder, and none does now. Of 500 breaches beside a cross dike, 7 did. The three that were left were sub-grid, beside a bank of the terrain. No more are refused than before.

A sub-grid cell is as high as any bank in it, so the notch ran on along that other bank. It now ends where the pixels come down to its floor. Of 240 such breaches, 17 leaked and 4 do.
In those the gap ends within 2.2 m of a cross bank that meets it at a slant. The way square to the levee then runs from one bank into the other with no dip between, and nothing shows where the first ends.
[A later rule](../../joined-ground.md) mends that.

**A wrong turn.** At first the buried ends of any weir were spared. A model testing that had a gap pass 26 m³/s for 199, in a bank whose last 100 m were 0.4 m above the weir's crest
(`test_a_gap_keeps_its_width_in_a_bank_that_is_partly_above_its_weir`).
Sparing only weirs on low ground then let a dam that the terrain shows cut its banks again. So a buried end is also spared if the way square to the line runs along its top for three cells more than in the dam's middle.
Of 300 random dams between banks, 59 flooded a polder before these rules, and one does now.

States of 0.6.0 are [known by the old rules](../continuing/a-state-with-a-far-notch-was-refused.md), and go on with the new.

## Tests

`test_a_breach_of_a_cross_dam_leaves_the_levees_at_its_ends_alone` and `test_a_breach_that_ends_short_of_a_cross_dike_floods_only_its_own_compartment`.
