# A reduction's second total was discarded as scratch

**Found by** a model testing the core. A Rust loop took `min` and `max` of one reduction inside `with_scratch_tiles`, and failed in its second round: "tile 21 is used after the end of its
`with_scratch_tiles`". The program had never declared that tile. 0.4.0 does the same.

**Cause.** The first way of combining has the tree's root for its total. Each other way declares a tile at its first use, which here was inside the block. The block discarded it, and the reduction
handed it out again.

**Fix.** A total lasts as long as its reduction: a block spares it if the reduction is from outside. I rejected forgetting the tile and declaring another in each round, since the docs promise the same
tile each time, and the first way's total already outlives the block. The other tiles that are declared on a program's behalf, snapshots' copies and early exports' receipts, were spared already.

The test is `a_total_is_discarded_only_with_its_reduction`. It also holds that an outer block, which declared the reduction, does discard the total.
