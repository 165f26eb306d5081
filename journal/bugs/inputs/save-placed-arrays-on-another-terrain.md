# `save` placed arrays on another terrain

Found by a model testing the Python client.

`save(scenario, "town/basin.toml")` placed plain arrays by the working folder's `dem.tif`, while the file used `town/dem.tif`: 0 m³ of rain for 100.

**Cause.** The terrain was opened from the working folder.

**Fix.** A document has one folder, from which the solver's own reader opens the terrain. That reader also says whether a tile is south up, which Python had worked out with a `glob` of its own.

**Cost.** None.

**Test.** `test_a_saved_dicts_arrays_lie_on_the_terrain_that_its_file_names`.
