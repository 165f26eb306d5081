# A shapefile's dates were empty, and its long numbers rounded

**Found by** a model testing options, catalogues and coasts. A levee with a date of failure never breached. Two houses with names of 18 digits got one name.

**Cause.** Types other than text, numbers and flags became empty text, and numbers passed through a float.

**Fix.** Every type has its text, so a date as `time_s` is refused as it is in a GeoPackage. A whole number keeps the digits of its row. A GeoPackage's binary value is no longer empty either.

**Cost.** None.

**Test.** `test_a_shapefiles_dates_are_not_empty_and_its_long_numbers_are_whole`.
