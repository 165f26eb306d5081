# A forecast's date was ignored

**How we knew.** We ran 93 floods on VRTs, polygons and gridded rain as GDAL and xarray write them, and compared each with a flood on plain
GeoTIFFs. Forecasts with `time` and `step` were refused. Reading why showed a worse case: with `init_time` and `lead_time`, a run got 10 mm of
rain in place of 50. No release had this reader.

**The cause.** The reader took one variable for the frames' times. With no usable `valid_time` it took the lead times, and counted them from the
run's start. An archive's `valid_time` has two dimensions, so that was not usable either.

**The rule.** A frame's time is the time of issue plus the lead time. A date that stays the same while the lead time changes is a time of issue,
whatever its name. We could have refused such files, but their meaning is certain. The test is
`a_forecast_is_dated_by_its_time_of_issue_and_its_lead_times`.

## Where the readers still differ from GDAL

- Overlapping parts of one feature of a shapefile make a hole, which is a known issue. Going by the rings' direction would mend that, but would
  fill the holes of files whose rings run the wrong way. A fix must find out which rings lie inside which.
- A VRT of whole numbers over tiles of floats keeps the tiles' fractions. GDAL rounds them.
- A VRT that is coarser than its tiles takes the pixel under each centre. GDAL takes an overview, if the tile has one.
- Three VRTs whose grids were off their tiles' by part of a pixel gave other floods than GDAL's copies. In 18 small VRTs of that kind, the rows that we looked at
  differed only where a tile covers part of a pixel. We take the height under the centre, as `gdalwarp -r near` does. `gdal_translate` extends the later tile.
