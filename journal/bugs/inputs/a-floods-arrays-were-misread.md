# Two kinds of array were misread in `ll.flood.run`

Found by a model testing the clients. Both gave a wrong flood with no note.

| how it showed | cause | fix |
| --- | --- | --- |
| `maps["depth"]`, given back as `initial_depth`, lost 70% of its water on a `Raster` whose system has heights in feet | A plain array took the terrain's whole system, with that unit | It takes none, as beside a terrain in a file. So its unit is asked for |
| A list of masked rows was solved with the values under the mask | `np.asanyarray` drops the rows' masks | They are kept |

**Tests:** `test_a_plain_array_does_not_take_the_unit_of_the_terrains_heights` and `test_a_list_of_masked_rows_keeps_its_mask`.
