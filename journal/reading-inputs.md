# Reading terrain and series

## The problem

Up to 1,000 nodes open one scenario, and each needs a few windows of rasters that come in many forms. A misread is a
wrong flood with no error.

Later work replaced the rules for series and sidecars below: see [series-in-doubt.md](series-in-doubt.md) and
[coordinate-systems.md](coordinate-systems.md).

## Headers at the start, cells when they are used

Opening a scenario with a GeoTIFF of 8,192 x 8,192 cells takes about 0.5 ms. But a gauge on nodata, or a Manning raster
of land-use codes, shows only in the cells. Those checks are steps of reading a window, so they can't be skipped, and the
launcher reads the gauges' cells and any small raster once so that the usual faults are refused before a node starts.

## GeoTIFF

`geotiff-reader` decodes. Seventy files, most made by GDAL from one real terrain, were read, written out as maps, and
compared with rasterio on values, mask, transform and coordinate system. 56 agree and 14 are refused with a message. The
first pass found:

- An external `.msk` was ignored, so masked cells became land at height 0. Such sidecars are now refused.
- A custom projection could be read but not written: see [result-maps.md](result-maps.md).
- Big-endian float32 with predictor 3 gave nonsense. This looked like the reader's bug, but GDAL reads the same nonsense
  from the file that it wrote. The check for impossible heights refuses it.

The library reads a whole strip for any part of it, and some writers put the whole image in one. Uncompressed strips
are therefore read row by row, just the window's bytes. All windows of 256 x 512 of an 8,192 x 8,192 file, on one core of a
loaded machine, three runs each, alternately:

| way | time |
| --- | --- |
| through the library (`plain` forced to false in `geotiff.rs`) | 2.10 to 2.24 s |
| **row by row** | 0.48 to 0.69 s |

## ASCII grids

Rows may be wrapped, so a line is not a row, and seeking needs an index. One pass notes where every 128th value starts,
which is half a bit a cell, and also checks the count. Each node makes its own pass. Sharing one index would need a file
beside the user's input or a task that all others wait for, and was not built: a grid that large should be a GeoTIFF.

One step on 8,192 x 8,192 cells and 24 nodes, single runs on a loaded machine:

| terrain | user CPU, all nodes | largest node |
| --- | --- | --- |
| uncompressed strips | 3.8 s | 184 MiB |
| one uncompressed strip | 4.0 s | 184 MiB |
| Deflate tiles | 7.1 s | 209 MiB |
| generated | 10.9 s | 184 MiB |
| Deflate strips | 15.0 s | 329 MiB |
| ASCII, 505 MB | 32.6 s | 187 MiB |

## Series

The dangerous CSV is one that parses: hours taken for seconds, cubic feet for cubic metres, `1.250` for 1.25. So a heading
must be understood or the file is refused, and a file's numbers are read both with a decimal point and with a decimal
comma. If both readings succeed and differ, the file is refused, unless it has no comma in a number and no semicolons.

Skipping `#` comments at first also skipped a row that began with `#N/A`, silently; a test caught it. Columns `day, hour,
flow` would have taken the day for the time, so a file must now have exactly one column of time, or one named `time_s`.
