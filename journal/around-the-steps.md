# A flood's time outside its steps

## The problem

With steps a third as dear, the *county* has about 50 core seconds in all, and Missoula about 1.2 s on 8 cores. Traces and
profiles of runs that were cut to two minutes of rain showed where the rest went. The machine had 32 cores and a load of 40 to 80, so
the figures are CPU time from samples, one run each, unless a range is given. Waits were two to four times too long.

## Where it went, and the limits

Core seconds. The county has 16.8 million cells, all wet, and the river 67 million, nearly all dry.

| part | county, before | after | river, before | after | limit on the county |
| --- | --- | --- | --- | --- | --- |
| deflate | 3.22 | 1.64 | 0.04 | 0.04 | about 0.4: counting and coding 24 bytes a cell, at 2.5 cycles each |
| generating the terrain | 1.77 | 0.51 | 1.90 | 0.62 | about 0.1: two passes of 50 operations a cell, in vectors of two |
| gathering a chunk's values, and its overview | 0.86 | 0.21 | 0.42 | 0.03 | about 0.1: reading 24 bytes a cell from memory |
| the picture | 0.11 | 0.05 | 0.20 | 0.06 | |

Whole commands, cut to 20 s of rain or 60 s of river, old and new in turn, three times each, on 8 cores:

| | user CPU, before | after | wall, before | after | `verify`, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| Missoula | 0.28 to 0.34 | 0.21 to 0.23 | 0.46 to 0.54 | 0.39 to 0.46 | 0.10 to 0.17 | 0.04 to 0.08 |
| mirrored | 2.60 to 2.75 | 1.88 to 2.05 | 1.28 to 1.43 | 0.78 to 1.22 | 0.19 to 0.22 | 0.09 to 0.11 |
| county | 5.04 to 5.30 | 2.39 to 3.19 | 2.24 to 2.52 | 0.95 to 1.83 | 0.13 to 0.17 | 0.07 to 0.10 |
| river | 4.07 to 4.32 | 1.15 to 1.40 | 1.51 to 1.69 | 0.82 to 1.58 | 0.11 to 0.12 | 0.07 to 0.29 |

## Each change's gain

The changes were built in three lots, and told apart by the functions in which the samples fell.

| change | gain |
| --- | --- |
| The cache of measured chunks is a quarter of the node's memory, not 32 MiB, so each chunk is compressed once | county: 1.4 core s of deflate, and 0.8 of terrain and values that were made again. Mirrored: 0.7 of deflate |
| Speeds, hazards and arrival times skip the predictor | all six maps of a storm on 1,024² cells: 13.22 MB to 12.23, or 7.5%. Missoula's chunks: 10% |
| The generator works by rows: what depends on the column is found once, a lattice square is kept from cell to cell, and rows far from the valley skip it | 28 ns a cell to 9. The heights have the same bits |
| A chunk that no block touches is known to be uniform without being filled | river: 0.42 core s to 0.09 |
| Such a chunk has one layer of overview for all maps, and lives with the chunk above it | a dry grid of 629 million cells: 685 MiB sent to 38, and 5.1 to 5.6 s to 1.9 to 2.9 |
| A map's conversion is a name, not a pointer to a function, so its loop is in vectors | county: 0.42 core s to 0.21 |
| The picture is shrunk down the columns, and painted by rows from a palette | Missoula: 26 ms to 11, all on the critical path. Passes over rows alone, without the palette, gained nothing there |
| A window of heights is checked by its least and greatest, and cell by cell only if those are doubtful | mirrored: 0.23 core s to 0.08 |
| A raster's datum is looked up only when it is compared | about 10 ms in each of four processes that run one after another |
| `verify` doesn't sync its scratch results, and parses `tiles.jsonl` from memory | ten syncs, of 0.3 to 5 ms each. The parsing showed no gain that could be told from noise |
| A glance takes its depths down the columns; the lattice is routed by rows | not told from noise |

The predictor's choice has a price. A river's speeds are smooth, and without the predictor they take a third more bytes than its depths
do with it. A river's maps are small, and a storm's are what a client waits for.

That was wrong for the largest storm, whose maps grew from 8.0 to 9.3 GB, or 4 s of fetching. A storm of 2,000 mm/h grew from 2.0 to 2.4 GB too. Where most cells
have a speed the predictor wins, and where 39% do it loses only 6%. So speeds and hazards have it again, and only arrival times go without.

## Other codecs

Bytes a cell and ns a cell for the six maps of a storm on 1,024² generated cells. The first two are from one program, and the others
from another under more load, where libdeflate took 168 ns.

| | bytes | ns |
| --- | --- | --- |
| **libdeflate, level 1** | 10.74 | 138 |
| our own deflate, whose search takes longer strides the longer it fails (commit 9ab0a88) | 11.11 | 70 |
| Zstandard, level 1 | 10.69 | 69 |
| the bound for a Huffman code for each byte of the float, in the three maps that use the predictor | 10.2 | |

Our own encoder would save the county 1 core second, or 2%. But its maps are 3.4% larger, which costs the 8 GB of the largest
flood 0.8 s of fetching to save 0.5 s on its nodes, and it is 230 lines to keep. Longer strides gave 11.4 bytes in 62 ns.

Zstandard is as small and 2.4 times as fast. It was not taken, since 2% of a run is not worth maps that a GIS with an older TIFF library can't open.

A code for each byte of the float needs a new deflate block four times a row, and their headers would cost about what they gain. The
integer predictor was never the best of the three choices. So the maps stay at 11 to 12 bytes a wet cell, most of which is the noise in the low bytes of three maps.

## Wrong guesses

- **That the kernel's page zeroing was ours to fix.** It is 10 to 27% of a short run's samples. Touching fresh memory costs 0.5 to 3 ms a
  MiB on this virtual machine, with small pages or huge, since its host takes free pages back. Only fewer bytes help.
- **That a last save was wasted.** The coordinator already skips a save that would commit as the run ends.
- **That the glance mattered.** All 25 were 0.06% of the county's task time.

## What is left

- Deflate is two thirds of what remains, and 3% of the county.
- After the last task, the county hashes its final tiles, writes its maps, reads them back for their checksums, stops its nodes and deletes
  its saves. That took 1 s under this load, in five parts of which none was half. Deleting a node's files side by side
  might gain 50 ms, and was left out, as listing them would follow a link that removing their folder does not.
- `verify` takes 0.4 µs a task for the walk, 0.3 s for the 40,000 tiles of the dry grid, and reads the files on all cores meanwhile.
  It was not timed on a wet flood of 629 million cells.
- `run` keeps its 2 nodes on 8 cores and 4 on 32. On Missoula, 1, 2, 4 and 8 nodes took 18 to 21, 20 to 25, 24 to 30 and 27 to 38
  core seconds, and one node has no backup. On 32 cores the load hid any difference between 2, 4 and 8.
