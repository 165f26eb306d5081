# Gridded running totals lost rain, and markers fell as rain

**Found by** two models, testing the input formats and the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Totals of 0, 2, missing and 32 gave 2 mm | The missing frame was subtracted from the next | Each pixel's last known total in the run is, with what `missing_mm_h` gave meanwhile | `test_rain_is_not_lost_with_a_running_total` |
| A forecast with no lead 0 gave 5 mm of 35 | The first total was only a base | Refused as in a table, if it is above 0 after the run begins | `test_the_first_running_total_is_not_dropped` |
| Totals that dip by 0.012 mm were refused | Each frame is packed by itself | A dip under 0.05 mm is dry | `test_a_running_total_may_dip_by_rounding_and_pass_through_nines` |
| An undeclared 9999 fell as up to 10 m | A marker needed 600 mm/h, and running totals had none | One of 999 mm or mm/day or more needs 10 mm/h. A running total must also have doubled | `test_a_marker_does_not_fall_as_rain` |

All four tests fail on 0.6.0.

**Not chosen.** The first total can't be spread back to the run's start, as a model's totals may have begun days earlier. A marker is not judged by the pixels around it, since those differ from one node's window to another's.
