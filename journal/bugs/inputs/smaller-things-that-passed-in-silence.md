# Four smaller things passed in silence

**Found by** models testing the options and the clients, and by a new test that changes each number of 23 scenarios in turn, and puts keys where they mean nothing.

| how it showed | cause | fix |
| --- | --- | --- |
| `vertical_unit = "ft"` changed nothing | A generated terrain never read it | It is refused there |
| A dead logger's last zeros counted as observed levels | A 0 was a marker only between two readings, since a designed level may end there | For `observed`, one reading over 15 m higher beside it is enough |
| One file of two columns passed as the wind's speed and its bearing | A file with no headings fits any key | That is refused |
| `DEM.ASC` beside `dem.prj`, or a link to a grid, lost its system, so feet passed as metres | Only the ending's case was tried, and only beside the link | The whole name in either case is tried, and the link's target |

Among the keys that it tries, the test found no other that is ignored, except `time_zone` for a series with no dates. That stays, as it can't change what the series means.

**Cost.** A raster that needs a `.prj` and has none is asked for up to six more names.

**Tests.** `test_flood_keys.py`, `test_the_last_zeros_of_a_dead_logger_are_no_levels`, `test_one_column_is_not_both_the_winds_speed_and_its_bearing` and `test_a_grid_finds_its_prj_through_a_link_and_in_the_other_case`.
