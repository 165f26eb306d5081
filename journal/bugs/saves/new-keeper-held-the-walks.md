# A new keeper held every walk for ever

**Found by** the simulator, in 2 of 30,000 fresh seeds with `--focus layouts`. A run of two nodes and three copies had made no save, and its walks were held for a shift. A third machine joined, and the run hung.

**Cause.** The run gained a process that only keeps copies. The probe went out before that process existed, and the hold waited for its answer.

**Fix.** A hold ends whenever some process is not running, and begins again once all are. The test is `a_keeper_that_is_added_while_the_walks_are_held_does_not_hold_them_for_ever`.

A third seed left a sole node, with no backup, on a machine without cores, since such a node never moved. It now leaves that machine. A cluster always gives it a backup, so only the simulator could show this.
The test is `a_sole_node_without_a_backup_leaves_a_machine_without_cores`.
