# Results aged while nobody could fetch them

**Found by** a model testing the operator's tools. The age was 20 s, and the anchor was away for 25 s. `keep-results forever` waited, exited with 0, and the run was removed all the same.

**Cause.** Ageing needed no anchor, and counted by the clock. A removal was checked, and then waited for the anchor.

**Fix.** Each step of age meets the anchor first, and an outage counts for nothing. Time is counted in the leader's ticks, so a pause adds none. A removal is checked after its wait, right before its commit.

**Cost.** One read of the anchor for each step, which is 64 in an age. Results are kept a little longer than the clock says.

**Left.** Results still age while their own machines are down.

**Test.** `results_do_not_age_while_the_anchor_keeps_their_owner_out`.
