"""Single cells that long steps get wrong, in the random floods of the benches."""

import importlib
import re

import numpy as np
import pytest
from conftest import COMMAND, ROOT
from floods import known_issue


@pytest.fixture
def bench(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "bench")
    return importlib.import_module


@known_issue
@pytest.mark.parametrize(("seed", "pixels"), [(147, 1), (8, 4)])
def test_known_issue_a_cell_under_a_sudden_front_is_too_fast(bench, tmp_path, seed, pixels):
    _, excess_m_s = bench("flood_shores").compare(COMMAND, tmp_path, seed, pixels)
    assert excess_m_s < 0.5


def test_no_ripples_grow_in_deep_pools_with_uneven_beds(bench, tmp_path):
    _, depth_mm, *_ = bench("flood_lakes").compare(COMMAND, tmp_path, 5059)
    assert depth_mm < 1


@pytest.mark.parametrize("seed", [18, 23])
def test_water_that_rough_pixels_hide_gives_a_puddle_no_speed(bench, tmp_path, seed):
    shores, dice = bench("flood_shores"), np.random.default_rng(seed)
    scenario = shores.terraces(shores.Shore(tmp_path, dice, float(dice.choice([1, 2, 5, 10, 20])), 4))
    on_pixels = re.sub("terrain = .*", 'terrain = "bed.tif"', scenario)
    cells_m_s, pixels_m_s = (
        np.nanmax(shores.cells(shores.solve(COMMAND, tmp_path, name, keys) / "max_speed.tif"))
        for name, keys in [("cells", scenario), ("pixels", on_pixels)]
    )
    assert 0.6 * pixels_m_s < cells_m_s < 1.4 * pixels_m_s
