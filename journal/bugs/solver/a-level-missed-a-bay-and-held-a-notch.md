# A level missed a hidden bay, and flooded a polder through a notch

Found by a model that read the history. With `edge`, `from` and `to`, a bay behind an island stayed dry, and a polder flooded where a notch in the clip cut its dike.

## Cause

Such a level holds the first cells that are seen from its edge. The terrain doesn't say which nodata is sea, so a notch through a dike looks just like an inlet between dunes.

## Fix

Both are in doubt, so edges/shores.rs refuses them and prints the line that settles each. It looks at the runs of low faces on the side of the terrain that is turned to the edge.
A run is a missed bay if no table names it. It is a notch if it lies behind the high faces at both its ends, and low ground goes on sideways behind a bank.
Either counts only if its low ground is large, and joins no other cell that the level holds. Notches are sought at every half metre of the tide, since a dike that the peak tops holds until then.

A model testing the fix had a bay stay dry that joined the coast 5 cm under the peak, and a coast refused 16 times in a row. Bays are now also sought half a metre lower, and one refusal names them all.
Two printed lines may still overlap, about once in 40, which is refused in turn.

**Not chosen:** holding all of that side. It would flood more polders through their flanks.

## Cost

Of 300 random rough coasts, each with a level along all of it, three are now refused. Without the search for other held cells it was six.
A bay of under 64 cells may still be missed, and a dike under 16 cells long is taken for a headland.

## Tests

`test_a_bay_that_a_level_cannot_see_has_to_be_named` and `test_a_level_floods_no_polder_through_a_notch_in_the_clip_unless_told_to` follow each remedy on all four edges. Two tests beside them have coasts that must run.
