# An empty pool of reclaimable machines refused runs

**Found by** a model testing clusters. Once all machines with `--no-vote` had been forgotten, `submit` said that a run could never start, and refused `--copies 3`.

**Cause.** The registry kept only how many it had forgotten.

**Fix.** It keeps their sizes too. While no machine has cores, they count like machines that are down.

**What failed.** At first each counted until another joined in its place. A model testing the core showed that an autoscaler's successors join before the old ones are forgotten, so the pool counted twice for good.
A run that fitted only the old machines' memory was then never fitted anew. The registry can't tell a successor from an addition, so next they counted only while no reclaimable machine was left.
A model testing the operator's tools then found that one small machine which had joined once lowered the default memory of every later run. So a cluster that has any cores now counts as it is.

**Cost.** While the pool is empty, a run that is too large for the next one may be accepted. It waits and says why. A run that is too large for a pool that has only shrunk is refused, as in 0.6.0.

**Tests.** `a_run_waits_for_a_pool_of_reclaimable_machines_that_is_empty_for_now`, `a_forgotten_machine_lowers_no_runs_memory`, `a_pool_of_three_that_is_empty_for_now_takes_a_run_with_three_copies` and `a_pool_that_was_replaced_before_it_was_forgotten_counts_once`.
