# One rule of cover, every cell checked first, and fewer guesses in the readers

Outside testers found three wrong answers and three wrong refusals in the readers. Each was a rule that held in one place and not in its twin, or a guess.

## The last frame of radar rained on

Six dated rasters of 180 mm in all gave 1,440 mm in a run of two days. The same rows in a CSV file were refused. Tables ran three tests (holes, cover, and
rain that stops while it rains), and pairs in the scenario ran only the first. Dated inflows and levels in pairs had the same gap.

`Record::check`, in table/gaps.rs, is now the only way to those tests, for tables and pairs alike. Pairs differ in one stated way: numbers in elapsed
times are a design and no record, and a 0 says that nothing comes until the next pair. Regular rasters in elapsed times are frames, so they must end with a 0 too.

We did not choose to end the last frame after one period unasked. That would make a stale forecast pass for a dry day.

## A faulty frame lost the members that had finished

Only the first 4 million cells of a scenario were read before the run. Frame 68 of 72 was beyond them.

| option | for | against |
| --- | --- | --- |
| tasks on the nodes read everything first | scales with the cluster | the run is queued, shipped and started before it is refused. Every resume walks those tasks, and a run on sleeping blocks would read land that it never needs |
| the launcher reads everything, on all its cores | a refusal has exit code 2, and nothing has been sent. The launcher reads every byte anyway, to hash it | one machine's cores |

The launcher does it, in pieces of a quarter of a million cells (raster/checks.rs). On a compressed terrain of 41 million cells that adds 1.2 to 1.5 s of CPU in three runs, over half of
it in Deflate, and spread over all cores. We had no idle machine on which to time the wait. Reading each frame on the terrain's grid would cost frames times cells, which is 8 million million
for a week of radar on the largest terrain. So a layer whose pixels are over 64 cells each is read on its own pixels. A faulty pixel counts only over terrain,
and radar has many over the sea. Which pixels have terrain under them takes one pass over the terrain, made when the first faulty pixel is seen, and
shared by all frames on that grid. Members that share a layer have it read once.

## A unit in `pr#units` was dropped

A list of known names decided which items of metadata held a unit, and any other was passed over. Now each item that names a unit is one of three kinds:

- It is the values' own: the band's, that of the netCDF variable that was copied, or one such as `ELEVATION_UNITS`. It counts.
- It is of an axis or of time. It is passed over.
- It is anything else, such as `precip_units` or `Unit=…` in a comment. If the band has no unit and this one is not the key's, the raster is refused.

The third kind never decides, since `snow_units=cm` would then scale a terrain. `pr#scale_factor` and `pr#long_name` had been dropped in the same way.

## Guesses that went

- **A sea of zeros.** [`is_cut_off`](bugs/inputs/zeros-beside-low-land.md) took zeros for nodata where land ended in a step. On cells of 30 m every dune is such a step, and the
  Copernicus DEM has such a sea. No shape tells a quay from a clip, so the test is deleted, and the README says that it can't be told.
- **A number in a band's name.** Any word like `e015` or `0.5m` was a factor. A number is now one only beside a unit or a sign of multiplying.
- **Rounding noise.** A rate of rain between -0.01 mm/h and 0 is 0. ERA5's packing leaves up to about 0.0005, and differences of 16-bit totals some more.
  The usual markers are -1 and below. Discharges, depths and soils have a smaller margin.
