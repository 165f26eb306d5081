# What a flood's save costs, and the least that it could

## The problem

*Valleys* is a storm on 75 million cells. On 12 machines of 8 vCPUs, saving added 15% to it, and a faster kernel could only raise that share.
One save had 5.1 GB, or 68 bytes a cell. It lasted 2.7 s, and took 0.9 to 1.0 s from the run. Samples of one machine's threads showed where that went:

| work | core-seconds a machine |
| --- | --- |
| writing to the own disk | 1.3 in each of the first two saves, whose pages in the cache are fresh, and 0.2 later |
| tasks copying pinned tiles into fresh pages | about 1 in the first two |
| compressing, encrypting and sending | 1.3 |
| receiving, decompressing and writing | 0.9 |
| the tunnels, and cores that idle while rims queue behind the save | the rest, of about 7.5 |

Every line goes with the bytes. Syncs (three a disk) and hashing (under a tenth of the threads' time) do not matter.

## The least bytes

I dumped one block of 256² cells of the same storm at eight times, and counted bytes for each of its own cells.

| line | in memory | without zeros | byte planes and deflate | the same, as a difference from 3,000 s earlier in the rain | from 4,000 s earlier, across the rain's end |
| --- | --- | --- | --- | --- | --- |
| two velocities and the depth | 14.4 | 12.0 | 10.2 | 3.1 | 10.1 |
| the carry | 4.5 | 4.0 | 2.0 | 1.9 | 2.5 |
| the greatest depth | 4.5 | 4.0 | 3.3 | 0.9 | 0.5 |
| the greatest speed and hazard | 9.0 | 2.8 | 4.2 | 1.4 | 1.3 |
| the arrival | 4.5 | 4.5 | 0.7 | 0.1 | 0.0 |
| **the state** | **37** | **27** | **21** | **7** | **15** |
| the restart copy | 28 | 23 | 20 | 8 | 14 |

So the link carried about 40 bytes a cell, and each disk took 65. A save that stands alone needs about 20, since the low 23 bits of a wet cell's numbers are noise.

## The restart copy

It was half of the bytes on the link. It moves at each ninth of a run, so a run with fewer than nine saves has a new one in each.

| option | verdict |
| --- | --- |
| leave it out of saves, and start the run again if it is lost and then needed | no: work that was called saved would be lost |
| take the cut just as the point moves, when the old copy is dead and the new one is not made | not built. Nodes would have to hold an order back for an unknown time, and it saves no memory |
| **make none under rain alone until the first alarm** | kept |

The last is a trade of time for time, so it needed a count of how often storms break a batch. I ran 300 of 128² cells, on real and generated terrain
with cells of 1 to 30 m, n from 0.013 to 0.08, and steady, peaked, double and radar rain of 20 to 150 mm/h. Ten broke one. Seven of those redid under 170 steps.
The old rule made a copy in 298 storms, and the new one in 91. Two storms redid more: 20% of their steps in place of 10%, and 12% in place of 5%.
The price is the bound: an unforeseen break late in a storm now redoes all of it, once. Floods with an inflow, a level or first water keep their bound.

## Packing

Chunks were compressed with zstd, for each backup, while the link had a backlog, and the backup stored them whole. Entropy coding finds next to nothing in a mantissa.
What it did find was zeros, repeats and exponents, and a mask and a common base for each 64 words get those too. That is cheap enough, at 0.5 ms a MB, to do
once as the owner writes, so the page cache, both disks, the encryption and a restore all gain. A checksum of the packed bytes spares the backup from unpacking.

| codec, on the state above | bytes a cell |
| --- | --- |
| a mask of the bytes that are not zero, after XOR with the word before | 23 |
| byte planes and an entropy coder, as before | 21 |
| **a mask of words, and distances from a base** | 21 to 24, in whole saves |

A library's bit packer takes blocks of 32 to 256 values, and what a mask leaves has any length. So the loop is our own.
Text and other data that only a dictionary shrinks now travel whole, and so do versions that are saved from the spill file.

## What they gained

Two agents of 4 cores on one machine, with 4.2 million cells and a save every 3 s, two runs each in turn. Loopback has no backlog, so the old build paid nothing for zstd here.

| for each save | before | after |
| --- | --- | --- |
| MiB to backups | 257, 256 | 86, 98 |
| seconds until it commits | 0.33 to 0.59 | 0.24 to 0.32 |
| CPU ms to write | 136, 165 | 120, 156 |
| CPU ms to send and receive | 183, 176 | 67, 70 |

By the count above, the copy alone takes a save from 65 bytes a cell to 37, and packing alone to about 42.

Those runs had the kernel before patches. The new one has a halo of 24 cells, and a save of the same grid has 113 MiB, or 28 bytes a cell. With `maps = ["max_depth"]` it has 95.
Runs with four saves took 8.8, 9.5 and 9.2 s, and runs without took 9.2, 9.3 and 8.5.

On the 12 machines, a save of *valleys* now has 2.0 GB and lasts 1.4 s. A run with five saves took 30.5 s, and one with none 30.6. That is a single pair: a second was spoilt by a host that stole CPU.
The kernels' own time was 4.5% higher with saves, so the true cost probably lies between the two figures.

## A wrong guess

I expected the codec to take 0.2 ms a MB. It takes 0.5, which uses up what writing fewer bytes saves the owner. No one loop has more than a third of that.

## Not built

- **Differences from the last save** would take 21 bytes to between 7 and 15, but not in a run's first save, and it has about four. Both disks would have to read
  and unpack the old save, and the backup pack the new one, or else saves would form chains.
- **Writing the owner's copy past the page cache** would spare the first two saves their fresh pages. Every save would then read its copy back from the disk, and pin tiles for as long as a slow disk takes.
- **Leaving out halos** would save 2 to 4 bytes a cell. The store does not know what a tile's bytes mean, and clearing them in every task would cost about what it gains.
