# First values that did not fit their type were changed

**Found by** a model testing the Python client. `boundary=-9999` became 241 in a `uint8` grid, NaN became 0, "Thames" became "Tha", and the year 2300 became 1715.

**Cause.** A `boundary` was never checked, and for `init` NumPy's `same_kind` was trusted for all but integers.

**Fix.** Both go through `_values.store`, which compares what it stored with what it was given, field by field. Only a float may round. It works tile by tile, so no node reads
all of a mapped file for its least and greatest value. A boundary function is checked only beyond the grid, where its values are used.

Holding `boundary` to the kinds that `init` allows was rejected: `boundary=-9999.0` for an `int16` terrain is right, and so is the default 0 for booleans and records.

**Test:** `test_a_value_that_does_not_fit_its_type_is_refused`, which also runs a value that fits. **Cost:** one comparison where the types differ. Times of day in a tile of dates are refused too.
