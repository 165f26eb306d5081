# A cache of xarray's made saves unusable

Found by a model testing the Python client.

A kernel read `rain.values`, and later grids had `init=rain[step]`. With no fault the run completed. One killed node failed it, and so did the resume, so 89 saved tasks were useless. If only one node's kernel read the values, a sound run failed with "the nodes walk different lists".

**Cause.** Nodes compare the corners of an array that is still in its file, and all of one that is in memory. xarray caches a file's values at their first read, so the hash depended on which kernels a process had run. A restarted node skips those that are saved.

**Fix.** An array that has come from a file counts as one, loaded or not. xarray marks those by their `encoding`, which slices and `load()` keep.

Comparing only the corners of every xarray object would be simpler. But an array that a script builds in memory would then lose its full comparison, and no watch of files covers it.

**What is left.** Arithmetic drops the encoding. So `init=2 * rain[step]`, of a dask array on which a kernel calls `load()`, still differs between nodes. That fails the run, and gives no wrong result.

A run that began under 0.7.0 keeps its rule, since its saves have those hashes.

**Test.** `test_a_cache_that_xarray_fills_on_one_node_changes_no_hash`.
