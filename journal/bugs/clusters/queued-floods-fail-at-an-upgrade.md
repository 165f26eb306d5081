# Floods that were queued under 0.6.0 fail at an upgrade

**Found by** a model testing the operator's tools. It is still open. Nothing is lost: such a flood has done no work, and its error says to submit it again.

**Cause.** A queued flood carries its submitter's command as its program, and that can't talk to the new agents.

**What was tried.** The agents ran it with their own executable, as they do a task list. Three floods were queued under 0.6.0, and compared with a new `run` of their scenarios.

| flood | after the upgrade | a new run |
| --- | --- | --- |
| a made-up basin | exit code 0 | the same map |
| a terrain with a collar of undeclared zeros | exit code 0, with the collar as a pit | refused |
| a building with long sides, in another coordinate system | exit code 0 | 3,568 of 3,600 cells differ, by up to 0.11 m |

The command does a part of the work: it checks the cells, finds the files beside each input, and lays polygons on the grid. A queued flood has 0.6.0's answers to those, mistakes included, and its report would name the new release.
So the change was taken out. A right one would have to do the command's part again, where the inputs lie, and that is what a new `submit` does.

**Test.** `known_issue_a_flood_that_was_queued_under_0_6_0_is_solved`.
