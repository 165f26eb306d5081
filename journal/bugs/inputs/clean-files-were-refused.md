# New checks refused clean files

Found by a model that tested the fixes to the readers. 0.4.0 read all but the cells with units. Each test is in crates/flood-io/tests/io, and failed before its fix.

| refused | cause | fix | test |
| --- | --- | --- | --- |
| a good column beside another sensor's flag or gap | Any column could disown a value | Readings never do. A flag belongs to the column that its heading or place points to, and else to all | `a_flag_counts_only_against_its_own_column` |
| a pump's `off` | A flag that only zeros have marked them as fillers | Not if the word explains a 0 | the same |
| 2 m of water on a bed at 2 m | Only the reading as levels was examined | They are depths if banks hold their smooth surface | `depths_near_their_beds_height_are_depths_if_banks_hold_their_smooth_surface` |
| a band named `dem_10` | Any round number was a factor | It is one only beside a unit or a sign of multiplying | `a_factor_in_a_description_is_not_dropped` |
| two designed storms with a pause | Any long step was a hole | In elapsed times, a step at rest is a pause unless the file lists other rests row by row | `a_designed_series_may_pause_between_two_storms` |
| a column of `1.25 m`, `3.5 m` beside the flows (found by saving samples in 300 ways) | They were labels of several series, and the advice kept one row | Under a measure's name they are readings | `units_in_cells_are_not_labels_of_series` |
| a column named `y` | It was a year | It is one only beside `m`, `d` or `day` | `a_column_named_y_is_a_year_only_beside_a_month_or_a_day` |

Letting every gap between zeros pass had been dropped, as a logger can miss a shower. But a logger also writes rows of zeros, and that tells it from a design.
