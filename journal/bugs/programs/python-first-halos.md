# A Python grid's first halos were not its neighbours' cells

**Found by** a model testing the Python client. With an `init` that seeds a generator by block, the two sides of each seam used different conductivities for the whole
run, and mass drifted. The sequential run agreed, so `verify --recompute` passed.

**Cause.** `init` was called on the block with its halo, with slices that no document promised, and the halo was trusted.

**Fix.** `init` only ever gets a whole block. A halo is cut from what it gives for each neighbour (`_halos.by_blocks`).

| option | cost |
| --- | --- |
| exchange rims before the first sweep | one or two more tasks a block, and a read-only grid would be written and saved. The list changes, so no earlier save or result of a script with a grid would resume or verify |
| **run `init` for the neighbours too** | up to 9 runs of `init` for each block, at the start and after a restart. The list is the same, and so are the bytes if values depend only on position |

A cluster [refuses scripts' earlier saves](../resuming/upgrade-mixed-two-releases-halos.md).

Rust's `Grid::new` asks for each cell by its position, so it has no such mistake. `Grid::add` takes a recipe for a whole tile, and is another matter.

**Test:** `test_a_halo_has_its_neighbours_first_values_when_each_block_has_a_seed`.
