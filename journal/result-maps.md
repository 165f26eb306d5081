# Writing maps from many owners

## The problem

A solve ends with four float rasters and a picture. No process may hold a whole grid, the bytes must not depend on the
solver's blocks or the node count, and an export is one tile at one offset, which the list must know beforehand.

## Options

Only the chosen one was built. The others were ruled out by counting.

| layout | why not |
| --- | --- |
| strips, each block writing its own rows | 8,192 x 8,192 in blocks 512 wide is 131,072 pieces of 2 KiB for each map |
| TIFF tiles the size of the solver's blocks | the file would change with the block size |
| compressed tiles | offsets depend on the data, so every node would have to read all the sizes first |
| **fixed 256 x 256 tiles, uncompressed** | chosen: 1,024 pieces of 256 KiB for each map, at offsets that follow from the grid |

The price is size: 4 bytes a cell even where it is dry. One task makes a chunk of all four maps, on the owner of most of
its cells. It reads the terrain's window again for the nodata mask and the shading, so the solver's tiles need not keep
either in any particular form.

The maps' nodata value is always -9999. Copying the terrain's would blank every dry cell of a terrain whose marker is 0.

## The picture

Owners shrink their chunks by a power of two, so no pixel spans two chunks, and one task draws. A pixel shows its
deepest cell, as a mean would hide a stream one cell wide.

A tile's size is fixed before its task runs, and a PNG's is not. Reading the PNG into the program would send 1.6 MB to
every node. Only its length is read, and a second task copies it into a tile of that length. The encoder is fdeflate's
fixed one, as zlib builds may choose their match search by the CPU.

## Figures

One step of rain on a generated basin, so the time is nearly all start, terrain, maps and stop. Single runs on a
32-core machine that others were loading (load average about 20 to 35), so they are rough.

| cells | nodes | tasks | whole command | written |
| --- | --- | --- | --- | --- |
| 8,192 x 8,192 | 24 | 0.73 s | 2.4 s | 1.07 GB |
| 16,000 x 16,000 | 600, saving off | 2.35 s | 14.8 s | 4.16 GB |

The maps and picture had the same checksum on 24 and 5 nodes. The demo's had the same on 8 nodes with the default
blocks and on 7 with blocks of 100.

## What went wrong

The first writer parsed the terrain's GeoKeys and serialised them again. With a projection that has no EPSG code, the
library refused GDAL's own citation, because it holds a `|`. That would have failed a run at its very end. The three tags
are now copied as stored, with only the raster type changed.
