# One hung mount starved all other stores, and the anchor

**Found by** a model testing the operator's tools. One user had 70 runs with stores on a mount that hung. Another's healthy bucket got nothing at a notice, and an anchor there stopped answering.

**Cause.** All places shared 64 threads. A call that ran out of time left its thread stuck, and each retry took another.

**Fix.** Buckets have threads of their own. A folder has eight turns, and a call keeps its turn until it has really ended. So a folder that hangs takes eight threads at most, out of 8,192.
Counting by mount would be tighter, but finding a path's mount can hang too.

**Cost.** Up to eight idle threads for each store on a hung mount. Over 1,000 such stores still starve the other folders, though no bucket.

**Test.** `folders_that_hang_take_few_threads_each_and_none_that_other_places_need`.
