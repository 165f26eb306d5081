# A plain array was turned over beside a file whose rows start in the south

Found by a model testing earlier fixes. In `ll.flood.run`, depths that were worked out from the terrain's own array made a lake at 11 m stand at 14.8 m. So did an array of xarray's whose y rises.

**Cause.** The doubt was raised only for a terrain that was given as a `Raster`, and an array's own coordinates were dropped.

**Fix.** The reader is asked which way the terrain runs, however it is given. A folder or a pattern was missed at first, as a model testing the fix found. An array whose coordinates start elsewhere than in the north-west is refused.

**Tests:** `test_flood_rows.py`.
