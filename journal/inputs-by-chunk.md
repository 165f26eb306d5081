# A flood reads its inputs by checked chunk

## The problem

Up to 0.5.0 every machine of a run fetched each input whole, copied it once more into the run's folder, and hashed that copy again at every save.
A terrain on 24 machines had 48 copies. At the size that we aim for, 16 GB of tiles on 600 machines, that is 19 TB of disk for machines that need 27 MB each.

It also cost replay. Only a machine could say that its copies had been sound, and a lost machine says nothing, so every loss sent all nodes back to the save.

Both have one cause: a byte was checked after it had been used. If it is checked before, nobody has to vouch for it later.

## The design

`submit` and `run` already read every input once, to hash it. That pass now keeps the hash of each 16 KiB subtree of BLAKE3, and writes two files.
The *hash list* has those hashes. The *catalog* has each input's path, length and hash, and the hashes of the hash list's own chunks.
Both are shipped like any input. A node is given the catalog's hash, and checks everything else against that.

The catalog is also the node's file system. A sidecar that was absent stays absent, and a folder lists what it listed.

On a cluster the node asks its agent for each span of chunks, over a Unix socket. The agent reads it from its own store, from a holder, or from a shared path.
The request carries the hashes, so the machine that reads the disk finds the rot, and has its own copy verified, deleted and replaced. The node checks again.
An object store would be one more arm of `Source` in the agent's `supply.rs`.

| what goes wrong | what happens |
| --- | --- |
| a copy has rotted, or a holder is lost | the agent asks another holder, or asks the leader where the file is now |
| no holder answers | the node waits, and the run shows as stalled with the file's name. After `--stall-timeout` it fails and can be resumed |
| a shared file, or one under `run`, has other bytes | the run fails, by that file's name |

**A reader never sees such an error.** Some readers take a failure to mean "this is another format", and go on. An error that one node met and another did not would then be a wrong result.
So the node waits or its process ends.

## The options

| question | chosen | the others |
| --- | --- | --- |
| Which hashes? | BLAKE3's own subtrees. They come from the pass that we make anyway, and a file keeps its name in the store | `bao-tree` has a tree beside each file, which for 10,000 tiles is 10,000 more files to copy and sync. Hashes inside the package would pass through the registry: 32 MB for 16 GB, where a request may have 4 MiB |
| How large is a chunk? | 16 KiB, with a request for up to 64 at once | With 256 KiB, each tile's header costs 256 KiB, and a small read hashes as much. The price of 16 KiB is a hash list of 0.2% of the data, so it is read by chunk too. One chunk of it covers 8 MiB |
| Does a machine keep what it fetched? | No. A node keeps 8 MiB of the chunks at the ends of its reads | A cache on disk would need room, eviction and its own guard against rot. It would help only a restarted node, and most of those are on another machine |
| Files that every node reads whole, such as polygons or an ASCII grid | From 1 MiB, the machine fetches the file through the old tree of relays | By spans, two holders would send it 600 times |
| The program | If it is the agent's own executable, the node runs that | Otherwise each machine would still copy and hash it at every save. Another build is still shipped and vouched for |
| Pins under `run` | They stay, so that any change still fails the run, but only in the one pass that all nodes share | Each node used to open every pinned file at each of its questions |

Only the chosen design was built. The others were judged by the arithmetic above.

## Measurements

All are single runs of a development build, with agents as processes on one machine whose load was 100 to 400. So the counts and bytes mean something, and the times don't.
The terrain is a tiled GeoTIFF of 4,096 x 4,608 cells and 35 MB.

| on 24 machines, in the first 6% of a run | 0.5.0 | now |
| --- | --- | --- |
| copies of a shipped terrain | 48 | 2 |
| MB that the median agent reads from files, with a shared terrain | 128 | 3.2 |

The reads are from `/proc/PID/io`, for the second such run on a cluster. Those of 0.5.0 include its hashing of the program. A machine's exact share is 1.5 MB.
We guess that the rest is the file's tiles of 256 x 256 cells along the borders of its blocks, and did not check that. An agent still hashes its own executable once in its life.

One machine of eight, with no spare, was frozen at 80% of a storm. No other node went back, 0.7% of the tasks were done twice, and the maps verified.

A flood from 10,000 tiles on 12 machines verified too, with two copies of each file. Its `submit` took 102 s, against 28 s for the run. Each file was uploaded, copied and synced by itself. [Packs](ten-thousand-tiles.md) have since ended that, and that entry also replaces two of the fixes below.

## What a review found

A model that wrote none of this read it, and showed three faults.

| fault | cause | fix |
| --- | --- | --- |
| Losing two idle machines of six failed a flood of 100 tiles, although its save was whole | Each file's machines went by its own hash, and those are now its only copies. With 10,000 tiles on 600 machines, any three machines would have had all copies of some tile 15% of the time | A submission's files go in bundles of 1 GiB, each on one set of machines. One bundle for all would leave two machines to serve 16 GB. A fixed partner for each machine would leave 600 fatal pairs, where this has 16. Copies that are made again after a loss still go by each file's hash |
| A terrain named `link/../town.tif` took the `.aux.xml` of another `town.tif`, and its depths were a third of the right ones | The catalog finds files by their path without `..` | Two real folders at one such path are refused |
| A shared folder that was away for 3 s failed the run, and one that hung went unreported | Only files that the cluster holds had the loop that waits | Both kinds stall in the same way |

## What it costs

- A running flood now depends on the holders of its inputs, as it does on those of its saves. Before, every machine was a holder. If all `--copies` machines of one file are destroyed at once, the run fails when it next needs that file.
- One rotten chunk still condemns a whole copy. Two copies with rot in different chunks are both deleted, although together they have the file.
- A terrain in strips costs a machine the whole width of its rows, and a round trip for each strip.
- A shared file that changes where no node reads any more does not fail a flood on a cluster. The result is that of the bytes that were submitted.
- A user's own program opens files by itself, so it keeps the copies, the vouching and the roll-back.
