# Surveyed levees, and culverts under averaged terrain

## A levee in short pieces was refused

A model that tried a modeler's work gave a levee as weirs of 2 to 20 m on cells of 10 m, as the manual said to do for a sloping crest. Short pieces were refused. Each
rule looked at one table: a piece parted no two cells, or its free end was half a cell short of the next piece but one, or the last piece ran into a hill.

| option | why not, or why |
| --- | --- |
| Pass over pieces that part no cells | A low spot of 2 m would vanish, or be 10 m long, by chance. That is where overtopping starts. Joining would still take an end to a neighbour's far end |
| Give each face the lowest crest that it stands for | On a crest that rises 1 m in 20 cells, under 0.8 m of water, the flow would be about 8% too great, by the weir law |
| **Make one line of the pieces, whose crest varies along it** | Every rule then sees one levee. `crest_m = "line"` is the same thing, so it needed only reading |

A face already had parts, for gaps that are narrower than a cell. Each part now has its own height. A slope is followed in level steps of at most 5 cm, each at its middle
height. Two ends are linked if each is the other's nearest, within a quarter of a cell, and no third is nearly as close. So a spur is still a weir of its own.

Pieces of 0.5, 2, 5 and 8 m, out of order and in both directions, pass the flow of one sloping line to 1%, square to the grid and at a slant. A low piece of 2 m passes the
law's flow for 2 m to 4%, wherever it is in a cell (`python/tests/test_flood_levees.py`).

Judging a whole levee at once would have let one piece with `crest_m = 2` for 22 pass, as a hole. So the checks against the ground start afresh at each step of over 0.3 m.
The first try of that missed the hole anyway: the piece's end faces had its neighbours' heights too.

Rings of shuffled pieces from 0.7 to 30 m, some with ends that miss by 5 cm and some with a spur, never leaked in 120 tries. Some were refused, since a fork can leave a piece on its
own that parts no cells. Such a piece is now passed over if both its ends meet other weirs. 20,000 pieces are read and checked in 2 s.

## An invert under its cell was refused

A cell is the mean of a ditch and its sides, so it is often some decimetres above a surveyed invert. Anything over 0.1 m was refused.

| option | why not, or why |
| --- | --- |
| Raise the invert to the ground | The pipe would lose head and submergence that were surveyed |
| Keep both, and let water in once it is over the cell | A cell that has some of the embankment in it would be a sill in front of the pipe |
| **Lower that one cell to the invert** | It is what a modeler does by hand. The maps and gauges then agree with the culvert's water |

Differences of up to 0.1 m are left alone, as before, so no scenario that ran changes. The danger is an end that was put on the embankment by mistake. So a cell is lowered by
at most 1 m or the culvert's height, and never if it is higher than its neighbours on both sides along the culvert, where that would cut through a bank. The summary lists
the deepest cuts. The result has the bits of a terrain that was dug by hand.
