# A level held polders and rivers' flanks

Superseded: the guess that this page mended has been replaced, with its tests, by [boundaries that the scenario states](../../stated-boundaries.md).

**Found by** models testing floods on clipped terrains, after [the first rule](a-level-poured-in-behind-its-dike.md). The runs ended with code 0.

**How it showed.** A `[[level]]` holds the first cells that are seen from its edge.

| terrain | what went wrong | test, in python/tests/test_flood_levels.py |
| --- | --- | --- |
| a round or turned clip | Land behind a dike 2 m above the peak flooded | `test_a_level_on_a_round_clip_holds_no_land_behind_its_dike` |
| a bank that the tide will cover | The land behind it flooded too soon | `test_a_flank_behind_a_bank_that_the_tide_covers_is_dry_until_then` |
| a surge after the run's end | It counted as covering the dike, so nothing was refused | `test_a_surge_after_the_run_covers_no_dike` |
| a slanting valley that a level feeds | It flooded from its flank | `test_a_level_that_feeds_a_river_does_not_flood_its_flank` |
| one that ends at a level | Its closed flank drained | `test_a_level_at_a_rivers_end_does_not_drain_its_flank` |

**The cause.** Any face that looked towards the level's edge was taken for the sea. One of those behind the dike joined the polder to the sea, so its true flanks passed too.
Banks were sought only near the whole series' peak, and a river's flank has no bank at all.

**The fix.** edges/polders.rs parts the held cells into basins at several heights, and doubts one that lies behind the others. It also doubts a flank that a river runs along.
The scenario is refused with the `from` and `to` that leave those out, and with the stretches to split it into if all is shore. [Stated boundaries](../../stated-boundaries.md) have since replaced those rules.

A second reader tried 200 random ellipses and turned rectangles across one straight dike. In 0.4.0 the polder floods in 199. Now those are refused, and with the printed keys no polder gets wet.

**Three faults of that fix,** which a model testing the inputs found before it was released:

- *The advice held the polder,* in 17 of 400 random ones, all with a sea of nodata. Its flank passed for a river's, and the few cells that were left between that and the dike passed for shore. They are now in doubt with
  the flank, and none of the 400 is held. The test is `test_the_advice_for_a_slanting_dike_in_a_sea_of_nodata_holds_none_of_its_polder`.
- *The advice kept 35 m of a 10 km shore.* Shoals on a rough outline put the open sea in doubt, and only a scrap was sure. A stretch that is eight times as long, and has most of the cells that face the edge, is now advised instead.
  The test is `test_the_advice_for_a_rough_marsh_keeps_its_open_shore`. My first try compared only those facing cells, and advised the polder behind a short, slanting dike in 9 of 300.
  `test_the_advice_for_a_short_dike_is_not_its_long_polder` guards that.
- *The check took over 100 s* on 3,000² cells, as it flooded the terrain for each height and again for each stretch. edges/basins.rs now finds all basins in one pass, in about a second.
  On 700 random clips its refusals were the same, apart from that first try's advice. No test times it.

**Not chosen.** Leaving such cells out unasked took the tide off true shore, where the sea is nodata.

**The cost.** A level on true shore may be refused, and has to be split. Rough coasts on a round clip usually are.

A polder that meets the outline only in a notch has [its own page](a-level-missed-a-bay-and-held-a-notch.md).
