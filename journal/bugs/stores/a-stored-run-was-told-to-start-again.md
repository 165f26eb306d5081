# A stored run was told to start again

**Found by** a model testing the core. A pool died with no notice, and the run's store had 84% of its saved work. The error's only advice was to bring the machines back, "or else run it again from the start".

**Cause.** A run never goes back behind what it has called saved, so it rightly stops. But its coordinator writes that advice, and knows nothing of stores.

**Fix.** The leader adds that a repeated `submit` goes on from the store, and from how many tasks.

**Test.** `a_run_that_fails_for_a_later_save_than_its_store_has_says_how_to_go_on_from_the_store`.
