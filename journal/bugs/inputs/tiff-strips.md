# Whole TIFFs were called damaged, or read as zeros

Found by a model testing the input files of floods. LZW whose end code is a bit too narrow, and a padded last strip, were refused. A lone
plain strip with a byte count of 0 was all zeros. GDAL reads all three.

## Cause

`tiff-reader` decodes past a block's last cell and insists on the end code. A count of 0 meant a block that was never written.

## Fix

`raster/blocks.rs` reads the compressed blocks of one band, with the same decoders, and stops when a block is full. A lone plain strip's
length comes from the image's size.

## Tests

In crates/flood-io/tests/io, gaps_and_systems.rs: `strips_are_read_as_gdal_reads_them`.

## Cost, and what was not chosen

About 100 lines repeat the library's cache and windows, as it has no option for this. The speed was not measured.
