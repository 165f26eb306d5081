# One full disk held up a repair, a drain or a resume

Four finds by a model testing the operator's tools, with other machines idle and empty each time.

| how it showed | cause | fix |
| --- | --- | --- |
| A repair or a drain never ended, and a second loss took the save | a node retried a failed copy for ever in silence. Only a failed *save* moved a node, and a repair makes none | the fourth failure is reported, and after 5 s the backup moves |
| Every `resume` failed with "restarted again and again" | the search sent a node back to each folder until it had come up there | a folder in which a node breaks counts as out of reach |
| A node went to eight full machines in turn, and the run failed | each counted as a death | for `--stall-timeout`, a move doesn't count |
| Each drain left one more folder of a stopped run | only a commit deleted them | so does a repair that has proved all copies of a save that is surely the best |

A backup that is still copying its own part stays until that is done, or it would leave the only copy behind. The coordinator still doesn't
know how much room a disk has, and finds out by trying.

The tests are in `crates/coordinator/tests/stories/machines.rs`, with `a_copy_of_the_committed_save_that_keeps_failing_is_reported` for the node.
