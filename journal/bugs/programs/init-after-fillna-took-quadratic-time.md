# `init` after `fillna` took quadratic time

Found by a model testing the Python client.

64 blocks took 1.2 s of processor time, and 900 over 50 s.

**Cause.** dask optimised the whole graph for each read.

**Fix.** Each read hands dask only the tasks that it needs. It still slices that small array, so dask can read just a part of a large chunk. They now take 0.6 s and 8.6 s.

**Cost.** If some layer of the graph is a list, every node lists all layers once. Our first version did that for every array, which took 5 s for 100,000 chunks that dask had kept as a formula. Never listing is quadratic again: 0.4 ms a read at 900 chunks, and 4.6 ms at 14,400.

**Test.** `test_each_read_hands_dask_only_the_tasks_that_it_needs`.
