# The new rules for edges misfired

Superseded: the guess that this page mended has been replaced, with its tests, by [boundaries that the scenario states](../../stated-boundaries.md).

**Found by** a model that tested the fixes to [walls](walls-and-openings-in-the-wrong-places.md) and [pools](pools-at-free-edges.md). All ended with code 0.

| how it showed | cause | fix |
| --- | --- | --- |
| The sea ran out of a breached polder's sides, and left 1.01 m for 1.50 | Another fix had just made the terrain that of time 0, with its banks whole | The search goes over the ground as breaches leave it |
| Rain ponded in a polder from time 0, for a breach that never came | A weir that is ever breached barred nothing | The sea is followed once for each breach's time, and a face is open until then |
| Water left uphill by a valley that enters the terrain | The crest of a levee across it passed for its head | The pool behind a sill takes at most two thirds of the way to the head |
| A lake 0.6 m deep, in decimetres, drained | Its band was narrower than its rounding | The step is the least gap between depths, if it divides them all. Shore cells that were rounded to 0 hold too |
| A fed lake that was shallow at the edge lost 43%, unrefused | A puddle was judged by its depth at the edge | By its greatest depth and its size |

I had set the rounding step aside, as feet have none in metres. A gap between the depths themselves needs no unit.

**The tests** are in python/tests/test_flood_breaches.py and test_flood_inputs.py, and `a_valley_that_enters_is_no_outlet_though_a_bank_crosses_it`.

## Two of those fixes misfired too

Another model found both, before any release.

| how it showed | cause | fix |
| --- | --- | --- |
| A flat valley ponded at its sill again, 0.96 m deep for 0.42 | A steep hillside at its head made its pool most of the way there | A long pool is a sill's too if the middle of its water is in its outer 55%. In a valley that enters, it is two thirds of the way in or more |
| After a breach later than time 0, rain ponded 1.00 m deep for 0.39, without the stop for valleys that only a high tide reaches | Only faces that were walls from the start were watched | So are those that a breach shuts within the run |

The test of the second showed a third. Only the first cell at each height could be a valley's head, so with heights in whole centimetres a near cell could hide
every far one. All cells at that height count now.

The tests are `a_sill_dams_no_flat_valley_that_begins_at_a_hillside` and `test_rain_that_ponds_where_a_breach_lets_only_a_high_tide_stops_the_run`.

Banks across valleys that enter [misled the rules again](banks-opened-valleys-that-enter.md).

A drowned bank that goes at once [still splashes](../solver/a-drowned-bank-splashes.md).
