# A stored save was ignored after a change of size

A model reading the code suspected it, and a model testing buckets showed it. A run was resumed with other `--nodes`, and lost its disks before its next save. It failed, though its store had the same work.

**Cause.** Uploads compared task counts, and fetches the saves' numbers. A reshard changes only the number.

**Fix.** Fetches compare task counts too. The run takes the stored save and its layout into its own record, and reshards again. Taking the whole stored record would have forgotten the epochs that the run has been through since.

**Test.** `a_run_that_has_changed_its_size_fetches_the_same_work_from_its_store` hung before.
