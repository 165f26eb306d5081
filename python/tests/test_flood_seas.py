"""Deep water: what a still level may give it, and its smallest waves."""

import ledgerline as ll
import numpy as np
import pytest
from floods import centres, known_issue, on_array


def speeds(maps, time_s):
    return np.hypot(maps[f"velocity_x_{time_s:06}s"], maps[f"velocity_y_{time_s:06}s"])


def test_a_current_round_a_slanting_pier_dies_away_at_a_still_level():
    x, y = centres(28, 96, 1)
    from_quay = x - 4 - 1.5 * y
    is_pier = (abs(from_quay - 14) < 4) & (y < 8)
    ground = np.where((from_quay > 0) & (x < 92) & (y < 24) & ~is_pier, -6.0, 4.0)
    ground[(abs(y - 11) < 1.6) & (x > 2) & (from_quay <= 0)] = -1
    keys = {"level": [{"edge": "south", "level_m": 0}], "snapshots_s": [600, 1800], "snapshots": ["velocity"]}
    creek = {"x": 4, "y": 11, "m3_s": [[0, 0], [50, 6], [600, 6], [650, 0]]}
    maps = on_array(ground, 1, 1800, manning=0.03, initial_level_m=0, inflow=[creek], **keys).maps
    driven, late = (speeds(maps, time_s)[ground < -5].max() for time_s in (600, 1800))
    assert late < 0.5 * driven


def parted(depth_m, height_m, cell_m=450):
    """How far a hump's two waves are from d'Alembert's, as a share of their height."""
    x, run_m = centres(4, 2000, cell_m)[0], 600 * cell_m

    def hump(x):
        return height_m * np.exp(-(((x / cell_m - 1000) / 220) ** 2))

    first, duration_s = ll.flood.Raster(depth_m + hump(x), cell_m), run_m / (9.81 * depth_m) ** 0.5
    depths = on_array(np.full(x.shape, -1.0 * depth_m), cell_m, duration_s, initial_depth=first).maps["depth"]
    return abs(depths - depth_m - (hump(x - run_m) + hump(x + run_m)) / 2).max() / (height_m / 2)


@pytest.mark.parametrize(("depth_m", "height_m"), [(4000, 0.3), (4000, 0.5), (300, 0.03)])
def test_a_low_hump_on_deep_water_parts_into_two_waves(depth_m, height_m):
    assert parted(depth_m, height_m) < 0.05


@known_issue
def test_known_issue_a_very_low_hump_on_deep_water_stands_still():
    assert parted(4000, 0.05) < 0.5
