# A culvert's two ends cut through its dike

Found by a model testing whole flood studies through the command. On a dike two cells wide, both cells were lowered to the inverts, and the tide passed the flap.

## Cause

Each end was judged by the two cells in line with it, on ground that no other end had lowered yet.

## Fix

After all ends are lowered, scenario/mouths.rs finds the level at which water from beside each one reaches every cell within 8, before and after, with the weirs' crests.
If that falls by over 0.3 m anywhere, the end is refused. So it doesn't matter which culvert lowered the other cell, or which way the bank runs.
The bound is that for a bank elsewhere. With 0.1 m, the bumps of a ditch would count.
A model testing the fix had 1 of 66 sound culverts refused, in a ditch whose cells touched only at corners. [That has its own page](a-culvert-in-a-ditch-was-refused.md).

## Test

`test_no_culverts_end_opens_a_dike` tries 120 culverts. Each must be refused or keep the polder dry, and most must be accepted. On 0.6.0 only the dikes along the grid fail it.
