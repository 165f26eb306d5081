# The peaks ignored `maxima_from_s` at the run's end

Found by a model testing the sewers. `sewer_peaks.csv` had an earlier storm, with 176 m³ spilt for none.

**Cause.** Peaks were forgotten only when a period started at that time.

**Fix.** They start afresh when the maps do: as that time is reached, or as a continued run starts from it. They begin with the levels and flows of that moment.

**Cost.** None.

**Tests.** `peaks_start_afresh_when_the_maps_do`.
