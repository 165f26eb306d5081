# A seeded draw of dask's depended on the nodes

Found by a model testing the Python client.

`default_rng(7).choice(...)` as `init` gave other bits on each number of nodes. Up to 10,074 cells were not the array's.

**Cause.** dask's `choice` keeps a generator in its graph, and moves it on at each computation. A node computes a chunk once for each tile in it.

**Fix.** Each read gets a copy of its tasks, with their own NumPy generators. All else is shared, so open files and large arrays are not copied.

Keeping each computed chunk would take unbounded memory. A deep copy fails on open HDF5 files. A user's own object with state in a graph is still shared.

**Cost.** One small pickle for each read.

**Test.** `test_a_seeded_draw_of_dasks_is_the_same_however_often_its_chunks_are_read`.
