"""An array that says nothing of its place is not turned upside down."""

import contextlib

import numpy as np
import pytest
import rasterio
import xarray
from floods import assert_same_results, centres
from ledgerline.flood import Raster, run

east, north = centres(60, 60, 1)
ROUGH = np.random.default_rng(1).random(east.shape) / 20


@pytest.mark.parametrize("terrain", ["t.tif", "*.tif", "."])
def test_a_plain_array_beside_a_file_whose_rows_start_in_the_south_is_refused(terrain):
    keys = {"terrain": terrain, "edges": "closed", "duration_s": 1, "initial_depth": ROUGH}
    for step in -2, 2:
        transform = rasterio.Affine(2, 0, 500_000, 0, step, 5_000_000)
        with rasterio.open("t.tif", "w", "GTiff", 60, 60, 1, "EPSG:32632", transform, "float64") as file:
            file.write(20 + ROUGH, 1)
        with pytest.raises(ValueError, match="could be in the order") if step > 0 else contextlib.nullcontext():
            run(keys)


def test_an_array_whose_own_coordinates_start_in_the_south_is_turned_over():
    keys = {"terrain": Raster(20 + ROUGH, 1), "edges": "closed", "duration_s": 1}
    depths = xarray.DataArray(ROUGH, {"y": north[:, 0], "x": east[0]}, ("y", "x"))
    right = run({**keys, "initial_depth": ROUGH})
    for usable in depths.sortby("y"), depths.sortby("y", ascending=False), xarray.DataArray(ROUGH):
        assert_same_results(run({**keys, "initial_depth": usable}), right)
