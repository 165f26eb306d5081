# An added block was missing from its neighbours' halos

**Found by** a model testing the Rust client. In the first sweep after `Grid::add`, the older blocks did not see the new block's cells.

**Cause.** A block's rims are written by its sweeps, so a new block had none, and its neighbours kept what their own recipes had put in that part of the
halo. That is right for the flood solver, for which the grid was written: each of its recipes fills the halo from the same terrain. It is wrong for any
recipe that fills only its own cells, also in a grid's very first sweep.

**Fix.** `add` gives a block one task that writes its rims before its first sweep. `Grid::new` and the solver do fill their halos, and say so with
`add_with_halos`, so their lists are as they were. The test is `every_sweep_sees_the_cells_of_the_blocks_that_have_been_added`, which adds one, two or
all blocks at a time and compares with a plain loop.

I first meant to give every block that task. But it changes the list of every grid program, and `verify` would then have rejected their stored results.

**Cost.** One task a block. A program that calls `add` has another list than under 0.4.0.
