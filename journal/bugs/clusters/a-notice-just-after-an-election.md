# A notice just after an election cost work

**Found by** the simulator, in 1 of 60,000 fresh seeds. The answer was right, but tasks ran twice.

**Cause.** A new leader had heard only from the run's own machines when one of them got notice. Its node moved to a machine that the run already used, and the spare dialled 0.1 ms later. The run was then on too few machines to save,
so the node moved again, with no last save.

**Fix.** If a move would leave the run on too few machines, and some member of the cluster has yet to dial this leader, the node saves and stays paused. It waits until the coordinator is 5 s old at most, and never beyond half of the notice.

**Test.** `under_a_new_leader_a_node_waits_a_moment_for_the_only_machine_on_which_it_could_save`.
