# One reused tiles file, written through the page cache

## The problem

A node may have 80,000 tiles of 8 bytes, 133 of 2 MiB or one of 1 GiB. A save must take few syncs, skip unchanged bytes,
hold disk use at two saves, and let go of pinned tiles quickly, because tasks that update them in place wait meanwhile.

## Options

`cargo bench -p ledgerline-saves --bench writes` has all three ways of writing. These are medians of 7 saves of 80 MiB,
in milliseconds, on ext4 in a shared virtual machine.

| way | 1 writer: pinned | durable | CPU | 8 writers: pinned | durable | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| a new pack file for each save, deleting the old | 21 | 37 | 27 | 32 | 161 | 39 |
| overwriting free room in one file | **8** | 23 | 10 | **17** | 131 | 16 |
| the same with `O_DIRECT` | 26 | 27 | 3 | 241 | 245 | 5 |

Overwriting won. Its pages and blocks already exist, so it takes under half the CPU of a new file. `O_DIRECT` takes the
least CPU, but pins tiles for as long as the disk takes, which grows with every node that shares it. It would also need
page-aligned tiles, and the copy to the backup would then have to come from the disk.

One file also removed compaction. Pack files keep dead bytes for as long as one tile in them lives. Here a version's room
is a reference-counted value that manifests and readers hold, and the spill file uses the same allocator. The price is
that the page cache holds two of the node's own saves, which the kernel can reclaim. Backups later moved to `O_DIRECT`, since
no task waits for them: see [what saves cost](replay-cost.md).

## What the tests found

- The first allocator skipped gaps of under half the size wanted. With sizes from 8 bytes to 64 KiB, a disk held
  1,127,764 bytes for a save of 529,296: 6.5% over two saves. It now fills any gap of 256 bytes before it grows the file.
- A power loss at each step of a save showed that the first manifest's name could survive while the new tiles file's name
  did not. The disk then listed a save that it could not give. The first save now syncs the folder once more.

## Abandoned saves

A disk can't tell an abandoned save from one that committed unheard: a node takes its cut for the next save on a peer's
word, which may come before the coordinator's news of the last. Keeping the newest few would be a guess, so the coordinator
names the abandoned range in an order of its own.

## Is it really two saves?

The flood's disks had peaked 10 to 25% above two average saves. To see why, a script read every manifest of a run and the
size of each tiles file, 50 times a second. There were two causes.

- Saves differ. The flood's are 68 MiB a node, but one near the run's end reached 87 to 102. Those of `basin` and `transpose`
  hold up to 22 and 32 MiB of overwritten versions. With saves 2 s apart, with and without a loss, no file passed the sum of
  its two largest saves by more than about 1%.
- A third save was real, but rare. With saves back to back, one file of 16 reached 204 MiB for saves of 68, though it
  never had three manifests. A node takes its cut on a peer's word, and can begin to write before it hears of the last commit.

The verdict could have travelled with the peer's word and with each offer, at the price of two more fields on the wire. But it
has always been sent already, so a disk with two saves now just waits for it. The wait ends after 2 s, because tasks may be
waiting for the pinned versions, and a run must go on without its coordinator. In four more runs with saves back to back, no file held a third.

## Reading back unchanged bytes

If a save trusted its index, rot in a tile that never changes would pass into every later save unseen. Each disk therefore
reads and hashes what it reuses. At first the page cache could serve that read, which then said nothing of the medium.
Now each save first drops the 2 MiB regions that it is about to check. `O_DIRECT` would have cost a device read for each of 80,000
tiny tiles. Dropping the whole file would also have dropped the free room that the save is about to overwrite. Neither was built.

## What a save costs the keeper

One owner and its backup in one process, over loopback, with the CPU time of both:

| tiles | pinned | until saved | CPU | restore to an empty disk |
| --- | --- | --- | --- | --- |
| 133 of 2 MiB, all changed | 30 to 35 ms | 0.2 to 0.35 s | 0.25 s | 0.7 s |
| the same, none changed | 39 ms | 0.07 s | 0.07 s | |
| the same, a run's first two saves | 0.06 to 0.7 s | 0.25 to 2 s | 0.3 to 1.7 s | |
| 80,000 of 8 bytes, blobs in a B-tree | 94 to 110 ms | 0.4 s | 0.48 s | 0.17 s |
| the same, in a hash map | 56 to 64 ms | 0.2 s | 0.29 s | 0.12 s |

The first two saves fill pages that the file has never had. This virtual machine hands its free pages back to the host, and
touching one again costs up to 2.5 ms a MiB, twenty times a copy into a page that it already has.
