# Rain missed a terrain whose datum has no direct shift

**Found by** a model testing the input formats. Rain landed 300 to 600 m off on Tokyo 1892, Faroe 1954 and Anguilla 1957.

**Cause.** Only shifts straight to WGS 84 or ETRS89 were looked for, and the library lacks EPSG's method of plain offsets.

**Fix.** crs/shift.rs goes by way of ED50 if it must, and lists the three current offsets itself.

SWEEP

**Test.** `test_a_terrain_on_an_old_datum_gets_the_rain_above_it`.
