# A house that was not solved was reported dry

**Found by** a model testing options, catalogues and coasts. With 1 m of water on all open ground, a house outside the `domain` had 0 over its floor. So had an address in a warehouse. On cells of 0.25 m the reach was 25 m.

**Cause.** "No open ground" and "dry" were both minus infinity, and the reach stopped at 100 cells.

**Fix.** Unknown is NaN. Both figures of its row are empty, and a note counts such rows. The reach is 50 m on cells of 0.1 m or more. See [the decision](../../receptors-by-steps.md).

**Cost.** Each piece of the maps that has receptors reads its terrain, even if it is dry.

**Test.** `test_a_house_with_no_open_ground_near_it_is_neither_dry_nor_wet`.
