# A test of repairs took unsaved tasks for saved ones

**Found by** a model that ran the tests under load. `a_repair_that_waits_is_shown_takes_no_room_and_yields_to_resume_and_rm` failed once, with 9,663 tasks executed of 8,000.

**Cause.** It brings two machines back, and bounds the tasks executed to show that no saved one is run again. The log shows that the run went on from the first machine. The second came 0.35 s later, before any commit,
with a folder that a node had left. So all nodes restarted, [as they should](../../old-records.md), and 1,865 unsaved tasks counted twice.

**Fix.** The test's program now waits to start until both machines are up. The bound is unchanged. We could not force the failure: with 3 s between the machines the old test passed.
