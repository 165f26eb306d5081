"""Smooth channels that bend or are at a slant, against Manning's depth, and gaps that need smaller cells."""

import importlib
import json
from argparse import Namespace

import numpy as np
import pytest
from conftest import COMMAND, ROOT
from floods import CLOSED, centres, known_issue, on_array, solve, write_grid


@pytest.fixture
def too_deep(monkeypatch):
    """In percent, for a channel in cells of some pixels. Its angle also sets where it lies among the cells."""
    monkeypatch.syspath_prepend(ROOT / "bench")
    slants = importlib.import_module("flood_slants")

    def errors(pixels, shape, name, *course, length_m=200, cells=10):
        flow = slants.FLOWS[name]
        duration_s = flow.duration_s * length_m // 800
        monkeypatch.setitem(slants.FLOWS, name, flow._replace(length_m=length_m, duration_s=duration_s))
        return slants.too_deep(Namespace(command=COMMAND, cells=cells, pixels=pixels, noise_m=0), shape, name, *course)

    return errors


@pytest.mark.parametrize(("degrees", "widths"), [(0, 8), (-20, 8), (115, 8), (-25, 16), (200, 16), (-15, 32), (80, 64)])
def test_a_channel_between_walls_has_its_normal_depth_in_a_bend(too_deep, degrees, widths):
    """A gentle bend has few stairs, so it has to be long to show their mean."""
    assert abs(too_deep(1, "walls", "concrete", degrees, widths, length_m=max(200, 8 * widths)).if_long) < 5


@pytest.mark.parametrize(("pixels", "degrees", "widths"), [(1, 30, 8), (1, -15, 16), (1, 170, 32), (2, 60, 8)])
def test_a_channel_between_banks_has_its_normal_depth_in_a_bend(too_deep, pixels, degrees, widths):
    assert abs(too_deep(pixels, "trapezoid", "concrete", degrees, widths).if_long) < 10


@pytest.mark.parametrize("degrees", [27, 44])
def test_walls_whose_stairs_nearly_repeat_hold_no_water_back(too_deep, degrees):
    assert abs(too_deep(1, "walls", "concrete", degrees, length_m=500).if_long) < 5


@pytest.mark.parametrize(
    "case", [(1, "concrete", 10), (1, "concrete", 123), (1, "chute", 225), (1, "chute", 342), (4, "concrete", 19)]
)
def test_flood_walls_that_are_weirs_hold_no_water_back(too_deep, case):
    assert abs(too_deep(case[0], "weirs", *case[1:]).if_long) < 5


@pytest.mark.parametrize("degrees", [12, 110, 215, 315])
def test_a_current_runs_along_a_drowned_step_as_along_a_wall(too_deep, degrees):
    assert abs(too_deep(1, "berms", "concrete", degrees, length_m=120, cells=20).if_long) < 5


@pytest.mark.parametrize(("degrees", "most"), [(18.43, 5), (26.57, 8), (225, 5)])
def test_steep_banks_at_simple_ratios_of_cells_hold_little_water_back(too_deep, degrees, most):
    assert abs(too_deep(1, "steep", "concrete", degrees).if_long) < most


@known_issue
def test_known_issue_steep_banks_at_two_cells_in_one_hold_water_back(too_deep):
    assert abs(too_deep(1, "steep", "concrete", 26.57).if_long) < 5


@pytest.mark.parametrize(
    "case",
    [
        (2, "walls", "concrete", 12),
        (4, "walls", "concrete", 27),
        (8, "walls", "concrete", 131),
        (2, "walls", "chute", 68),
        (4, "walls", "chute", 30),
        (8, "walls", "chute", 200),
        (2, "trapezoid", "concrete", 57),
        (4, "trapezoid", "concrete", 295),
        (2, "trapezoid", "chute", 41),
        (8, "trapezoid", "chute", 110),
        (4, "parabola", "chute", 330),
    ],
)
def test_a_channel_at_a_slant_has_its_normal_depth_in_subgrid_cells_down_to_its_outlet(too_deep, case):
    errors = too_deep(*case)
    assert abs(errors.if_long) < 5
    assert abs(errors.at_outlet) < 10


@pytest.mark.parametrize(("degrees", "pixels"), [(41, 4), (118, 4), (192, 8), (310, 2)])
def test_a_level_that_runs_through_nodata_at_a_slant_dams_no_subgrid_channel(degrees, pixels):
    turn, (x, y) = np.exp(1j * np.radians(degrees)), centres(56 * pixels, 56 * pixels, 1 / pixels)
    place = (x - 28.2 + 1j * (y - 27.7)) / turn
    ground = 20 - 6e-4 * place.real + 6 * (abs(place.imag) > 5)
    ground[(abs(place.real) > 24) | (abs(place.imag) > 8)] = np.nan

    def line(along_m, half_m):
        return [[28.2 + it.real, 27.7 + it.imag] for it in turn * (along_m + half_m * np.array([-1j, 1j]))]

    inflow = {"line": line(-22.5, 5), "m3_s": [[0, 0], [30, 32.1]]}
    level = {"line": line(24, 8), "level_m": 21.5 - 6e-4 * 24}
    flood = on_array(ground, 1 / pixels, 250, pixels, manning=0.015, inflow=[inflow], level=[level])
    assert flood.maps["depth"][abs(place - 5) < 4].mean() == pytest.approx(1.5, rel=0.05)


def fed_by_a_level(degrees, pixels, middle_m=28.2):
    """The discharge of a chute that begins at nodata, as a share of the critical flow that its level can drive."""
    turn, (x, y) = np.exp(1j * np.radians(degrees)), centres(56 * pixels, 56 * pixels, 1 / pixels)
    place, slope, head_m = (x - middle_m + 1j * (y - 28)) / turn, 5e-3, 1.5
    ground = 20 - slope * (place.real + 24) + 6 * (abs(place.imag) > 5)
    ground[(abs(place.real) > 24) | (abs(place.imag) > 8)] = np.nan

    def line(along_m, half_m):
        return [[middle_m + it.real, 28 + it.imag] for it in turn * (along_m + half_m * np.array([-1j, 1j]))]

    keys = {
        "level": [{"line": line(-24, 8), "level_m": 20 + head_m}],
        "boundary": [{"line": line(24, 8), "kind": "free", "slope": slope}],
        "section": [{"name": "middle", "line": line(5, 7)}],
    }
    flood = on_array(ground, 1 / pixels, 100, pixels, manning=0.015, output_every_s=10, **keys)
    return flood.readings["sections"]["middle"][-1] / (10 * 9.81**0.5 * (2 / 3 * head_m) ** 1.5)


@pytest.mark.parametrize(("pixels", "middle_m"), [(1, 28.8), (4, 28), (8, 28)])
def test_a_level_in_whole_cells_along_the_grid_feeds_a_chute_its_critical_flow(pixels, middle_m):
    assert fed_by_a_level(0, pixels, middle_m) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("case", [(160, 8), (250, 4), (0, 4, 28.8)])
def test_a_level_in_subgrid_cells_that_nodata_cuts_feeds_a_chute_its_critical_flow(case):
    assert fed_by_a_level(*case) == pytest.approx(1, abs=0.05)


@known_issue
def test_known_issue_a_level_in_cells_of_8_pixels_feeds_a_diagonal_chute_too_little():
    assert fed_by_a_level(41, 8) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("degrees", [8, 45, 118, 210])
def test_a_level_at_a_slant_in_plain_cells_feeds_a_chute_its_critical_flow(degrees):
    assert fed_by_a_level(degrees, 1) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize(
    ("degrees", "pixels", "span_m", "cell_m"),
    [(-12, 4, 3, "1.50"), (31, 1, 2, "0.66"), (31, 2, 5, None), (-40, 1, 4, None), (0, 4, 2, None)],
)
def test_a_note_names_a_bridge_whose_slanting_gap_needs_smaller_cells(degrees, pixels, span_m, cell_m):
    turn = np.exp(1j * np.radians(degrees))

    def ground(x, y):
        place = (x - 24 + 1j * (y - 24)) / turn
        return 10 + 4 * ((abs(place.real) < 8) & (abs(place.imag) > span_m / 2))

    write_grid(48, 48, 1, ground)
    line = [[24 + float(it.real), 24 + float(it.imag)] for it in (-9j * turn, 9j * turn)]
    subgrid = f"terrain = {{ file = 'dem.asc', cell_m = {pixels}, subgrid = true }}\nedges = 'closed'\n"
    keys = f"initial_level_m = 12\n[[bridge]]\nline = {line}\nsoffit_m = 11\ndeck_m = 14\nwidth_m = {span_m}"
    report = json.loads((solve("out", 1, (subgrid if pixels > 1 else CLOSED) + keys) / "report.json").read_text())
    notes = [note for note in report.get("notes", []) if "stands in a gap" in note]
    assert [f"Cells of {cell_m} m would do" in note and "bridge" in note for note in notes] == [True] * bool(cell_m)
