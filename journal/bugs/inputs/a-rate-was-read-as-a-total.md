# A rate of gridded rain was read as a total

**Found by** a model testing the input formats. With time bounds, `mm (5 min)-1`, `mm yr-1` and `kg s-1 m-2` gave 1, 105,192 and 3.3 mm for 12.

**Cause.** The unit went through the reader of rasters' labels, which lets other words follow a length, as in `m NAP`. A rate that it didn't know was therefore a length.

**Fix.** [units.rs](../../../crates/flood-rasters/src/raster/gridded/units.rs) reads the whole text, as a scenario's unit or as a product of powers, or refuses it. `mm 3h-1` is refused, as UDUNITS and its writer differ by nine times, and so are months.
UDUNITS itself was not linked: it is a C library with a database of its own, and reads `mm/5min` as a length times a time.

**Numbers.** Of 110 spellings drawn from 240, 105 were read or refused as by cf-units. The other five, such as `kg m-2 h`, are no rain to UDUNITS, and are rates here, as in a table's heading.

**Tests.** `test_a_rate_is_not_taken_for_a_total`, which fails on 0.6.0, and `a_unit_is_read_whole_or_not_at_all`.
