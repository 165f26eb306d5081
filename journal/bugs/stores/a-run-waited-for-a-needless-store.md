# After a partition was mended, a run waited for a store that it didn't need

**Found by** a model testing the core. Workers were cut off from each other while the store was away. The run went to fetch its save, and stayed queued after the network was back.

**Cause.** It tried its own disks again only when an agent booted, and a mended link shows no such sign.

**Fix.** It also tries them after 20 s, and then after pauses that double up to about five minutes.

**Test.** `a_run_that_waits_for_its_store_tries_its_own_disks_again`.
