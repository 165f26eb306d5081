# In C, a tile in the group of an array's tile had another home

**Found by** a model testing the C client. With `ll_declare(flow, name, bytes, ll_group(flow, tile), ...)`, 12 of 16 pairs were on different nodes.
The bytes were right, but each task pulled its input over the network.

**Cause.** In Rust a group is a number and a node. C has only the number, and took it modulo the node count, but an array's groups have hashes for numbers.

**Fix.** The C flow remembers a tile of each group that `ll_group` has named, and asks the walk for that tile's home, also for a placement by hand.
Having the walk remember every group's home would cost all programs a table. The test is `test_a_tile_in_the_group_of_an_arrays_tile_shares_its_home`.
