# Old versions piled up behind a slow reader

**Found by** a model testing the engine. Two nodes updated a tile of 1 MiB in turn, and a slow task on a third read each version. The run took hundreds of MiB of
memory and 930 MiB of disk, and more the longer the list was.

**Cause.** The 32 MiB bound on leftover versions was checked only when the successor ran on the same node, and only for versions in memory.

**Fix.** Every version that its successor leaves to other readers counts, in memory or spilled. For a successor on another node, the owner holds back the
handover, which that task waits for anyway. The same case now takes 65 MiB of memory and 262 MiB of disk, with its saves and their copies.

An owner knows all of a version's readers only once its own walk has passed the overwrite. Waiting for that every time would put the slowest walk into each
handover. So within the budget it answers at once and counts the version, and only over the budget does it wait. That can't deadlock: like a local successor, it waits only
for earlier positions.

**Tests.** `versions_that_change_nodes_do_not_pile_up_behind_a_slow_reader` held 6.6 MB before, for a budget of 1 MB. In
`spilled_versions_do_not_pile_up_behind_a_slow_reader` the writer ran 100 tasks ahead before, and runs 8 now. The simulator's budgets go down to a byte.

**Cost.** A writer on another node now goes no faster than its slowest reader, give or take 32 MiB.
