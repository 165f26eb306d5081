# Results that only salvage could give were lost

Found by models testing a cluster's upkeep and the operator's tools. `cluster salvage` needs a run's parts and its packing list. Three things took those away with no `rm`.

| what happened | cause | fix |
| --- | --- | --- |
| A restored registry gave a number out again, and the new run overwrote the old one's list | One file for each number | The earlier list is renamed, and salvage reads all |
| A drain said "is empty" of a machine with results that the registry had lost | Only the registry's runs were looked at | A part whose claim fits no run holds the drain up, with the remedy |
| After a notice, the one machine that stayed had all parts and no list | Lists were awaited only if two machines stayed | As many as stay must have it, up to two |

Copying a lost run's parts for the drain was the other option. But its list can't be made again without the registry's record.

`rm` still takes all the runs that have had a number.

Tests: `results_that_an_old_registry_never_knew_hold_up_a_drain_and_outlast_a_run_of_their_number`, `the_one_machine_that_outlasts_a_notice_has_all_that_salvage_needs`.
