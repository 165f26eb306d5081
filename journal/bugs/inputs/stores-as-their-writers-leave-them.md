# Stores and groups were not read as their writers leave them

**Found by** a model testing the input formats.

| how it showed | cause and fix | test |
| --- | --- | --- |
| GDAL's Zarr in UTM 33 was laid as the terrain's UTM 32 | GDAL puts the system in the variable's `_CRS`. A system on the variable itself now counts, and a `_CRS` that can't be read is refused | `test_gdals_zarr_keeps_its_system` |
| xarray's Zarr 2 had "no time at place 0", and dry frames were missing | With no fill value, the library leaves out chunks of 0. They were NaN, and are now 0 | `test_zarr_2_may_leave_out_chunks_of_zeros` |
| A missing hour was dry under `_FillValue = 0` | The library writes a fill of 0 unasked, so it counted as a value. It is missing now if there is an offset | `test_missing_rain_in_zarr_2_is_not_dry` |
| A DataTree's file was refused | Only one group was read. A group now inherits from those around it, but nothing along a coordinate of its own | `test_a_group_inherits_its_coordinates` |
| A `valid_range` of stored numbers, written in floats, masked light rain | Floats were taken for a range of values. A number within it either way is now valid | `test_a_valid_range_in_floats_may_be_of_the_stored_numbers` |

A `valid_range` that xarray had left stale masked rain, which `missing_mm_h` then made dry. A float above the range is now refused, unless it is a whole number or like a marker, as flags are:
`test_rain_above_a_stale_valid_range_is_not_dry`. Packed numbers above it are still missing, as CF says.

All six tests fail on 0.6.0. A bare `NaN` in the JSON used to become null, which would now have made missing chunks dry, so it stays NaN.
