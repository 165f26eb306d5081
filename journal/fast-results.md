# From the last task to verified maps

## The problem

Every figure is timed to verified maps. `verify` took 3.5 s for 2.4 million tasks on 16,384 blocks, all on one thread, and a large terrain added 36 ns a cell.
`tiles.jsonl` has 250 MB for 80,000 blocks. And a small table could be had only with all the maps.

## `verify`

It runs the program without kernels, and compares each tile's version and stamp. A stamp is a chain of 31 multiplications for each task of a flood, and
no chain can be skipped, or it would prove less. That is the floor, at roughly 100 ns a task. All else went:

| before | now |
| --- | --- |
| The walk owned every tile, and so built each task's accesses and notes for an engine | It owns none, and jumps over sweeps. The stamps come from a sweep's accesses, which are listed once |
| One thread | If no task of a sweep uses another's output, which is checked once for each pattern, threads take 2,048 tasks at a time |
| The tiles went through a part file | They go straight to `tiles.jsonl` |
| That file was written and parsed on one thread, with two more strings for each line | All cores share it, a stretch each |
| Every raster's cells were checked, as before a run | The hashes show that they are the files which the run has checked |

| on 8 cores | before: wall; CPU seconds | now |
| --- | --- | --- |
| 2.4 million tasks on generated terrain, once. The old code ran beside other work | 3.5; 3.5 | 0.75; 1.6 |
| five minutes of rain on 75 million cells, with 680 MB of maps, three runs | 1.04 to 1.08; 3.5 | 0.29 to 0.35; 0.6 |

The first row is the gain of the first four changes, which were not timed apart. The second is mostly the fifth's.
At 80,000 blocks, half of what is left is parsing the two files of tiles.

`tiles.jsonl` keeps a line for each tile, rims too, since that is its promise. It grows with the blocks, and at the usual size of a block it is 1% of one map.

## The end and the fetch

The 75 million cells, on four agents of one machine, were complete 0.6 s after their last task, and were fetched in 0.5 s, before and after. That is 1.3 GB/s with
TLS, two checksums and the sync. So between machines the client's link is the limit, and only fewer bytes help.

## Fetching some files

| option | why or why not |
| --- | --- |
| Download all, and write only some | It spares the client's disk, and not its link |
| An index in each part, and ranged reads | A new format, which stored parts lack. A range can't be held against the part's hash |
| A part for each file | It multiplies the files whose copies the leader counts |
| The holder sends an excerpt of the part | Chosen. It reads its whole copy, so it checks the hash, and can give the CRC of each piece that it leaves out |

So the report of a subset has the checksums of all files, and two runs can be compared whole after fetching one map of each.
One of the six maps took 0.23 s, and a table 0.10 s. One fetch of 29 took 6.7 s with no more CPU. The disk was busy then, and the 25 that wrote to memory took at most 0.25 s.
