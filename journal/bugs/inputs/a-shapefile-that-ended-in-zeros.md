# A shapefile that ended in zeros lost features

**Found by** a model testing guards and bad input. Of 400 flooded houses, 200, 244 or 161 counted, as the `.shp`, `.shx` or `.dbf` was damaged.

**Cause.** The library reads a record of zeros as one with no geometry, and a row of zeros as empty values.

**Fix.** An offset or a length of 0 is refused, and so is a row of zeros. Zeros within the last record show in a y of 0 outside the header's box, or in the missing mark at the end of the `.dbf`. Lengths are not compared with the index, since a wrong one there does no harm.

**Cost.** None. The format has no checksum, so zeros within the last row of a `.dbf` that has no end mark, or in the last heights, can still pass.

**Test.** `test_a_shapefile_that_ends_in_zeros_is_refused`.
