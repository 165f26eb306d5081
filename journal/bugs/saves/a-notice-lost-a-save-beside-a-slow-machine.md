# A notice lost a stopped run's save beside a slow machine

A model testing clusters under faults found it. One of seven machines had a slow link or disk. Two healthy ones got notice, exited with 0 after 25 s, and took a part of the save with them. Four healthy machines were free.
A repair also moved a node to a machine that the cluster called sick.

**Cause.** The new backup went to the slow partner. A repair timed no link or disk and ignored what the cluster knew, and no node moved until all copies were made.

**Fix.** Repairs have the policies of a run under way, and [a copy that lags goes round the slow machine](../../nothing-waits-for-one-machine.md).

**Cost.** A recovery that takes over 2 s has the links timed, with 256 KiB or more to each of two neighbours.

**Tests.** `test_a_stopped_runs_save_outlasts_a_notice_to_both_partners_of_a_slow_link`, `a_repair_moves_no_node_to_a_machine_that_is_known_to_be_sick`, and the simulator's focus `hardship`.
