# Stops named no tile, too few, or safe ones

**Who found it.** A model testing partitions, and the checker, whose test of a minority with a whole run failed now and then. The bound of 16 KiB was a known issue.

**How it showed.** If a lost pair also had both copies of the task list, the run showed `recovering`, and ended with exit code 1 and no name. A run with no machine left
was `stalled` with no name. A tile that another node had overwritten was named, though it was safe, and so were the discarded tiles of an ensemble's finished members. Tiles declared after 16 KiB of `flow.read` values were named only in part.

**Cause.** Only a restarted node's walk could name tiles. That takes a machine, the program and every value that it has read, and all three can go with the tiles.
The walk also can't know what other nodes have saved.

**Fix.** The record has [a roster](../../roster.md) of the save's tiles, and the machines that have had each part. The run stalls with the names as soon as those machines are all away.
If a node then fails to start, the stop has exit code 3, the names and that failure. A run that has not begun has no tiles, so without machines it shows as `starting`, and fails with exit code 1.

**The checker's test.** `test_a_minority_with_the_leader_and_a_whole_run_completes_and_deletes_nothing` leaves only machines without cores. If both copies of the program or of its list happened to be in
the minority, no node could start there. The run showed `recovering` for half of its time-out, and then the agent's copier stood in, which knows no names. We have that from reading:
15 runs of the test on the old code all passed.

**Tests.** `lost_tiles_are_named_although_no_node_can_start`, `with_no_machine_left_all_tiles_are_named_even_before_the_first_save`,
`test_many_tiles_that_come_after_a_large_read_are_all_named`, `a_discarded_tile_is_forgotten_once_no_part_has_an_earlier_version` and `a_tile_is_with_the_parts_that_have_it_or_else_with_the_node_that_declared_it`.
The simulator holds the names of each stop against the manifests of its save. It showed one case that we had overlooked: a part whose tiles have all moved away has none to name,
and yet the run can't do without it. The walk still names what that node once had.
