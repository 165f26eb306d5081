# A forecast's date was ignored

**How we knew.** We ran 93 floods on VRTs, polygons and gridded rain as GDAL and xarray write them, and compared each with a flood on plain
GeoTIFFs. Forecasts with `time` and `step` were refused. Reading why showed a worse case: with `init_time` and `lead_time`, a run got 10 mm of
rain in place of 50. No release had this reader.

**The cause.** The reader took one variable for the frames' times. With no usable `valid_time` it took the lead times, and counted them from the
run's start. An archive's `valid_time` has two dimensions, so that was not usable either.

**The rule.** A frame's time is the time of issue plus the lead time. A date that stays the same while the lead time changes is a time of issue,
whatever its name. We could have refused such files, but their meaning is certain. The test is
`a_forecast_is_dated_by_its_time_of_issue_and_its_lead_times`.

## Overlapping parts of a shapefile's feature made a hole

The same comparisons found this. GeoJSON and GeoPackages say which polygon each ring belongs to. A shapefile has one list of rings, and only their
direction tells a hole from an outline. We counted a cell as inside if an odd number of rings went around it, so an overlap was outside.

| option | verdict |
| --- | --- |
| clockwise rings are outlines, as the specification says | It fills the holes of files whose rings all run the wrong way |
| a cell is inside unless equally many rings run each way around it | Built first, since it needs no search. It failed: GDAL 3.6 writes a part counter-clockwise if its first side lies inside another part |
| a ring is a hole of the smallest outline around it, unless both run clockwise | chosen |

"Around it" means that the outline's box has the ring's box, and that a point inside the ring is inside the outline. A test of every corner would fill a hole that
rounding has pushed a hair across its outline. Boxes and sides have indexes, so a hole costs no pass over its outline.

We had believed that GDAL fills every such overlap. But it reads a feature with one clockwise ring as one polygon, so it too makes a hole of the file that showed the bug.
No reader can mend a part that was written counter-clockwise and lies wholly inside another's box: that is a hole to GDAL and to us.
The other formats were right already, and `parts_of_one_feature_may_overlap` holds all three to what `gdal_rasterize` makes of the GeoJSON.

## Where the readers still differ from GDAL

- A VRT of whole numbers over tiles of floats keeps the tiles' fractions. GDAL rounds them.
- A VRT that is coarser than its tiles takes the pixel under each centre. GDAL takes an overview, if the tile has one.
- A VRT whose grid is off its tiles' by part of a pixel differs from `gdal_translate`'s copy along the tiles' edges. That command stretches a tile over every
  pixel that it touches at all, and we take the height under the pixel's centre. All three VRTs that differed give the same flood, bit for bit, as `gdalwarp`'s mosaic of their tiles on that grid.

| VRT of 10 m tiles | where `gdal_translate` differs |
| --- | --- |
| one tile lies half a pixel off | the last column, whose centres are on that tile's outer edge: it has heights, and we have nodata |
| `-tap -tr 7 7` | the first and last columns, whose centres are beyond the survey: the same |
| `-te` off by 0.3 of a pixel | the column on the seam: it takes the later tile, which covers 30% of each pixel |

We kept our rule. Copying GDAL's would put ground where none was surveyed, and make a seam depend on the order of the files. Refusing would turn away what `gdalbuildvrt -te` ordinarily makes.
