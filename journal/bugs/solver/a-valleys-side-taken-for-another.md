# A valley's own side was taken for another valley

Superseded: the guess that this page mended has been replaced, with its tests, by [boundaries that the scenario states](../../stated-boundaries.md).

**Found by** a model testing floods, in 1 of 16 clipped rivers. 0.4.0 runs it.

**How it showed.** In one smooth valley with a wavy clip, the run stopped for water "in another valley than the inflow's". No map was wrong.

**The cause.** A stretch in doubt was known only by its side and its rows or columns. A lobe of the clip far downstream, which never got wet, had the same rows as the river's own bank at its mouth. So water
at the mouth counted as water in the lobe.

**The fix.** Each face of a river's wall says whether it is in doubt, and only those stop a run. Of 90 random wavy clips, 35 were stopped for another valley, and none is now.
Five of the 90 stop to ask about a bay in the clip that is as small as a building, which is another rule.

**A wrong guess.** We first blamed the heights along the outline, which climb the valley's side and come down again like a bank. So I cleared every stretch that drains inland to the river's way out.
That settled 1 of the 35, and none more beside the fix, so it was left out. A river that does stand 0.5 m deep in such a lobe is still asked about.

**The test** is `test_a_dip_in_a_clipped_valleys_side_is_not_taken_for_another_valley`.
