# Failed saves moved the wrong node, or none

Three finds by models testing the registry and the core, all in how the coordinator answered a failed save. That logic is now `trouble.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| With two of three disks full the run failed, in 2 of 6 tries | one clock, which began anew whenever the other disk failed first | a clock for each machine |
| A machine that was cut off from its peers kept its nodes, and healthy backups were moved | a copy that could not be sent was blamed on the backup's disk | both ends are suspects, and the one that is cut off from more machines is emptied. A search for a missing save tries such a machine last |
| Under `run`, a deleted folder or a rotten spill file failed every later save | a node was restarted only if it could move | it is restarted in place once, unless its disk is only full |

A failure now says whether the disk is full, out of reach or otherwise at fault. With only two machines a broken link blames either, and
the second try is right.

Tests: `nodes_leave_two_full_disks_that_take_turns_to_fail`, `the_machine_that_is_cut_off_is_left_and_not_the_backups_that_it_cannot_reach`
and `with_nowhere_to_go_a_node_is_restarted_once_unless_its_disk_is_only_full`.
