# A run stood still while one node restored to a slow disk

A model testing clusters under faults found it. Saves went round a disk. Its node then crashed, or the run was resumed, and 20 tasks ran in 75 s. The log said "moving all nodes off", and nothing moved.

**Cause.** Nodes left a sick machine only while all nodes ran, and only once that machine's copies were made. A resume forgot which disk was spared.

**Fix.** A node [moves whenever that takes no part out of reach](../../nothing-waits-for-one-machine.md#when-a-node-may-move). One that would restore to a spared disk goes elsewhere, and a new coordinator reads from the record which disks those are.
A process there that doesn't end within 5 s, as in a long sync, is taken for lost. It was waited for for 60 s.

**Cost.** The node may have to share another's cores, though the disk would have recovered in a moment.

**Tests.** `no_node_restores_to_a_disk_that_saves_go_round` and `a_node_leaves_a_sick_machine_without_waiting_for_the_copy_that_it_sends_from_there`.
