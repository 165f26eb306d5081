# Bad input that a kernel found exited with 1

Found by a model testing exit codes: a continued flood whose terrain had changed under water exited with 1, not 2.

**Cause.** That check runs in a tile's first value. A kernel's error was turned into text at once, which lost that it was `bad_input`.

**Fix.** A kernel's failure keeps that, on nodes and in a sequential run. To tell the error's type, a kernel's error has to be `'static`.

**Test.** `a_terrain_that_changed_under_water_exits_with_2`, which was an expected failure before.

## Large rasters

A bad cell in a `manning` raster of over 4 million cells still exited with 1. Only a kernel reads such a raster, and its `?` made a plain error of the
reader's. That error now converts to `bad_input` wherever it is passed on. `test_a_bad_cell_of_a_raster_too_large_to_check_beforehand_exits_with_2` failed before.
