# A run that ended while the anchor was away lost its save

**Found by** a model testing the operator's tools. The run reached its time limit during the outage. Its two machines got notice, waited 25 s beside idle ones, and took 1,700 saved tasks with them.

**Cause.** The coordinator was gone, and the ending waited for the anchor. The run still counted as under way, so no repair touched it.

**Fix.** If such an ending has to wait, the run goes to the queue at once, which confirms nothing. Repairs and uploads then look after it, and the leader keeps it from starting until it has ended.

Committing the ending at once was weighed. It is confirmed work, and a leader that was put back with its memory must meet the anchor before it confirms any.

**Cost.** One more commit during an outage.

**Test.** `a_run_that_fails_while_the_anchor_is_away_has_its_save_handed_on`.
