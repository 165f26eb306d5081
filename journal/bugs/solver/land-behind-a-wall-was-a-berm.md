# Land behind a low wall was taken for a berm

Found by a model testing the fixes. A breach in a low wall razed a dike 25 m behind it, and 0.98 m of water stood in a dry polder.

## Cause

[A notch may climb from a berm](a-breach-razed-the-next-dike.md), and any level ground was one if it lay a third of the way up from the breach's floor to the weir's crest.

## Fix

A berm is at most 10 m wide, and leads only to a bank whose top is within 0.3 m of the weir's crest. Only then does the weir stand for that bank. Either bound alone leaves a case: a wall as high as the far dike, or a lower dike close behind.
Any other breach that needs the far bank cut is refused, as before, and the refusal now also says to draw the weir on that bank.

A model testing this fix got half a breach on a berm, where only part of the bank met the bounds. A gap is now refused if over 3% of it fails for them alone
(`test_a_breach_on_a_berm_is_refused_if_only_part_of_its_dike_has_the_weirs_height`).

A wall within 10 m of a dike of its own height, with a breach whose floor is well under the land between, still cuts that dike. It is the very shape of a line on a berm, and the manual has the rule.

## Test

`test_land_behind_a_low_wall_is_no_berm_of_the_next_dike`, at three sizes of cell and two angles.
