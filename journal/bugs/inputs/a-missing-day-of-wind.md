# A missing day of wind passed

**Found by** a model testing options, catalogues and coasts. Without the storm's daily file, the surge was 0.005 m for 0.45.

**Cause.** The wind had a rule of its own, which allowed a step of 12 times the shortest.

**Fix.** It uses the rule of series and rain, with `max_gap_s`. That rule needs five regular steps, so a step is also refused if it leaves out over three frames at the pace of those beside it. Comparing with the shortest step of all was rejected: a forecast goes from hourly to six-hourly.

**Cost.** A hole that is meant needs `max_gap_s`.

**Test.** `test_a_missing_day_of_wind_is_refused_until_it_is_meant` and `test_a_forecast_whose_steps_grow_has_no_hole`.
