# A finished run was thrown back to zero

**Who found it.** A model reviewing the design. Another reproduced it with a slow store.

**How it showed.** A run had done all its tasks, and was storing its results. A run of higher priority came, and after 60 s the first was stopped since "its save is taking too long". It had begun none.

**Cause.** The coordinator lets a finished run complete instead of saving. The leader did not know that, and cancelled it at its own deadline.

**Fix.** The leader only says that the stop is overdue, and the coordinator decides. A run whose nodes have delivered their results completes. One whose program goes on after
its last task then saves and stops, and gets 60 s for that. So the higher run can wait longer than before, for as long as the results take to be copied and stored.
We first thought of sparing every finished run, but a script may post-process for hours.

A notice still stops a finished run whose only save is on machines that are about to go, since that save would otherwise be lost too.

**Test.** `an_overdue_stop_throws_no_finished_run_back`.
