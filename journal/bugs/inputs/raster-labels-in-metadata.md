# A raster's feet or scale were dropped if only its metadata had them

**Found by** a model testing the inputs of floods. A terrain with `ELEVATION_UNITS=feet`, `VerticalUnits=feet`, `long_name=elevation (ft)` or `scale_factor=0.01` was read as plain metres. 0.4.0 has it.

**Cause.** The reader knew nine exact names of items, and passed over the rest.

**Fix.** An item names the unit if it is `unit` or `units` after a word for the values, however the two are joined. `long_name` is a second description. A `scale_factor` or `add_offset` with no
scale or offset of the band's is refused until the scenario gives a unit. I don't apply it, as a copy whose values are unpacked may still have the item.

A later tester found `z#units`, `uom`, `UNITS_Z`, `DEM_UNITS` and `VERTICAL_UNIT_OF_MEASURE` passed over, and an `add_offset` dropped if the band had a scale. Those names are now read, and the scale and the offset are each checked.

**Tests**, in crates/flood-io/tests/io/labels.rs: `heights_follow_the_unit_scale_and_direction_that_the_file_states` and `a_scale_that_only_the_metadata_has_is_in_doubt`.

**What stays.** An item with any other name is still passed over, and a scenario that gives a unit is not asked.
