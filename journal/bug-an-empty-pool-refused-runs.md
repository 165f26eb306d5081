# An empty pool of reclaimable machines refused runs

**Found by** a model testing clusters. Once all machines with `--no-vote` had been forgotten, `submit` said that a run could never start.

**Cause.** The registry kept only how many it had forgotten.

**Fix.** It keeps their sizes too, until others take their places. They count like machines that are down.

**Cost.** If the pool has shrunk for good, a run that needs it waits and says why, in place of a refusal.

**Test.** `a_run_waits_for_a_pool_of_reclaimable_machines_that_is_empty_for_now`.
