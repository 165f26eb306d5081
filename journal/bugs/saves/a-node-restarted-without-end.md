# A node that no disk took restarted without end

**Found by** `saves_that_do_not_fit_fail_only_their_run`, which hung once. A node had been restarted 1,363 times in five minutes, each time for a full disk.

**Cause.** Any node's progress cleared every node's count of failures, and the others needed nothing from this one.

**Fix.** A node that keeps saying that it can't go on, for twice `--stall-timeout` and with no progress of its own, fails the run.

**Test.** `a_node_that_no_disk_takes_fails_the_run_although_another_gets_further`.
