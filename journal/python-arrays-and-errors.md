# Large arrays, failures and uneven members in Python

Times are from a development build on six cores, with the old and the new alternating three times.

## First values that are not in memory

`init=ds.depth` made every node load the whole array, to hash it. A node now reads two corners for the nodes to compare, and its own tiles.

A grid's recipe fills the halo too. With chunks that match the blocks, that would decode nine chunks for each block. A cache of whole blocks would have to hold three rows of a node's patch.
So only each block's rims are kept, and a block is read at most twice.

A dask array such as `x - x.mean()` would be worked out whole for each tile. If its first chunk needs more tasks than it has chunks, and over a quarter of its graph, it is loaded as before.

| a cube of 537 MB on six nodes | seconds | CPU seconds | a node's peak, MiB |
| --- | --- | --- | --- |
| xarray without dask, before | 3.8 to 8.3 | 18 to 39 | 984 to 999 |
| now | 2.9 to 3.4 | 13 to 14 | 288 to 291 |
| with dask, before | 5.4 to 6.4 | 27 to 31 | 1,336 to 1,383 |
| now | 3.9 to 4.6 | 18 to 19 | 313 to 316 |

## Compressed datasets

An export was some rows of a tile at known places in a file, and a compressed chunk's length is not known when the list is made.

| option | verdict |
| --- | --- |
| a task that compresses into a tile, and a read of the lengths | not built: a tile for each chunk, and all nodes wait for each export |
| compress when the results are fetched | not built: the parts stay large, and the files' checksums would not be their owners' |
| **an export that packs its tile as it is delivered** | built. The file lies in one part, so it is whole if any of it is there |

Blosc with LZ4 is Zarr's usual compressor, and the flood's reader had it already. A test holds its bytes, since other bytes would fail `verify --recompute` of earlier results. Runs of earlier editions keep plain chunks.

| 16 early exports of 2,048 by 2,048 floats | MiB | seconds | CPU seconds |
| --- | --- | --- | --- |
| plain | 257 | 2.1 to 2.5 | 5.5 to 5.9 |
| a smooth field that is half dry | 84 | 1.1 to 1.4 | 4.0 to 4.7 |
| noise | 228 | 1.7 | 4.4 to 5.1 |

I expected noise to be slower. Likely it gains because a chunk is now one piece, and was a piece for each row.

## Where a task failed

An ordinary kernel runs within its call, so the script's frame is still there when it fails, and nothing need be kept. A pure kernel's call keeps its code and its instruction.
The first version took the line at each call, and the GIL a second time, which made a sequential call of a pure kernel 4.8 µs for 4.1. In a later, quieter spell the present one took 2.4 to 2.7 µs for 2.2 to 2.4.

## The timeline of a run that fails

Nodes are killed when a run fails, and a timeline came only with the results.

| option | verdict |
| --- | --- |
| hand events in as early exports | not built. Saves would wait for them, and a lost one could fail the run |
| have nodes write when they are told to stop | not built. There is no such order, and a node that hangs would not obey it |
| **each node rewrites its last events beside its log, four times a second** | built. It touches no protocol, and shows a run that hangs too |

## Uneven members: not built

The aim was a map whose items go to whichever node is idle. A flood's ensemble looks like that, but [it deals by counted work](legs.md), which is the same on every try. A Python function has no such count.

| option | what stands in the way |
| --- | --- |
| nodes report in rounds what they have finished, and the list deals by that | The value depends on timing. A restarted node runs that task again and gets another value than its peers have logged, so the walks differ and the run fails. `flow.choose` is safe only because its proposal depends on the layout alone. Cuts need not agree between nodes, so a roll-back has the same fault |
| a fixed list, in which idle nodes compute others' items ahead and send the results as a cache | Safe under any fault, since a task can always compute its own item. It needs two new messages between nodes, in `node` and the simulator |
| the same through sockets or files of Python's own | A second network beside the runtime's, for one machine only |

These verdicts are from reading, and none was tried. The second is the one to build. The first would need a rule that a restarted node takes the longest log of reads from its peers.

Until then, `Placement.weighted` serves if the costs are known. If members release the GIL, as `ll.flood.run` does, a pure kernel on few nodes with many workers deals them as workers fall idle.

One run each of 32 members that sleep for 24 s in all, the longest for 4.4 s, took 5.9 s on eight nodes, and 4.8 s with `Placement.weighted`. One node with eight workers took 6.6 s, since it takes them in the list's order.
So on that draw, dealing by idleness alone would not have gained. Dask was not timed.
