# Labelled arrays were flipped or misplaced

Found by a model testing the Python client.

Arrays of xarray were solved upside down, transposed or 200 m off: 0 or 30% of the water was where it should be. `with_depth` also overwrote a dask array's masked cells, so a lake held 17,600 m³ for 161,600.

**Cause.** Three places took in arrays. One looked at the direction of float coordinates, and the others at nothing.

**Fix.** `_labels.py` takes in all of them. See [labelled arrays](../../labelled-arrays.md).

**Cost.** Arrays whose coordinates are in doubt are refused.

**Test.** `test_coordinates_are_followed_in_a_key_a_raster_and_a_state` and its neighbours.
