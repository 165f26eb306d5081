# Gridded rain landed up to 18 km from where PROJ puts it

**Found by** a model testing the input formats. A terrain in EPSG:21781 got 0 mm under a storm of 30. Rain in degrees on Tokyo or ED50, or on the British grid by CF's attributes, was 111 to 459 m off.

| cause | fix |
| --- | --- |
| `proj-core` ranks a withdrawn shift like any other. Its first for CH1903, number 1508, moves a point by 18,095 m | [shift.rs](../../../crates/flood-rasters/src/raster/crs/shift.rs) ranks them itself, and takes none over 3 km |
| A mapping in degrees, or by attributes, kept no datum | It keeps the one that its text, code or `horizontal_datum_name` gives |
| `towgs84` was dropped from PROJ's text, both kinds of WKT, CF's attributes and GeoTIFF's keys | It comes first, as in PROJ |
| DB_REF, PD/83 and RD/83 have a shift only to ETRS89. The registry lacks EPSG:27200 and 31300 | ETRS89 serves too, and then the shift in PROJ's parameters |
| Southern Africa's zones lost their axes to the west and south, which put them in the northern hemisphere | They keep them |
| Krovak's axes to the south and west, and two systems that count from Paris or Ferro, were misread | Refused |
| Esri's text for GOES doesn't say how the satellite sweeps | Refused |
| A mapping won over the file's own longitudes and latitudes, 20 km away | Refused beyond a pixel and 1 km |
| pyproj leaves out the origin of a projection with one parallel, so those were refused | It follows from the parallel |

**Numbers.** One point in each of 5,268 projected EPSG systems was compared with pyproj on PROJ 9.5.1: by code, in WKT 2 without the code, and in Esri's text. The sweep found the fourth to sixth rows.
By code, 5,119 are now within 25 m, 48 are refused, and none is over 1 km off, where 33 were after the first three rows were fixed. The texts give much the same.
Of the 101 others, 97 are points where PROJ applies no shift at all. We take the datum's shift for a neighbouring area there, which was left so. Esri's text for EPSG:9311 is 8 km off; it has an ellipsoid where the method uses a sphere.

**Still open.** EPSG:2000, 3374, 5169 and 5170 are 300 to 570 m off. PROJ shifts the last three in two steps. It is among the known issues.

**Wrong guess.** The tester proposed the test that lines have, of a shift good to half a cell. That would refuse much of the world for an error that no pixel of rain can show.
A spelled shift is not used to tell two rasters' systems apart, since programs spell one datum in ways that are metres apart.

**Tests.** In python/tests/test_flood_gridded_rain.py, from `test_a_terrain_on_an_old_datum_gets_the_rain_above_it` to `test_a_mapping_must_agree_with_the_files_own_latitudes`. All fail on 0.6.0.
