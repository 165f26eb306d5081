# Bugs: a flood's inputs

- [`None` in a member did nothing](none-in-a-member-did-nothing.md)
- [`save` placed arrays on another terrain](save-placed-arrays-on-another-terrain.md)
- [A converted line could differ between processors](lines-differed-between-processors.md)
- [A deck's polygon was two bridges](a-decks-polygon-was-two-bridges.md)
- [A doubled line measured nothing, and a line lay 336 m off](lines-doubled-or-misplaced.md)
- [A factor in words was dropped from a heading](a-factor-in-words-was-dropped.md)
- [A feature with no geometry vanished](a-feature-with-no-geometry-vanished.md)
- [A few dated frames could begin hours into the run](a-few-frames-began-late.md)
- [A flood mark was compared with the dry start](a-flood-mark-was-compared-with-time-0.md)
- [A forecast's date was ignored](a-forecasts-date-was-ignored.md)
- [A forked client hung on S3](a-forked-client-hung-on-s3.md)
- [A GeoJSON that a server had cut short passed](a-download-that-was-cut-short.md)
- [A GeoPackage was read without its journal](a-geopackages-journal-was-ignored.md)
- [A heading that had a unit was read in its key's unit](headings-fell-back-to-the-keys-unit.md)
- [A hole beside the first or last frame passed](a-hole-beside-an-outer-frame.md)
- [A house behind a wall got the river's level](a-house-behind-a-wall-got-the-rivers-level.md)
- [A house that was not solved was reported dry](an-unsolved-house-was-dry.md)
- [A layer's `unit` was accepted and ignored](a-layers-unit-was-ignored.md)
- [A layer's stated feet were read as metres](a-layers-stated-feet-were-metres.md)
- [A line lay a cell from where PROJ puts it](a-seas-shift-placed-lines.md)
- [A marker in an attribute was a height](a-marker-in-an-attribute-was-a-height.md)
- [A missing day of wind passed](a-missing-day-of-wind.md)
- [A model's timer was taken for a slice's start](timer-taken-for-a-slices-start.md)
- [A narrow polygon was dry, and a road past the terrain wet](a-receptors-shape-was-not-its-own.md)
- [A pasted key settled a doubt that nobody had seen](a-pasted-key-settled-the-origin.md)
- [A plain array was turned over beside a file whose rows start in the south](an-array-beside-a-south-up-file.md)
- [A plain array was upside down on a terrain that starts in the south](a-plain-array-was-upside-down.md)
- [A polygon's long side was converted only at its ends](long-sides-of-polygons.md)
- [A raster's factor, feet, projection or spheroid was passed over](raster-labels-passed-over.md)
- [A raster's feet or scale were dropped if only its metadata had them](raster-labels-in-metadata.md)
- [A rate of gridded rain was read as a total](a-rate-was-read-as-a-total.md)
- [A rate under `Hour ending` fell an hour late](a-rate-under-hour-ending.md)
- [A rating of stages was read as levels](a-rating-of-stages.md)
- [A rating skipped the checks of a series](a-rating-skipped-the-checks-of-a-series.md)
- [A run within a record's last period was refused](a-run-within-the-last-period.md)
- [A service never saw new objects in S3](a-service-never-saw-new-objects.md)
- [A shapefile that ended in zeros lost features](a-shapefile-that-ended-in-zeros.md)
- [A shapefile's classes were garbled, and a large one aborted the command](shapefiles-code-pages-and-sizes.md)
- [A shapefile's dates were empty, and its long numbers rounded](a-shapefiles-dates-and-long-numbers.md)
- [A shifted `time` lost to a stale `valid_time`](a-shifted-time-lost-to-valid-time.md)
- [A spin-up passed for the run](a-spin-up-passed-for-the-run.md)
- [A stage above the ground was taken for a level](stage-above-the-ground.md)
- [A stated zone lost with no word](zones-that-contradict.md)
- [A steep river's own depths were taken for a lake](a-hot-start-was-taken-for-a-lake.md)
- [A system in a file's own attributes was ignored](a-files-own-system-was-ignored.md)
- [A terrain too large for the machine hung or aborted](a-terrain-too-large-for-the-machine.md)
- [A unit among words was refused, and two refusals gave a wrong reason](units-among-words.md)
- [A VRT's labels lost to its tiles'](a-vrts-labels-lost.md)
- [A zone, an origin and half of a first total were dropped](zones-origins-and-first-totals.md)
- [An origin of times was dropped, and a clean comment refused](origins-beyond-three-words.md)
- [Another column stood in for the flow or the time](another-column-stands-in.md)
- [ArcGIS's control points were passed over, or misapplied by our advice](arcgis-control-points.md)
- [Bytes of 255 fell as gridded rain](bytes-of-255-fell-as-rain.md)
- [Dated records left out hours of a run](records-left-out-hours-of-a-run.md)
- [Dates beside a `gmtoffset` column were read as UTC](a-column-of-offsets-was-passed-over.md)
- [Ebb flows of -77, -88 and -99 were dropped as markers](ebb-flows-were-markers.md)
- [Flags, stations in turn, stages and datums were passed over](flags-stations-and-stages.md)
- [Four smaller things passed in silence](smaller-things-that-passed-in-silence.md)
- [Frames of rain fell at the wrong times](frames-at-the-wrong-times.md)
- [GeoJSON results lost the terrain's system](geojson-results-had-no-system.md)
- [Global wind and pressure were wrong beside Greenwich](global-air-beside-greenwich.md)
- [Gridded rain landed up to 18 km from where PROJ puts it](rain-on-old-datums.md)
- [Gridded running totals lost rain, and markers fell as rain](gridded-running-totals-lost-rain.md)
- [Holes in a record passed](holes-in-records.md)
- [Labelled arrays were flipped or misplaced](labelled-arrays-were-misplaced.md)
- [Levels in hours since the start did not have to cover the run](levels-since-the-start-held.md)
- [Many edits took quadratic time, and each member laid them again](many-edits-were-slow.md)
- [Markers of missing values passed in other units](markers-in-other-units.md)
- [NetCDF 3 with a long header was called damaged](netcdf-3-with-a-long-header.md)
- [New checks on series misfired](new-checks-on-series-misfired.md)
- [New checks refused clean files](clean-files-were-refused.md)
- [Numbers were a thousand times off](thousands-by-separators.md)
- [One failure of S3 spoilt a process, and renewed keys were ignored](one-s3-failure-spoilt-a-process.md)
- [One file without bounds shifted all rain](one-file-without-bounds-shifted-all-rain.md)
- [One inflow without dates took the dates from all](one-undated-inflow-undated-all.md)
- [Ordinary layers and series were refused](ordinary-layers-were-refused.md)
- [Packed rain above a stale range was dry](packed-rain-above-a-stale-range.md)
- [Rain from after the run gave a dry flood](rain-from-after-the-run-was-dry.md)
- [Rain missed a terrain whose datum has no direct shift](datums-with-no-direct-shift.md)
- [Rows, rain and a stated unit were dropped from series](series-rows-and-units-dropped.md)
- [Running totals that start again each day had no way in](daily-running-totals.md)
- [Stale bounds of x moved the rain](stale-bounds-of-x-moved-the-rain.md)
- [Stated units in a dict were dropped](stated-units-in-a-dict-were-dropped.md)
- [Stores and groups were not read as their writers leave them](stores-as-their-writers-leave-them.md)
- [Stricter readers refused files that 0.6.0 read rightly](regressions-in-the-readers.md)
- [Swapped parts of the wind passed](swapped-parts-of-the-wind.md)
- [The first file spoke for all](the-first-file-spoke-for-all.md)
- [The new checks of inputs broke five plain cases](the-new-checks-broke-five-plain-cases.md)
- [The US National Atlas was projected on an ellipsoid](national-atlas-on-an-ellipsoid.md)
- [Three usual forms of wind had no way in](ordinary-wind-was-refused.md)
- [Tiles behind links were left out, or were the wrong ones](tiles-behind-links.md)
- [Times were read in whichever way met the run](times-read-to-fit-the-run.md)
- [True was no class in a GeoPackage](true-was-no-class-in-a-geopackage.md)
- [Two kinds of array were misread in `ll.flood.run`](a-floods-arrays-were-misread.md)
- [Two kinds of totals said too little of the run, and were solved](totals-of-rain-that-missed-the-run.md)
- [Undeclared gaps became ground or water, even by our own advice](undeclared-gaps-in-rasters.md)
- [Undeclared zeros beside low land were ground](zeros-beside-low-land.md)
- [Undeclared zeros in a later tile were a pit](zeros-in-a-later-tile-were-a-pit.md)
- [Undeclared zeros passed unseen, and a coast of cliffs was refused](zeros-that-were-not-looked-at.md)
- [Whole TIFFs were called damaged, or read as zeros](tiff-strips.md)
- [Zeros round a clip, or in a missing tile, were a sea](zeros-round-a-clip-were-a-sea.md)
- [Zeros that were flagged as missing passed again](flags-among-codes.md)
