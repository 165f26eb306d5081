"""Breaches through banks that the terrain shows."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import ROOT
from floods import CLOSED, attempt, cells, solve, write_grid
from test_flood_studies import CONTINUES, DRAINS_EAST, KEEPS, column, notes

LEVEE = "[[weir]]\nline = [[200, 0], [200, 300]]\ncrest_m = 14.2\n"
RIVER = f"""{CLOSED}output_every_s = 20
    level = [{{ edge = "west", level_m = [[0, 10], [900, 13]] }}]
    gauge = [{{ name = "town", x = 300, y = 150 }}, {{ name = "slope", x = 187, y = 152 }}]\n"""


def bank(x, y):
    return np.clip(16 - 0.4 * abs(x - 200), 10, 14)


def breach(time_s, duration_s=0, width_m=30):
    place = f"x = 200, y = 150, width_m = {width_m}"
    return f"{LEVEE}breach = {{ time_s = {time_s}, duration_s = {duration_s}, {place}, crest_m = 10.5 }}"


def assert_same(one, other):
    files = [file.name for file in one.iterdir() if file.suffix in (".tif", ".csv")]
    assert "max_level.tif" in files
    assert [file for file in files if (one / file).read_bytes() != (other / file).read_bytes()] == []


def assert_balanced(out):
    volume = json.loads((out / "volume.json").read_text())
    kept_m3 = volume["inflow_m3"] - volume["outflow_m3"] - volume["infiltration_m3"]
    assert volume["stored_m3"] == pytest.approx(kept_m3, rel=1e-5)


def test_a_gradual_breach_of_a_bank_follows_the_weir_law():
    write_grid(60, 90, 2, lambda x, y: 10 + np.clip(3 + (4 - abs(x - 80)) / 2.5, 0, 3) - 0.02 * np.maximum(x - 94, 0))
    keys = """manning = 0.02
        output_every_s = 10
        level = [{ edge = "west", level_m = [[0, 10], [300, 12.5]] }]
        section = [{ name = "gap", line = [[80, 0], [80, 120]] }]
        [[weir]]
        line = [[80, 0], [80, 120]]
        crest_m = 13.05
        breach = { time_s = 0, duration_s = 1800, x = 80, y = 60, width_m = 12, crest_m = 10 }"""
    m3_s = np.mean(column(solve("out", 1000, DRAINS_EAST + keys) / "sections.csv", "gap")[87:94])
    assert 0.8 < m3_s / (1.705 * 12 * (12.5 - 11.525) ** 1.5) < 1


@pytest.mark.parametrize("place", ["", "x = 120, y = 6.3, width_m = 4.4, "])
def test_a_breach_that_has_not_begun_changes_no_bit_of_overtopping(place):
    write_grid(12, 200, 1, lambda x, y: 10 + np.clip(3 + (4 - abs(x - 120)) / 2.5, 0, 3) - np.maximum(x - 140, 0) / 100)
    keys = f"""{DRAINS_EAST}manning = 0.025
        inflow = [{{ line = [[0.5, 0], [0.5, 12]], m3_s = [[0, 0], [300, 18]] }}]
        gauge = [{{ name = "lake", x = 60, y = 6 }}]
        [[weir]]
        line = [[120, 0], [120, 12]]
        crest_m = 13.05\n"""
    later = solve("later", 2400, keys + f"breach = {{ time_s = 90000, {place}crest_m = 10 }}")
    assert column(later / "levels.csv", "lake")[-1] - 13.05 == pytest.approx((1.5 / 1.705) ** (2 / 3), rel=0.1)
    assert_same(later, solve("plain", 2400, keys))


def test_a_lake_is_still_until_its_dam_is_breached():
    def dam(x, y):
        return 10 + np.clip(8 + (3 - abs(x - 120)) / 2.5, 0, 8)

    write_grid(30, 100, 2, dam)
    write_grid(30, 100, 2, lambda x, y: np.maximum(17 - dam(x, y), 0) * (x < 120), "lake.asc")
    keys = """initial_depth = "lake.asc"
        [[weir]]
        line = [[120, 0], [120, 60]]
        crest_m = 18.05
        breach = { time_s = 90000, x = 120, y = 30, width_m = 20, crest_m = 10 }"""
    assert cells(solve("out", 300, CLOSED + keys) / "max_speed.tif").max() < 0.001


def share_at_a_corner(degrees, cell_m=2):
    """A breach's flow, over the weir law's for the line between its ends."""
    cos, sin = np.cos(np.radians(degrees / 2)), np.sin(np.radians(degrees / 2))

    def corner(x, y):
        along = np.clip((x - 150) * cos + abs(y - 100) * sin, 0, None)
        return 10 + np.clip(3 + (3 - np.hypot(x - 150 - cos * along, abs(y - 100) - sin * along)) / 2.5, 0, 3)

    write_grid(int(200 / cell_m), int(300 / cell_m), cell_m, corner)
    east, north = (round(min(150 / cos, 100 / sin) * part, 3) for part in (cos, sin))
    line = f"line = [[{150 + east}, {100 + north}], [150, 100], [{150 + east}, {100 - north}]]"
    keys = f"""output_every_s = 10
        level = [{{ edge = "west", level_m = [[0, 10], [300, 12]] }}]
        section = [{{ name = "gap", {line} }}]
        [[weir]]
        {line}
        crest_m = 13.05
        breach = {{ time_s = 400, x = 150, y = 100, width_m = 12, crest_m = 10 }}"""
    m3_s = abs(np.mean(column(solve("out", 600, CLOSED + keys) / "sections.csv", "gap")[46:56]))
    return m3_s / (1.705 * 12 * sin * 2**1.5)


@pytest.mark.parametrize(
    ("degrees", "cell_m"), [(20, 1), (60, 1), (40, 2), (50, 2), (60, 2), (70, 2), (90, 2), (120, 2)]
)
def test_a_breach_at_a_banks_corner_passes_what_fits_between_its_ends(degrees, cell_m):
    assert 0.75 < share_at_a_corner(degrees, cell_m) < 1.1


@pytest.mark.parametrize("degrees", [20, 30])
def test_a_corners_gap_under_two_cells_across_is_refused_with_cells_that_serve(degrees):
    with pytest.raises(subprocess.CalledProcessError) as refused:
        share_at_a_corner(degrees)
    cell_m = float(re.search(r"Use cells of (\S+) m or less", refused.value.stderr)[1])
    assert 0.75 < share_at_a_corner(degrees, cell_m) < 1.1


def test_levels_in_a_notch_are_those_of_its_water():
    write_grid(60, 120, 5, bank)
    out = solve("out", 2700, RIVER.replace("every_s = 20", "every_s = 1") + breach(1800, 600))
    levels_m, depths_m = (np.array(column(out / file, "slope")) for file in ("levels.csv", "gauges.csv"))
    assert (levels_m - depths_m)[[1800, -1]] == pytest.approx([11, 10.5], abs=1e-3)
    assert levels_m[1800] == pytest.approx(13, abs=0.1)
    assert cells(out / "max_level.tif")[29, 37] == pytest.approx(levels_m.max(), abs=0.02)


@pytest.mark.parametrize("first_s", [1800, 2000, 2310.1, 2700])
def test_a_run_continues_through_a_breach_of_a_wet_bank(first_s):
    write_grid(60, 120, 5, bank)
    solve("first", first_s, KEEPS + RIVER + (LEVEE if first_s <= 2000 else breach(2000, 600)))
    second = solve("second", 3000, CONTINUES + RIVER + breach(2000, 600))
    assert column(second / "gauges.csv", "town")[-1] > 0.3
    assert_same(second, solve("whole", 3000, RIVER + breach(2000, 600)))


def test_a_continued_run_may_widen_or_slow_a_breach_but_not_fill_it():
    write_grid(60, 120, 5, bank)
    solve("first", 1500, KEEPS + RIVER + breach(1000, 600))
    for name, changed in ("wider", breach(1000, 600, 60)), ("slower", breach(1000, 6000)):
        out = solve(name, 1600, CONTINUES + RIVER + changed)
        assert any("the weirs" in note for note in notes(out))
        assert cells(out / "max_level.tif")[cells(out / "max_depth.tif") > 0].max() < 14, (
            "no water is lifted onto the bank"
        )
        assert_balanced(out)
    assert "the terrain has changed" in attempt("filled", 1600, CONTINUES + RIVER + LEVEE).stderr


def test_a_state_whose_notch_was_cut_before_its_time_is_continued():
    shutil.copytree(Path(__file__).parents[2] / "crates/flood/tests/fixtures/kept-notch", "first")
    keys = Path("first/first.toml").read_text().replace("duration_s = 900", "").replace("bed.asc", "first/bed.asc")
    second = solve("second", 1100, CONTINUES + keys)
    assert cells(second / "max_depth.tif")[:, 20:].max() == 0
    assert cells(second / "depth.tif")[6, 17:20] == pytest.approx([2.5, 0.5, 0], abs=0.05)
    assert not any("the terrain" in note for note in notes(second))
    third = solve("third", 2400, 'continue_from = "second"\n' + keys)
    assert cells(third / "depth.tif")[6, 17:] == pytest.approx(3.5, abs=0.1)
    assert_balanced(third)


def test_a_sea_fills_the_polder_behind_its_breached_dike():
    write_grid(60, 40, 10, lambda x, y: np.where(abs(y - 160) < 20, 4, np.where(y < 160, -2, 0.005 * (y - 160))))
    keys = """terrain = "dem.asc"
        edges = "closed"
        level = [{ edge = "south", level_m = 1.5 }]
        gauge = [{ name = "polder", x = 105, y = 225 }]
        [[weir]]
        line = [[0, 160], [400, 160]]
        crest_m = 4
        breach = { time_s = 600, x = 200, y = 160, width_m = 40, crest_m = 0.3 }"""
    assert column(solve("out", 10800, keys) / "levels.csv", "polder")[-1] == pytest.approx(1.5, abs=0.02)


def was_slowed(out):
    return any("had deep water on both sides" in note for note in notes(out))


@pytest.mark.parametrize(("level_m", "time_s", "duration_s"), [(16, 10, 0), (13.9, 10, 0), (16, 0, 5), (16, 10, 30)])
def test_a_drowned_bank_that_is_breached_quickly_makes_no_splash(level_m, time_s, duration_s):
    write_grid(60, 120, 5, bank)
    out = solve("out", 400, f"{CLOSED}initial_level_m = {level_m}\n{breach(time_s, duration_s)}")
    assert cells(out / "max_level.tif").max() < level_m + 0.11
    assert cells(out / "depth.tif")[30, 40] == pytest.approx(level_m - 10.5, abs=0.1)
    assert was_slowed(out)


@pytest.mark.parametrize("other", ["", "breach = { time_s = 100, x = 500, y = 150, width_m = 30, crest_m = 17 }"])
def test_a_drowned_bank_keeps_its_pace_in_a_continued_run_whose_weirs_are_in_another_order(other):
    write_grid(60, 120, 5, lambda x, y: np.where(x < 450, bank(x, y), 17 + 2 * (abs(x - 500) < 10)))
    weirs = [breach(100), f"[[weir]]\nline = [[500, 0], [500, 300]]\ncrest_m = 19.1\n{other}"]
    solve("first", 110, f"{KEEPS}{CLOSED}initial_level_m = 16\n" + "\n".join(weirs))
    second = solve("second", 400, CONTINUES + CLOSED + "\n".join(weirs[::-1]))
    assert cells(second / "max_level.tif").max() < 16.11
    assert sum("had deep water on both sides" in note for note in notes(second)) == 1


SEAS = ", ".join(f'{{ edge = "{edge}", level_m = [[0, 10], [6000, 16]] }}' for edge in ("west", "east"))
DROWNS = f"{CLOSED}level = [{SEAS}]\n"


def test_a_bank_that_drowns_during_the_run_makes_no_splash_on_any_nodes_and_blocks(scene):
    write_grid(60, 120, 5, bank)
    holds, fails = solve("holds", 6400, DROWNS + LEVEE), solve("fails", 6400, DROWNS + breach(6200))
    assert cells(fails / "max_level.tif").max() < cells(holds / "max_level.tif").max() + 0.1


@pytest.mark.parametrize(("kept", "stands_again"), [("cells", True), ("subgrid", True), ("no-other-way", False)])
def test_a_state_of_0_6_0_keeps_the_water_in_a_notch_that_it_cut_too_far(kept, stands_again):
    shutil.copytree(ROOT / "crates/flood/tests/fixtures/kept-far-notch" / kept, ".", dirs_exist_ok=True)
    keys = Path("first.toml").read_text().removeprefix("duration_s = 90\n")
    second = solve("second", 100, 'continue_from = "first"\n' + keys)
    assert ("stands again" in str(notes(second))) == stands_again
    assert "differ from the run" not in str(notes(second))
    for out in second, solve("third", 110, 'continue_from = "second"\n' + keys):
        assert_balanced(out)
        assert json.loads((out / "volume.json").read_text())["infiltration_m3"] == 0
    # Only in the plain cells does half a metre more cut the same notch.
    for width_m, code in (12.5, 0 if kept == "cells" else 2), (20, 2):
        widened = keys.replace("width_m = 12", f"width_m = {width_m}")
        assert attempt("widened", 100, 'continue_from = "first"\n' + widened).returncode == code
        if code == 0:
            assert_balanced(Path("widened"))
            assert json.loads(Path("widened/volume.json").read_text())["infiltration_m3"] == 0


@pytest.mark.parametrize("kept", ["cross-bank-cells", "cross-bank-subgrid"])
def test_a_state_of_0_6_1_whose_notch_cut_a_cross_bank_goes_on(kept):
    shutil.copytree(ROOT / "crates/flood/tests/fixtures/kept-far-notch" / kept, ".", dirs_exist_ok=True)
    keys = Path("first.toml").read_text().removeprefix("duration_s = 90\n")
    second = solve("second", 100, 'continue_from = "first"\n' + keys)
    assert "stands again" in str(notes(second)) and "differ from the run" not in str(notes(second))
    for out in second, solve("third", 110, 'continue_from = "second"\n' + keys):
        assert_balanced(out)
        assert json.loads((out / "volume.json").read_text())["infiltration_m3"] == 0


@pytest.mark.parametrize("subgrid", [False, True])
def test_a_manhole_in_a_notch_changes_no_bit_of_a_continued_run(subgrid):
    write_grid(60, 120, 5, bank)
    Path("net.inp").write_text(
        "[OPTIONS]\nFLOW_UNITS CMS\n[JUNCTIONS]\nA 8 6 0 0\n[OUTFALLS]\nO 7 FREE\n[CONDUITS]\nP A O 100 0.013 0 0\n"
        "[XSECTIONS]\nP CIRCULAR 0.5\n[COORDINATES]\nA 192 152\n"
    )
    keys = f'{CLOSED}sewer = {{ swmm = "net.inp" }}\nlevel = [{{ edge = "west", level_m = [[0, 10], [100, 13]] }}]\n'
    keys += f"{LEVEE}breach = {{ time_s = 150, x = 200, y = 150, width_m = 40, crest_m = 10.5 }}"
    if subgrid:
        keys = keys.replace('"dem.asc"', '{ file = "dem.asc", cell_m = 10, subgrid = true }')
    solve("first", 400, "keep_state = true\n" + keys)
    second, whole = solve("second", 500, 'continue_from = "first"\n' + keys), solve("whole", 500, keys)
    for file in "depth.tif", "sewer_peaks.csv":
        assert (second / file).read_bytes() == (whole / file).read_bytes()
