# A level poured in behind its dike, and missed a bay

Superseded: the guess that this page mended has been replaced, with its tests, by [boundaries that the scenario states](../../stated-boundaries.md).

**Found by** a model testing coasts. Both ended with code 0, and 0.4.0 has them.

**How it showed.** On a terrain whose northern outline slants, a sea on the east stood 2 m deep in a polder behind a whole dike. Where the sea was nodata, a bay behind an island stayed dry.

**The cause.** A level held the first valid cell of each row. In a short row that is far inland, and beside an island it is the island's.

**The fix.** The scenario is refused if a held cell faces another side, in low ground that a bank parts from the shore. Leaving such cells out
would be a guess, since they are shore if the nodata beside them is sea. A second level with the same series says that they are, and counts as the same sea.

**What failed.** Without a least size for that low ground, coves refused 34 of 60 coasts that were made from real terrain. Another model found that it also refused banks that the tide covers, in 11 of 49
rough coasts, and that its advice cut off true shore.

| 60 squares of real terrain | refused now |
| --- | --- |
| whole | 0 |
| with the sea as nodata | 5 |
| in a turned frame | 17. With the printed keys, a median of 171 cells changed by over 0.5 m |

In the tester's own rough coasts with no dike, a nearly equal rule refused 9 of 72, and 3 of those had been right.

**The test** is `test_a_level_pours_no_sea_in_behind_its_dike`.

That rule missed [round clips, covered banks and rivers](a-level-held-polders-and-flanks.md).

## Still open: the bay

I held the shore behind an island too, and undid it after models had broken two rules for what an island is.

| an island is a piece of terrain that | what broke |
| --- | --- |
| the land behind it reaches past | The level jumped a canal of nodata, and flooded the polder behind that. It still missed an island off a river of nodata |
| has terrain past each end, before land with open shore | The level ran inland along any road or drain of nodata |

The raster doesn't say which nodata is sea, and a refusal would need a key to settle it. The test is `test_known_issue_a_bay_behind_an_island_gets_no_tide_from_a_sea_of_nodata`.
`test_a_level_does_not_jump_a_canal_of_nodata` and `test_a_level_does_not_run_inland_along_a_drain_of_nodata` guard the next try.

The later rule for polders does not reach it: that judges held cells, and the bay has none. A canal of nodata between two margins is the same raster as an island's strait, so a refusal would stop those two guards.
