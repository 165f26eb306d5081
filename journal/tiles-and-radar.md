# Terrain in tiles, and rain in NetCDF and Zarr

A catchment study took 148 GDAL commands, most of them to merge lidar tiles and to cut a radar file into one GeoTIFF for each frame. The aim was to read
both as they are delivered, with ten thousand tiles and a week of frames, and with each node reading only what lies under its blocks.

## How a node learns where the tiles are

A VRT says so. A folder doesn't: the place of each tile is in its header, and no node can build the grid without all of them.

| option | headers that a node reads | against |
| --- | --- | --- |
| each node reads all | 10,000 | on 600 machines that fetch on demand, that is 6 million fetches |
| the launcher writes an index, and ships it | none | a made file in every run's identity, provenance and `verify`, and nothing for a program that uses the library |
| the nodes share the headers, in tasks, and read the places through the flow | 10,000 / nodes | one round trip, and 480 kB in the log of reads |

We chose the third (scenario/inputs/headers.rs). It needed no change outside the readers, and a restarted node gets the places from the log. The names of the files
are in the tasks' arguments, so nodes that list a folder differently can't mix their work. Radar with a file for each frame learns its times in the same way.

Counted with `strace`, on 10,000 tiles of 64 by 64 pixels and 8 nodes: each node's solver opened 2,440 to 2,710 tiles, which is its 1,250 headers and the tiles
under its blocks. One opened 3,760. The depths had the bytes of the merged file's. `run` itself opened every tile many times over, to vouch for its inputs, and that was most of the run's time.
Submitted to three agents, the same tiles gave the same bytes.

Each tile is unpacked and judged for markers by itself, with its own labels, and only then joined. Judging the whole by the first tile's labels would have let
an undeclared -9999 in a later tile cover good heights, and would have named the wrong file. Tiles with unlike units are refused, and not converted one by one, since
a tile with no label among tiles in feet would pass for metres.

## Libraries

| format | choice | why |
| --- | --- | --- |
| NetCDF 3 and 4 | `netcdf-reader` and `hdf5-reader` | pure Rust, and they take our source of bytes. The C library opens files by itself, and is a system package |
| Zarr | our own reader of its JSON, with libraries for each codec | `zarrs` with its usual codecs brought about 50 more crates and needs a C++ compiler for Snappy. With the NetCDF reader it took 272 s of CPU to build. It also starts a pool of threads in each node |
| Blosc | its own C source, by `blosc-src` | `blosc-rs` needs CMake and libclang. The Rust port is at version 0.0.8 |
| GRIB, and bzip2 in either format | refused, with a command that converts the file | they would need more decoders, and GRIB its own tables of grids and parameters |

`hdf5-reader` walks a variable's whole index of chunks for each read of a window. With 129,000 chunks that was most of a run's time, and it grows with blocks times frames
times chunks. So where a variable has over 512 chunks, we read the chunks under a block for many frames at once, and keep those. A run of 100 frames then took 0.7 s of CPU in place of 4.6.

A week of five-minute frames of 400 by 400 pixels ran on two nodes as one NetCDF file with either size of chunk, as a Zarr store and as 2,016 files, with the same
volume of rain to the last digit. Two hours of that store shipped as 14 inputs, the scenario and the terrain among them.

## Which pixel is under a cell

Projecting a point takes about a microsecond, which on coarse cells is more than solving it for one frame. Keeping each cell's pixel would take four more bytes a cell.
So only a lattice is projected, at most 2 km apart, and the cells are interpolated. The curvature over 2 km is under 0.1 m. Our first lattice was 320 m, so cells of 200 m were
all projected, and that showed in the profile. A grid that has only each pixel's longitude and latitude is inverted by Newton's method at the same points.

We compared each of 3,600 cells with PROJ's answer in 67 layouts: 14 projections, a global grid across Greenwich, curvilinear grids, every order of dimensions, and each
codec that xarray writes. One cell of one layout differed. A terrain that counts its longitudes from Paris was two degrees off, and is now refused.

## What is stricter than a table, and what is not

A table's last row has no end, so its rule of cover has some slack. Frames have periods, so they must cover the run exactly, unless the frame at that end is dry.
Holes follow the table's rule. The guess that a lone 32767 is a marker does not apply: a packed reanalysis has that number at its peak.
