# Maps, gauges and sources for solvers in Python

## The problem

A solver in Python could export only `.npy`, which has no coordinates, units or time. It could reach a grid only by a sweep
that updated every block, so one gauge cost a task for each block.

## The format

The owners must write it, with no node holding a whole map. An export is a list of a tile's rows and their offsets in
a file, fixed when the script asks for it, so the format must hold plain little-endian items at known places.

| option | for | against |
| --- | --- | --- |
| NetCDF classic | one file, which both xarray and GDAL know | big-endian, so each export needs a task and a tile to swap bytes |
| NetCDF-4 | the same, and little-endian | we would have to write HDF5's structures by hand, or link its library |
| GeoTIFF | best in a GIS | no named fields or time axis, and xarray needs rioxarray |
| `.npy` with a VRT beside it | least code | xarray doesn't open it by itself |
| Zarr 2 | a block is a chunk, and the metadata is JSON | a file for each block, field and time |

Only Zarr was built; the others were weighed on paper. Version 2 was chosen because GDAL 3.6, which Debian 12 has, predates
the final version 3. Chunks were uncompressed, since their bytes went straight from the tile to the file. [They are packed now](python-arrays-and-errors.md#compressed-datasets). Speed was not measured.

Zarr's chunks all have one shape, so a block at the edge is padded. The gaps between its rows are holes, which the
checksums already count as zeros. The owner writes one more byte at the end to give the file its length.

The coordinate system is written twice: GDAL reads the attribute `_CRS`, and the CF conventions name a variable with
`crs_wkt`. The metadata is written when the `with` block ends, because only then is the number of times known.
The test opens the maps of a run that lost a node in xarray with zarr 3.1, in rasterio 1.4 and in GDAL 3.6's commands.

## One block

Neighbours read a block's rims, and not its tile, so a plain task on the tile would leave them a sweep behind. A whole
`halo` sweep after each source would mend that, at twice the tasks. A visit instead reads the set of rims that the last
sweep wrote, and writes its own rims of that same set again. That is one task, and the sweeps' turns are not disturbed.

A task that only reads still needs its block's halo filled, and filling writes the tile. So a reading sweep can't come after
the `export` of a changed grid. Filling halos at every export would lift that rule, but would change the lists of existing
scripts, whose results `verify` must still accept.
