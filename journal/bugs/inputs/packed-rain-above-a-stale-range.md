# Packed rain above a stale range was dry

**Found by** a model testing the input formats. With `missing_mm_h = 0`, an hour of 12.3 mm/h was lost.

**Cause.** Any whole stored number above a `valid_range` was taken for a flag.

**Fix.** Only a usual flag is: a marker such as 9999, or one of the last six numbers of 8, 15 or 16 bits. xarray shows any other as rain and netCDF4 masks it, so it is refused.

**Cost.** A file with an unusual flag over the terrain must declare it as `missing_value`.

**Test.** `test_packed_or_whole_rain_above_a_stale_valid_range_is_not_dry`.
