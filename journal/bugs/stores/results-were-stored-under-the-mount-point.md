# Results were stored under the mount point

**Found by** a model testing the operator's tools. The store's mount was missing on all machines. A repeated `submit` was refused, but left an empty store on the leader's own disk.
The first run stored its results there, `wait` gave 0, and `rm` worked. With the mount back, the store had nothing.

**Cause.** If no machine saw a store with objects, the leader used its own empty folder unchecked.

**Fix.** A folder without a claim counts only if a second machine sees what the leader writes there, which is the test that a submission must pass.
Refusing every empty folder was weighed. A user who has emptied a store by hand could then never store again.

**Cost.** None. The refused submission still leaves its empty folder.

**Test.** `nothing_counts_as_stored_in_the_empty_folder_under_a_mount_point`.
