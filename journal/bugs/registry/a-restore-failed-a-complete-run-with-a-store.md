# A restore failed a complete run that had a store

**Found by** a model testing the operator's tools. The run had completed since the backup. It failed for missing tiles and advised `rm`, with its results whole on the disks and in the store.
If the store had been full, that `rm` deleted the only copy. If the user had deleted the store, the run was queued for ever.

**Cause.** Packing lists completed only runs without a store. The others fetched again only if the old registry knew that the store had exactly their save.

**Fix.** Packing lists complete any run. It then owes its store the results, so `rm` waits for them. If the store has this run's results already, they are not written again.

A run that stalls for missing tiles now looks what it has really stored, and goes on from that if it is no less than its own save.

**Cost.** If the user has deleted the store, removing the run takes `rm --force`.

**Tests.** `a_run_with_a_store_that_completed_after_the_backup_is_complete_and_owes_it_the_results`, and `a_run_whose_disks_have_nothing_goes_on_from_a_stored_save_that_the_registry_has_lost`.
`a_run_of_an_old_registry_takes_its_results_from_its_store` now deletes the packing lists, so that it still needs the store.
