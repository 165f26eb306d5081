# The new rules for edges misfired

**Found by** a model that tested the fixes to [walls](bug-walls-and-openings-in-the-wrong-places.md) and [pools](bug-pools-at-free-edges.md). All ended with code 0.

| how it showed | cause | fix |
| --- | --- | --- |
| The sea ran out of a breached polder's sides, and left 1.01 m for 1.50 | Another fix had just made the terrain that of time 0, with its banks whole | The search goes over the ground as breaches leave it |
| Rain ponded in a polder from time 0, for a breach that never came | A weir that is ever breached barred nothing | The sea is followed once for each breach's time, and a face is open until then |
| Water left uphill by a valley that enters the terrain | The crest of a levee across it passed for its head | The pool behind a sill takes at most two thirds of the way to the head |
| A lake 0.6 m deep, in decimetres, drained | Its band was narrower than its rounding | The step is the least gap between depths, if it divides them all. Shore cells that were rounded to 0 hold too |
| A fed lake that was shallow at the edge lost 43%, unrefused | A puddle was judged by its depth at the edge | By its greatest depth and its size |

A bank within 16 cells of the edge still tilts the fit outward, and so opens those faces, as it did in 0.4.0.

I had set the rounding step aside, as feet have none in metres. A gap between the depths themselves needs no unit.

**The tests** are in python/tests/test_flood_breaches.py and test_flood_inputs.py, and `a_valley_that_enters_is_no_outlet_though_a_bank_crosses_it`.

## Still open: a drowned bank that goes at once

Water keeps its depth as a breach lowers the ground, so the bank leaves a hollow, whose collapse splashes 1.6 m above a still lake. 0.4.0 had water in the notch
from time 0. Neither of two fixes was built. Filling the hollow makes water that no ledger has. A least time for the fall would have to be minutes, and would
change every sudden dam break. The test is `test_known_issue_a_drowned_bank_that_is_breached_at_once_splashes`.
