# A continued run mixed up culverts, and a narrowed one surged

Both were found by models testing continued floods.

**Readings.** A culvert with no name is headed by its number, and kept columns were joined by heading. So a new culvert that was listed first got the old
one's past. The state's file of culverts now has each one's ends and a hash of its sizes, in version 2. One with no name takes the column of the nearest
kept culvert that it could have moved from, and among twins that of its own size. Version 1 gives the ends only if each culvert was one chain. Otherwise
the headings count if there are as many culverts as before, and unnamed ones start empty if not.

**Surge.** A chain kept its nodes' volumes. In a narrower barrel those stand in the slot, whose head is exponential in the volume. A changed culvert
with a node above both mouths' levels now has its nodes lowered to the line between those. The rest of its water goes to the upstream mouth.

The first try brought such a barrel to rest. One narrowed from 2 to 1.8 m then filled with a bore, and peaked 7% above its old flow.

**Tests.** `test_an_unnamed_culvert_keeps_its_past_when_another_is_listed_before_it` and
`test_a_culvert_that_a_continued_run_narrows_passes_no_more_than_before`. Both failed before the fix.
