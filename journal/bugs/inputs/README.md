# Bugs: a flood's inputs

- [A VRT's labels lost to its tiles'](a-vrts-labels-lost.md)
- [A converted line could differ between processors](lines-differed-between-processors.md)
- [A doubled line measured nothing, and a line lay 336 m off](lines-doubled-or-misplaced.md)
- [A factor in words was dropped from a heading](a-factor-in-words-was-dropped.md)
- [A few dated frames could begin hours into the run](a-few-frames-began-late.md)
- [A forecast's date was ignored](a-forecasts-date-was-ignored.md)
- [A heading that had a unit was read in its key's unit](headings-fell-back-to-the-keys-unit.md)
- [A hole beside the first or last frame passed](a-hole-beside-an-outer-frame.md)
- [A line lay a cell from where PROJ puts it](a-seas-shift-placed-lines.md)
- [A model's timer was taken for a slice's start](timer-taken-for-a-slices-start.md)
- [A pasted key settled a doubt that nobody had seen](a-pasted-key-settled-the-origin.md)
- [A plain array was turned over beside a file whose rows start in the south](an-array-beside-a-south-up-file.md)
- [A plain array was upside down on a terrain that starts in the south](a-plain-array-was-upside-down.md)
- [A polygon's long side was converted only at its ends](long-sides-of-polygons.md)
- [A raster's factor, feet, projection or spheroid was passed over](raster-labels-passed-over.md)
- [A raster's feet or scale were dropped if only its metadata had them](raster-labels-in-metadata.md)
- [A rate of gridded rain was read as a total](a-rate-was-read-as-a-total.md)
- [A rating of stages was read as levels](a-rating-of-stages.md)
- [A run within a record's last period was refused](a-run-within-the-last-period.md)
- [A shapefile's classes were garbled, and a large one aborted the command](shapefiles-code-pages-and-sizes.md)
- [A spin-up passed for the run](a-spin-up-passed-for-the-run.md)
- [A stage above the ground was taken for a level](stage-above-the-ground.md)
- [A stated zone lost with no word](zones-that-contradict.md)
- [A steep river's own depths were taken for a lake](a-hot-start-was-taken-for-a-lake.md)
- [A terrain too large for the machine hung or aborted](a-terrain-too-large-for-the-machine.md)
- [A unit among words was refused, and two refusals gave a wrong reason](units-among-words.md)
- [A zone, an origin and half of a first total were dropped](zones-origins-and-first-totals.md)
- [An origin of times was dropped, and a clean comment refused](origins-beyond-three-words.md)
- [Another column stood in for the flow or the time](another-column-stands-in.md)
- [ArcGIS's control points were passed over, or misapplied by our advice](arcgis-control-points.md)
- [Dated records left out hours of a run](records-left-out-hours-of-a-run.md)
- [Dates beside a `gmtoffset` column were read as UTC](a-column-of-offsets-was-passed-over.md)
- [Flags, stations in turn, stages and datums were passed over](flags-stations-and-stages.md)
- [Frames of rain fell at the wrong times](frames-at-the-wrong-times.md)
- [Gridded rain landed up to 18 km from where PROJ puts it](rain-on-old-datums.md)
- [Gridded running totals lost rain, and markers fell as rain](gridded-running-totals-lost-rain.md)
- [Holes in a record passed](holes-in-records.md)
- [Levels in hours since the start did not have to cover the run](levels-since-the-start-held.md)
- [Markers of missing values passed in other units](markers-in-other-units.md)
- [New checks on series misfired](new-checks-on-series-misfired.md)
- [New checks refused clean files](clean-files-were-refused.md)
- [Numbers were a thousand times off](thousands-by-separators.md)
- [One inflow without dates took the dates from all](one-undated-inflow-undated-all.md)
- [Packed rain above a stale range was dry](packed-rain-above-a-stale-range.md)
- [Rain from after the run gave a dry flood](rain-from-after-the-run-was-dry.md)
- [Rain missed a terrain whose datum has no direct shift](datums-with-no-direct-shift.md)
- [Rows, rain and a stated unit were dropped from series](series-rows-and-units-dropped.md)
- [Running totals that start again each day had no way in](daily-running-totals.md)
- [Stores and groups were not read as their writers leave them](stores-as-their-writers-leave-them.md)
- [Stricter readers refused files that 0.6.0 read rightly](regressions-in-the-readers.md)
- [The US National Atlas was projected on an ellipsoid](national-atlas-on-an-ellipsoid.md)
- [The first file spoke for all](the-first-file-spoke-for-all.md)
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
