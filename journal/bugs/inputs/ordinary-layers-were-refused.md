# Ordinary layers and series were refused

**Found by** a model testing options, catalogues and coasts. Six kinds of ordinary input had no way in.

**Cause.**

| input | cause | now |
| --- | --- | --- |
| a county's layer with a culvert outside the `domain`, or a line past the raster's corner | "on the terrain" meant that two boxes meet | a feature counts if its points or lines touch a cell of the domain. The others are counted |
| a culvert with a third point | it had to have two | it has its ends and its whole length. A bend adds no loss |
| an attribute that names a CSV which needs a key | the attribute overruled the line that the refusal printed | the table's keys for a series hold for each file |
| pairs with dates in `wind` or in a layer's table | converting a TOML value turns dates into text | keys are read from the value's text |
| observations that end when a continued run begins | they were judged like forcing | they are judged from time 0 |
| `2400` with a `time_format` | the library has no hour 24 | it is the next midnight |

**Fix.** As in the table.

**Cost.** A layer's default series, with keys such as `unit`, now lends those to the files that its features name.

**Test.** `test_features_that_touch_no_solved_cell_are_left_out_and_counted`, `test_a_bent_culvert_has_its_ends_and_its_length`, `test_the_keys_that_a_refusal_prints_hold_for_each_features_series`, `test_dated_pairs_are_read_in_a_layers_table_and_in_the_wind`, `test_a_forecast_takes_observations_that_end_when_it_begins` and `test_a_day_may_end_at_2400_in_any_layout`.
