# Bytes of 255 fell as gridded rain

**Found by** a model testing the clients and connectors. Frames that were never written, or that `nodata = 255` marks, gave 132.5 mm for 10.

**Cause.** Bytes had no default fill, and `nodata` was not read.

**Fix.** `nodata` is a marker. An undeclared 255 is refused, unless the variable states its markers or its range. Making it missing was tried first and was wrong: a packed file has its peak at 255, and `missing_mm_h = 0` would have made that dry.

**Cost.** A file whose 255 is true needs a `valid_max`.

**Test.** `test_a_byte_of_255_is_refused_unless_the_file_says_what_it_is`.
