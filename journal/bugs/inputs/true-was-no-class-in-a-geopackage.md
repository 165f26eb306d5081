# True was no class in a GeoPackage

**Found by** a model testing the input formats. A table that lists `true` matched GeoJSON and shapefiles, but not the same layer as a GeoPackage.

**Cause.** SQLite stores true and false as 1 and 0.

**Fix.** A class of 1 or 0 that the table doesn't list takes the value of `true` or `false`. Renaming the classes as they are read would have broken tables that list 1 and 0.

**Test.** `test_true_is_a_class_in_a_geopackage_too`, which fails on 0.6.0.
