# The guard of memory missed most of some runs

Found by a model reviewing the design. `ps` showed 38 MiB for over 600.

**Cause.** The agent had its own list of a node's processes, with only the first thread's children. And it left out shared mappings.

**Fix.** It takes the list that the supervisor uses, with all threads' children and the daemons, and counts shared memory.

**Cost.** Tiles that the nodes of a machine share count for each in `ps`. Before a node is stopped they are counted once.

**Test:** `test_a_runs_memory_counts_wherever_it_is`.
