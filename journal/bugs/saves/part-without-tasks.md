# A lost part without tasks blocked repairs and drains

Found by a model testing the core, and by the simulator. A node with no task in the save may be lost with all its backups. It then had nothing to
copy, never said so, and stayed short until a commit. A repair makes none, so the count never fell and a drain never returned.

The node now answers that it has nothing to copy. The tester's other idea was never to count such a node as short. But a search of the disks needs
even an empty part, so one that exists must still be copied. For the same reason a save that lacks one is not newly called saved.

Tests: `a_node_that_does_without_a_part_that_has_no_task_still_answers_for_its_copies` and `a_repair_ends_although_a_part_without_tasks_is_lost_for_good`.
