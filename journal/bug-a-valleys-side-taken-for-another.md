# A valley's own side is taken for another valley

**Found by** a model testing floods, in 1 of 16 clipped rivers. 0.4.0 runs it. It is still open.

**How it shows.** In one smooth valley with a wavy clip, the run stops for water "in another valley than the inflow's". No map is wrong, and the printed lines with `kind = "closed"` settle it.

**The likely cause.** `valleys` in edges/gaps.rs judges by heights along the outline. Where the clip swings out and back, it climbs the valley's side and comes down again, which looks like a bank.

**Why it stays.** No fix was built. Asking whether the two join inland would also pass an arm behind an island, and a stream that the river backs into, which that stop is there for.

**The test** is `test_known_issue_a_dip_in_a_clipped_valleys_side_is_taken_for_another_valley`.
