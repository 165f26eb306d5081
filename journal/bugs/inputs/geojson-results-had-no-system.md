# GeoJSON results lost the terrain's system

**Found by** a model testing the clients and connectors. With ESRI's `.prj`, they opened as longitude and latitude.

**Cause.** `crs` was written only for a known EPSG code.

**Fix.** Otherwise it has the well-known text that the terrain had. GDAL reads that, and so does our own reader.

**Cost.** It is still open for a GeoTIFF that spells its system out in keys. What is kept of that is PROJ's parameters without the datum, which would put the lines up to hundreds of metres off with no sign. A fix must write well-known text from the keys.

**Test.** `test_geojson_results_have_a_system_that_has_no_code`, and `test_known_issue_geojson_results_have_a_system_that_a_geotiff_spells_out`.
