# A VRT's labels lost to its tiles'

**Found by** a model testing the input formats. After `-a_nodata` or `-srcnodata` a tile's wrong nodata value stayed, so a sea was not solved. After `-a_offset 0` its offset stayed.

**Cause.** The VRT's labels were added to the tile's. GDAL leaves out a label that has its default, and reads no label of a tile.

**Fix.** Nodata, scale and offset are the VRT's. A tile's own marker counts only through a mask, or if it is one like -9999, which is never a value.
Two cases are refused. One is a VRT that fills gaps with a value, as by `-hidenodata`. The other has no scale or offset over tiles that have one: GDAL reads the stored numbers there, which may be meant or an oversight.

**Tests.** `test_a_vrts_labels_overrule_its_tiles` and `test_a_vrt_that_hides_its_tiles_labels_is_refused`. Both fail on 0.6.0.

Looking for other labels that were passed over showed the type of number. GDAL rounds and clamps a tile of floats under `-ot Byte`, and now so does this reader: `test_a_vrt_of_whole_numbers_rounds_its_tiles`.
