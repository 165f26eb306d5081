# Rain missed a terrain whose datum has no direct shift

**Found by** a model testing the input formats. Rain landed 300 to 600 m off on Tokyo 1892, Faroe 1954 and Anguilla 1957.

**Cause.** Only shifts straight to WGS 84 or ETRS89 were looked for, and the library lacks EPSG's method of plain offsets.

**Fix.** crs/shift.rs goes by way of ED50 if it must, and lists four offsets itself.

**A sweep.** One projected system of each of EPSG's 434 geographic ones was compared with PROJ, at the middle of its area. 382 agreed to about 50 m, 29 were refused, and PROJ could not do 12. For 10 PROJ shifts nothing, as that place is outside every shift's area, while we use one of the datum's shifts. The last, Kertau (RSO), was a real miss, and is the fourth offset.

**Test.** `test_a_terrain_on_an_old_datum_gets_the_rain_above_it`.
