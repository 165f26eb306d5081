"""Crests, walls and inflows at a slant to the grid, against known answers."""

import ledgerline as ll
import numpy as np
import pytest
from floods import centres, known_issue, on_array


def straight(length_m, degrees, half_m, pixel_m=1):
    """How far each pixel is along a channel that enters by the west edge, and aside. Then its line there."""
    angle = np.radians(degrees)
    first_m = half_m / np.cos(angle)
    cols, rows = (int(m / 8 + 1) * 8 for m in (length_m * np.cos(angle), length_m * np.sin(angle) + 2 * first_m + 8))
    x, y = centres(int(rows / pixel_m), int(cols / pixel_m), pixel_m)
    place = (x + 1j * (y - first_m - 4.13)) * np.exp(-1j * angle)
    return place.real, abs(place.imag), [[0.5, 4.13], [0.5, 2 * first_m + 4.13 + np.tan(angle)]]


def river(ground, line, m3_s, slope, duration_s, pixels=1, **keys):
    inflow = {"line": line, "m3_s": [[0, 0], [duration_s / 4, m3_s], [duration_s, m3_s]]}
    outlet = {"edge": "east", "kind": "free", "slope": slope}
    return on_array(ground, 1, duration_s, pixels, manning=0.015, inflow=[inflow], boundary=[outlet], **keys).maps


CRESTS = {"wall": lambda m: 2.0 * (m < 1), "dike": lambda m: np.clip(2 - (m - 1.5) / 3, 0, 2)}


@pytest.mark.parametrize(
    ("crest", "degrees", "pixels"),
    [("wall", 20, 1), ("wall", 45, 1), ("dike", 27, 4), ("dike", 45, 4), ("dike", 45, 8)],
)
def test_a_crest_passes_critical_flow_for_its_true_length(crest, degrees, pixels):
    half_m = 16 if pixels == 1 else 40
    along, aside, line = straight(8 * half_m, degrees, half_m)
    beyond = along - 5 * half_m - 0.2
    ground = np.where(aside > half_m, 30, 10 + CRESTS[crest](abs(beyond)) - 0.02 * np.maximum(beyond - 15, 0))
    first = ll.flood.Raster(2.7 * (beyond < -8) * (aside < half_m), 1)
    depths = river(ground, line, 2 * half_m, 0.02, 40 * half_m, pixels, initial_depth=first)["depth"]
    depth_m = depths[(aside < half_m / 2) & (abs(beyond + 1.5 * half_m) < half_m)].mean()
    head_m = depth_m + 1 / (2 * 9.81 * depth_m**2) - 2
    assert 1 / (1.705 * head_m**1.5) < 1.05 and head_m < 1.05 * 1.705 ** (-2 / 3)


@pytest.mark.parametrize("degrees", [8, 20, 37])
def test_uniform_flow_is_mapped_as_fast_beside_a_wall(degrees):
    (along, aside, line), m_s = straight(160, degrees, 5), 1.5 ** (2 / 3) * 0.001**0.5 / 0.015
    maps = river(50 - 0.001 * along + 4 * (aside > 5), line, 15 * m_s, 0.001, 600, maxima_from_s=580)
    speeds = maps["max_speed"][(aside < 5) & (abs(along - 80) < 40)] / m_s
    assert speeds.min() > 0.75 and speeds.max() < 1.15


def entering(degrees):
    """The mean depths of a chute that should be 1 m deep, after 20 m and after 50 m."""
    along, aside, line = straight(100, degrees, 5)
    depths = river(50 - 0.01 * along + 10 * (aside > 5), line, 10 * 0.01**0.5 / 0.015, 0.01, 80)["depth"]
    return [depths[(aside < 5) & (abs(along - m) < 3)].mean() for m in (20, 50)]


@pytest.mark.parametrize("degrees", [0, 3, 20, 35, 45, 60])
def test_an_inflow_enters_a_chute_at_its_speed_at_any_angle(degrees):
    assert entering(degrees) == pytest.approx([1, 1], abs=0.05)


@pytest.mark.parametrize("degrees", [20, 45, 60])
def test_an_inflow_drives_no_jet_into_a_pool_that_has_drowned_its_chute(degrees):
    along, aside, line = straight(60, degrees, 5)
    ground, level = 50 - 0.01 * along + 10 * (aside > 5), {"edge": "east", "level_m": 53}
    keys = {"inflow": [{"line": line, "m3_s": 10}], "level": [level], "initial_level_m": 53, "maxima_from_s": 250}
    maps = on_array(ground, 1, 300, manning=0.015, **keys).maps
    assert np.nanmax(maps["max_speed"][along < 30]) < 3 * 10 / 30


@pytest.mark.parametrize("turns", range(4))
def test_an_inflow_line_across_a_fast_rivers_valley_leaves_its_plain_dry(turns):
    x, y = centres(64, 64, 4)
    turn, aside = 1j**turns, abs(y - 128) - 20
    ground = np.rot90(50 - 0.01 * x + np.where(aside > 0, 3 + 0.002 * aside, 0), turns)
    line = [[128 + it.real, 128 + it.imag] for it in turn * np.array([-126 - 118j, -126 + 118j])]
    inflow = {"line": line, "m3_s": [[0, 0], [200, 40 * 2 ** (5 / 3) * 0.01**0.5 / 0.04]]}
    outlet = {"edge": ["east", "north", "west", "south"][turns], "kind": "free", "slope": 0.01}
    depths = on_array(ground.copy(), 4, 300, manning=0.04, inflow=[inflow], boundary=[outlet]).maps["max_depth"]
    depths = np.rot90(depths, -turns)
    assert depths[aside > 0].max() == 0 and depths[aside < 0].max() == pytest.approx(2, rel=0.05)


def bore(degrees):
    """The greatest depth of Stoker's bore from 5 m into 1 m, over its true 2.54 m."""
    along, aside, _ = straight(300, degrees, 5)
    first = ll.flood.Raster((aside <= 5) * np.where(along < 150, 5.0, 1), 1)
    depths = on_array(10.0 + 20 * (aside > 5), 1, 18, manning=0.001, initial_depth=first).maps["max_depth"]
    return depths[(along > 190) & (along < 240)].max() / 2.54


@pytest.mark.parametrize("degrees", [5, 10, 20, 35, 45])
def test_a_bore_is_damped_at_the_stairs_of_a_slanting_wall(degrees):
    assert 1 < bore(degrees) < 1.08


@known_issue
def test_known_issue_a_bore_is_too_high_along_a_slanting_wall():
    assert max(bore(degrees) for degrees in (3, 10, 20, 35)) < 1.05
