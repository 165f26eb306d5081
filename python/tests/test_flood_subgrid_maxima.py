"""Maps of maxima on the pixels of sub-grid cells, as a run goes on."""

import shutil
from functools import cache
from pathlib import Path

import numpy as np
import pytest
from conftest import ROOT
from floods import attempt, cells, centres, known_issue, on_array, solve

east, north = centres(64, 160, 1)
FLOODS = [(seed, pixels) for seed in range(4) for pixels in (4, 8)]


@cache
def maxima(seed, pixels, duration_s, maps=("max_depth", "max_speed", "max_hazard")):
    """A flash flood down a random winding channel is over by 300 s. A slow tide then drowns its valley."""
    draw = np.random.default_rng(seed)
    aside = abs(north - draw.uniform(24, 40) - draw.uniform(0, 8) * np.sin(east / 25))
    channel = draw.uniform(0.6, 1.2) * (aside < draw.uniform(1.5, 4))
    ground = 11.6 - 0.01 * east + 0.03 * aside - channel + 0.03 * draw.random(east.shape)
    m3_s = draw.uniform(3, 12)
    keys = {
        "manning": 0.02,
        "maps": list(maps),
        "inflow": [{"line": [[10, 8], [10, 56]], "m3_s": [[0, 0], [40, m3_s], [200, m3_s], [240, 0]]}],
        "level": [{"edge": "east", "level_m": [[0, 9], [300, 9], [1200, 13]]}],
    }
    return {name: np.nan_to_num(it) for name, it in on_array(ground, 1, duration_s, pixels, **keys).maps.items()}


@pytest.mark.parametrize(("seed", "pixels"), FLOODS)
def test_a_flash_floods_hazard_stays_on_the_map_under_later_still_water(seed, pixels):
    early, late = (maxima(seed, pixels, it)["max_hazard"] for it in (300, 1200))
    assert late[early > 0.5].min() > 0 and (late / np.maximum(early, 1e-9))[early > 0.5].min() > 0.8


@pytest.mark.parametrize("pixels", [4, 8])
def test_speeds_and_hazards_of_such_a_flood_are_those_of_its_pixels_on_average(pixels):
    for name in "max_speed", "max_hazard":
        assert maxima(0, pixels, 1200)[name].mean() == pytest.approx(maxima(0, 1, 1200)[name].mean(), rel=0.2)


def test_each_map_is_the_same_without_the_other():
    for name in "max_speed", "max_hazard":
        assert (maxima(0, 8, 1200, (name,))[name] == maxima(0, 8, 1200)[name]).all()


def test_a_state_of_0_7_0_with_speeds_and_no_hazards_keeps_its_speeds():
    shutil.copytree(ROOT / "crates/flood/tests/fixtures/kept-speeds", ".", dirs_exist_ok=True)
    keys = Path("first.toml").read_text().removeprefix("duration_s = 400\n")
    second = solve("second", 410, 'continue_from = "first"\n' + keys)
    early, late = (np.nan_to_num(cells(it / "max_speed.tif")) for it in (Path("first"), second))
    assert late[early > 0.3] == pytest.approx(early[early > 0.3], rel=0.01)
    keys = keys.replace('["max_speed"]', '["max_speed", "max_hazard"]')
    assert attempt("third", 420, 'continue_from = "second"\n' + keys).returncode == 2
    solve("afresh", 420, 'continue_from = "second"\nmaxima_from_s = 410\n' + keys)


@known_issue
def test_known_issue_no_pixel_of_a_subgrid_maximum_is_lower_in_a_longer_run():
    falls = [
        (early - maxima(seed, pixels, 1200 if end_s == 300 else 300)[name]).max()
        for seed, pixels in FLOODS[:2]
        for end_s in (60, 300)
        for name, early in maxima(seed, pixels, end_s).items()
    ]
    assert max(falls) < 0.01
