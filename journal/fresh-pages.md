# What fresh pages cost

The machines here are virtual, and their host takes free pages back within seconds. Touching a page again then costs 2.5 to 4.5 s a GB, with small pages or huge.
[An earlier entry](around-the-steps.md) saw that and concluded that only fewer bytes help. That was half right: it also matters who touches a page, and whether it is used again.

## A client that fetches

A fetch ran at 320 MB/s, and `dd` at 194, so the client's disk was blamed. On such a client, of 4 vCPUs:

| 1 GiB | seconds | of them in the system |
| --- | --- | --- |
| written through the page cache, with no sync | 4.77 | 4.75 |
| the same again at once, in the pages just freed | 0.38 | 0.38 |
| written past the cache, and synced | 0.57 | 0.15 |
| read past the cache | 0.31 | 0.07 |
| received on 16 streams and thrown away | 2.1 | 3.4 |

So the disk is fast, and the cost was the page cache growing. Now a fetch gives up a file's cached pages once they are on the disk, from its 64th MiB on, and `verify` does
so as it reads. The same few pages then go round. Direct writes would do that too, but pieces lie at any offset.

On another client, whose tunnel carried 353 MB/s, with 1.56 GB of maps:

| | MB/s while all streams ran | system seconds of `fetch` | `verify`, s |
| --- | --- | --- | --- |
| before | 260 to 315 | 9.5, 6.1, 5.4, 4.5 | 0.24, 0.31, 0.22 |
| after | 340 to 380 | 2.8, 2.9, 3.2, 3.1 | 0.70, 0.72, 0.65 |

That is the tunnel's limit. The price is that `verify`, or a GIS, reads a large map from the disk: 0.3 s a GB here, against 0.8 gained. On a slow disk it would be a loss, which I did not measure.

The whole fetches took 6 to 12 s on either side, which hid all that at first. A run that has ended listed each part's two holders in the order of a hash. So of 8 machines two
sent nothing and others two parts, at 37 MB/s. The client now asks the holder that has least to send.

## A task that touches a huge page

On 12 machines of 8 vCPUs, *county* kept 44 of 84 workers busy. Its trace had about 1,300 tasks that took some 8 ms more than the usual 2.3, which is the first touch of 2 MiB. They were
only 4% of the kernels' time. But the three twentieths of the run with at most 14 of them did 6,000 to 7,700 tasks each, and most others 4,000 to 5,000. Rims that are kept for replay take fresh memory all the time,
and the task that meets a new page is by definition one that another machine waits for.

So a node with a core to spare has a thread touch the pool's next 16 MiB. It writes to the pages itself, because `MADV_POPULATE_WRITE` would hold the address space's lock for those 8 ms. `run_seconds`, in turn:

| | without | with | and no save before 8 s | `--save-every never` |
| --- | --- | --- | --- | --- |
| *county* | 6.07, 5.81, 5.73 | 5.88, 5.62, 5.35 | 5.80, 5.29, 5.20 | 4.95 |
| *river* | 14.69, 14.35 | 14.33, 13.54 | 13.89 | |

That is 4%, in every pair, where I had hoped for 15. Outside saves, the long tasks fell from 40-100 in a twentieth to 8-40. What is left comes with a save, which copies the whole state within a tenth of a second, and one thread
touches only 250 MB/s. On one machine, whose workers have all the cores, the thread gained nothing on Missoula in 16 pairs, so it does not run there.

The third column also put off the early save that frees kept rims. I left that out: it gains 3% here, but a program with more traffic would spill all of it to disk.

## A save just before the end

The mirrored Missoula grid computes for 5 to 7 s on 8 vCPUs, so its first save began at 5 s and was overtaken. It had copied a GB into fresh pages by then, and deleting its files took another 0.5 s after the results were out.
Now a run whose progress says that it will end by 8 s makes no first save until then. A loss in such a run costs at most those 8 s. From command to verified, in turn, on five machines:

| before | 6.74, 5.98 | 10.20, 9.20 | 10.48, 8.36 | 6.67, 5.31 | 8.47, 7.73 |
| --- | --- | --- | --- | --- | --- |
| **after** | 5.81, 6.01 | 7.20, 8.15 | 6.52, 7.02 | 5.88, 5.12 | 6.20, 6.36 |

The old build ran first, on memory that had lain free for longer, so the second pair of each is the fairer: 0 to 1.4 s.

## What else one machine spends outside the kernel

*County* has 76% of its samples in the kernel, 4% in halos and rims, 4% in first touches, 3% in other copies, about 3% each in saves and the engine, and 1% in deflate. Missoula takes 1.2 to 1.9 s by the host, and none of this changed it.
One node in place of two is 8% faster there, but has no backup. Deflate is 5% of the mirrored grid. Runs of equal bytes alone, which could be coded several times as fast, gave files up to 9% larger, so it stays.
