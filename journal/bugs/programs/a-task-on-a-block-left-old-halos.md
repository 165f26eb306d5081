# A task on a block left old halos

Found by a model testing the APIs. What a Rust program's own task wrote to `Grid::tile` was missing from the neighbours' halos. So was what `Flow::sweep`, or another grid's sweep or visit, wrote there.

**Cause.** The grid knew only of the changes that [its own `for_each`](for-each-left-old-halos.md) made.

**Fix.** The flow notes every task that writes a block and not its rims, and the grid writes those rims before its next sweep or visit. A node skips most of a sweep's tasks, so a sweep's writes are noted when its accesses are learnt.
To compare each block's version at each sweep would be shorter, but every node would then pass all 80,000 blocks in every step.

**Cost.** In a program with a grid, one look-up in a set for each output of a task outside a sweep. A program that makes such changes has more tasks, so its earlier saves are refused.

**Test:** `cells_that_any_other_task_changes_reach_the_neighbours`.
