# A level poured in behind its dike, and missed a bay

**Found by** a model testing coasts. Both ended with code 0, and 0.4.0 has them.

**How it showed.** On a terrain whose northern outline slants, a sea on the east stood 2 m deep in a polder behind a whole dike. Where the sea was nodata, a bay behind an island stayed dry.

**The cause.** A level held the first valid cell of each row. In a short row that is far inland, and beside an island it is the island's.

**The fix.** A level also holds the shore behind an island. And the scenario is refused if a held cell faces another side, in low ground that a bank parts from the shore. Leaving such cells out
would be a guess, since they are shore if the nodata beside them is sea. They are left out only if the peak covers the bank by 0.5 m, and so gets there either way.

**What failed.** Without a least size for that low ground, coves refused 34 of 60 coasts that were made from real terrain. Another model found three more faults in the first fix:

- It refused banks that the tide covers, in 11 of 49 rough coasts, and its advice cut off true shore.
- It took the seaward side of a canal of nodata for an island, and flooded the polder behind that. The land behind an island must now have open shore of its own.
- It missed an island off a river of nodata, as it compared the island with one piece of land at a time.

| 60 squares of real terrain | refused now |
| --- | --- |
| whole | 0 |
| with the sea as nodata | 2 |
| in a turned frame | 16. With the printed keys, a median of 189 cells changed by over 0.5 m |

**The tests** are `test_a_level_pours_no_sea_in_behind_its_dike`, `test_a_level_does_not_jump_a_canal_of_nodata`,
`test_a_flank_behind_a_bank_that_the_tide_covers_is_dry_until_then` and `test_a_tide_gets_behind_an_island_but_not_behind_a_strip`.

## Still open: a spit

A spit joins the land, so the nodata behind it has the shape of a notch that was clipped out of a polder. One must be held and the other must not, and the raster can't tell which.
A refusal would need a key to settle it. The test is `test_known_issue_a_bay_behind_a_spit_gets_no_tide_from_a_sea_of_nodata`.
