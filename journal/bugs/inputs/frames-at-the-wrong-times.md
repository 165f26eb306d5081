# Frames of rain fell at the wrong times

**Found by** two models, testing the input formats and the clients. Each case ended with exit code 0.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Times that xarray had put in UTC lost to their old bounds: 0 mm for 20 | The two were never compared | A time over a minute outside its bounds is refused, unless `totals` overrules those | `test_times_must_lie_within_their_bounds` |
| `T0600Z` was hour 600 | Only a zone could lack colons | One reader for clocks and zones, which refuses an hour over 24 | `test_a_clock_needs_no_colons` |
| Beside a `valid_time`, a forecast fell a period late | Only the chosen variable's bounds counted | Those of its lead times do too | `test_the_bounds_of_lead_times_count_beside_valid_times` |
| A rate of 15 minutes rained through a meant gap of 10 hours: 144 mm for 24 | Any rate held until the next frame | One with bounds holds over three missing frames at most | `test_a_bounded_rate_stops_before_a_gap_that_is_meant` |

All four tests fail on 0.6.0. A shift by exactly one period moves a time from one of its bounds to the other, and can't be seen.
