# A level poured in behind its dike, and missed a bay

**Found by** a model testing coasts. Both ended with code 0, and 0.4.0 has them.

**How it showed.** On a terrain whose northern outline slants, a sea on the east stood 2 m deep in a polder behind a whole dike. Where the sea was nodata, a bay behind an island stayed dry.

**The cause.** A level held the first valid cell of each row. In a short row that is far inland, and beside an island it is the island's.

**The fix.** A level also holds the shore behind an island. And the scenario is refused if a held cell faces another side, in low ground that a bank parts from the shore. Leaving such cells out
would be a guess, since they are shore if the nodata beside them is sea.

**What failed.** Without a least size for that low ground, coves refused 34 of 60 coasts that were made from real terrain.

| 60 squares of real terrain | refused now |
| --- | --- |
| whole | 0 |
| with the sea as nodata | 3 |
| in a turned frame | 20. With the printed keys, a median of 257 cells changed by over 0.5 m |

**The tests** are `test_a_level_pours_no_sea_in_behind_its_dike` and `test_a_tide_gets_behind_an_island_but_not_behind_a_strip`.

## Still open: a spit

A spit joins the land, so the nodata behind it has the shape of a notch that was clipped out of a polder. One must be held and the other must not, and the raster can't tell which.
A refusal would need a key to settle it. The test is `test_known_issue_a_bay_behind_a_spit_gets_no_tide_from_a_sea_of_nodata`.
