# True records were doubted, and any two absent machines then stopped the run

**Found by** two models, testing the core and a cluster's record. All three cases came with [the stall for a doubtful record](lost-record-goes-backwards.md), and ended every resume with code 3.

| case | cause | fix |
| --- | --- | --- |
| A folder had a manifest from before a reshard | Task counts can't be compared across layouts, so it counted as newer | The record lists the last save of each epoch that it has left |
| A run without a save had its two machines drained and switched off | Its first save might have been there | A drained machine is not waited for |
| Those machines were away for a moment, and two others for good | The doubt outlived its reason, and counted every member | Such a doubt names its machines, until something shows the record to be old |

False doubts had always been there: one tester saw them in 10 of 36 rounds. They cost only a restart until doubt could stall. Comparing how far two saves had walked would not do, since a task list's walk
ends early. A keeper also kept the old layout's save, as only nodes with a part were told of the commit again.

A model testing this fix found that I never widened the narrow doubt: with an unknown manifest in reach, the run started from zero once one named machine was back. Such a manifest now makes it a full doubt:
`a_trace_of_a_save_that_the_record_does_not_know_makes_it_wait_for_any_two_machines`.

With its seeds changed, the simulator showed the opposite: a run under `--save-every never` doubted no record, although it may have been resumed from saves. It does once it meets a manifest that it doesn't know.

**Tests.** `a_manifest_from_before_a_reshard_puts_no_true_record_in_doubt`, `a_run_without_a_save_does_not_wait_for_drained_machines` and `a_run_without_a_save_waits_only_for_its_own_machines`. All failed before.
