# Compressed maps, and fetching them

Partly superseded: [a later page](around-the-steps.md) replaces its cache and predictor.

## The problem

Fetching took 45 of the 118 s of a flood of 629 million cells, and a river on 8,192 x 8,192 cells left 1.07 GB of maps that
were nearly all zeros.

## Roofline

On the separate machines a stream gives 80 MB/s and a disk 240 MB/s. The client has 4 cores, which can decrypt, hash and
copy several times that. With 16 streams at once, the limit is the client's disk: the result's bytes at 240 MB/s. The old
`fetch` wrote every byte twice, as a synced part and then in its file. So there were three things to do: write fewer
bytes, write them once, and keep the disk busy from the first moment.

A flood that is wet everywhere has a floor. The low two bytes of a depth are noise, so no lossless codec gets a wet cell
under about 3 bytes. With four maps at 8.1 bytes a cell in all, the large flood is 5.1 GB, or 21 s of that disk. This is
an estimate from a grid of 4,096 x 4,096, and was not measured on those machines. The maps of the greatest level and hazard,
added since, make it 11.9 bytes a cell: 7.5 GB, or 31 s. Going lower means rounding the values, or leaving maps out.

## The codec

Compressed size as a share of the raw, in chunks of 256 x 256, with MB/s of one core. *Storm* is rain on 1,024 x 1,024
generated cells. The machine was loaded, so the rates are rough.

| map | no predictor, libdeflate 1 | float predictor, miniz_oxide 1 | float predictor, **libdeflate 1** | float predictor, libdeflate 6 |
| --- | --- | --- | --- | --- |
| storm, depth | 0.893 (98) | 0.857 (189) | 0.831 (145) | 0.820 (85) |
| storm, speed | 0.186 (254) | 0.275 (241) | 0.244 (249) | 0.236 (143) |
| storm, arrival | 0.043 (705) | 0.114 (399) | 0.093 (325) | 0.088 (195) |
| Missoula, depth | 0.692 (138) | 0.651 (189) | 0.626 (145) | 0.614 (84) |
| Missoula, greatest depth | 0.800 (147) | 0.783 (150) | 0.759 (153) | 0.747 (102) |
| Missoula, speed | 0.378 (223) | 0.531 (165) | 0.491 (177) | 0.480 (99) |

I expected the predictor to win everywhere. It loses on scattered values among zeros, since each then differs from two
neighbours, and over a run's maps the two come out level. It stays, as it should suit smooth maps such as levels.
A choice for each map
would save another 6% on the storm, and was not built. The integer predictor was between the two or worse. Zstandard was not tried, as
not every GIS reads it. A map has the same bytes under Valgrind, which hides this CPU's AVX-512. No other CPU was tried.

Overviews shrink by 4 at each level, which adds 7% to the cells. The usual 2 adds 33%, which would undo all that
compression gains on a wet map. They hold means. The greatest value would keep thin rivers in sight, but `gdalwarp` reads
overviews unasked, and would then make water.

## Sizes that depend on the data

A tile's size and an export's offset are fixed before the task runs.

| way | why not |
| --- | --- |
| compress into a roomy tile, and export its beginning | the river would still fill, hash and save 1 GB of tiles |
| let the client lay out the file | the runtime would have to know TIFF, and nodes on one machine could no longer write in place |
| **measure each chunk, read all lengths, and fill tiles of those sizes** | chosen |

The read is 4 bytes for each chunk and map. Each process keeps up to 32 MiB of what it has measured, so most chunks are
compressed once: packing Missoula's 13 chunks took 1 ms, against 237 ms to measure them. A chunk with one value throughout
is compressed once in each process. The price is one read for each snapshot.

## Each change's gain

`fetch` from a stand-in cluster of 4 machines on one loaded host, old and new in turn, three times each. *Wet* is ten
minutes of rain on 4,096 x 4,096 cells, and *river* the first hour of the river. Each has four maps.

| | wet, before | after | river, before | after |
| --- | --- | --- | --- | --- |
| results, MB: compression alone | 271 | 137 | 1,077 | 8 |
| bytes written for each byte of results: streaming alone | 2.0 | 1.0 | 2.0 | 1.0 |
| `fetch`, seconds | 0.63 to 0.73 | 0.14 to 0.16 | 2.98 to 3.74 | 0.08 to 0.22 |
| its CPU seconds | 0.84 to 0.88 | 0.33 to 0.36 | 4.5 to 6.0 | 0.10 to 0.11 |
| `verify`, seconds | 0.05 | 0.04 to 0.05 | 0.11 to 0.37 | 0.06 to 0.25 |

Over the whole four hours, the river's four maps take 11.4 MB.

Two changes need separate machines to show, and their gains are not measured. Writers tell the disk to begin after every
8 MiB, so that the last sync has little left. And a waiting client fetches parts as soon as each is stored once, while
the second copies are made; it publishes only when the run is complete, and starts again if a part is made again.

## What is left

On Missoula, 95 ms pass between the last step and the last task on a loaded host: 50 for the chunks and 45 for the
picture, which one task draws. Starting, publishing and stopping take another 70 to 100 ms, and `verify` 40 ms.

On the river, the maps take about 3 s of CPU, of which two thirds make the generated terrain again, for its nodata cells
and its shading. Compression is under 2%.
