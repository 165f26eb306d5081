# Stated units in a dict were dropped

Found by a model testing the Python client.

Rain in `kg m-2 s-1` gave 0.07 m³ for 240. A DataFrame's `flow_cfs` gave 3,000 m³ for 85. Markers, packing, an index and the order of columns were ignored too.

**Cause.** Only the bare numbers were taken.

**Fix.** An array's unit goes to the reader of rasters, and a table goes to the reader of CSV files. See [labelled arrays](../../labelled-arrays.md).

**Cost.** A table or a unit that would be refused in a file is now refused in a dict.

**Test.** `test_units_packing_and_markers_are_followed` and `test_a_table_is_read_as_its_file_is`.
