"""Terrains whose meaning is in doubt: undeclared zeros, arrays that may be upside down, and ground that changes."""

import importlib
import re

import numpy as np
import pytest
import rasterio
from conftest import COMMAND, ROOT
from floods import CLOSED, attempt, cells, centres, is_refused, on_array, solve, write_grid
from ledgerline.flood import Raster, run

east, north = centres(60, 60, 1)
ROUGH = np.random.default_rng(1).random(east.shape) / 20
BEYOND_A_CIRCLE = np.hypot(east - 30, north - 30) > 25
WEST_OF_A_COAST = east < 20 + 3 * np.sin(north / 6)


@pytest.mark.parametrize(
    ("is_zero", "land"),
    [
        (BEYOND_A_CIRCLE, 3 + ROUGH),
        (BEYOND_A_CIRCLE, 2),
        (BEYOND_A_CIRCLE, ROUGH - 4),
        (BEYOND_A_CIRCLE, 0.3 * east + ROUGH),
        ((east < 30) & (north < 30), 2 + ROUGH),
        ((abs(east - 30) < 10) & (abs(north - 30) < 10), 1 + 0.1 * east + ROUGH),
        (east < 30, 2 + ROUGH),
        ((east < 30) & (north < 30), 2 + 0.01 * east),
        (WEST_OF_A_COAST, 0.5 * north + ROUGH),
    ],
)
def test_zeros_at_which_land_is_cut_off_are_refused_with_both_remedies(is_zero, land):
    with pytest.raises(ValueError, match=r"write NaN in its place\. If it is ground or sea, write 0\.001"):
        on_array(np.where(is_zero, 0, land), 2, 1)
    for settled in np.nan, 0.001:
        on_array(np.where(is_zero, settled, land), 2, 1)


@pytest.mark.parametrize("filler", [0, 255])
@pytest.mark.parametrize("cell_m", [1, 30])
@pytest.mark.parametrize("degrees", [0, 10, 45, 100, 230])
def test_a_large_patch_is_in_doubt_whatever_its_shape(degrees, cell_m, filler):
    turned = (east - 30 + 1j * (north - 30)) * np.exp(1j * np.radians(degrees))
    x, y = turned.real, turned.imag
    inland = x + 10 + 3 * np.sin(y / 6)
    for is_filled, land in [
        (inland < 0, 3),
        (inland < 0, 0.2 * inland),
        (abs(x - 9) < 1, 3),
        (abs(x - 9) < 1, 0.4),
        (abs(turned - 12) < 5, 0.1 * x),
        ((abs(x) > 5) | (abs(y) > 8), 4),
    ]:
        assert is_refused(f"cells of {filler}", filler + np.where(is_filled, 0, land + ROUGH), cell_m)


@pytest.mark.parametrize("filler", [0, 255])
def test_scattered_cells_a_contour_and_a_level_floor_need_nothing(filler):
    for ground in [
        np.where(ROUGH < 0.001, 0, 3 + ROUGH),
        np.round(0.03 * (east - 30) + 10 * ROUGH, 1),
        np.round(0.4 * (east - 30) + 0.3 * (north - 30)),
        0.1 * (east - 0.5),
        0.6 * abs(east - 20.5),
        0 * east,
    ]:
        assert (ground == 0).sum() > 32
        on_array(filler + ground, 2, 1)


@pytest.mark.parametrize("transform", [(1, 0, 0, 0, 1, 0), (-1, 0, 60, 0, -1, 60)])
def test_a_plain_array_beside_a_flipped_terrain_is_refused(transform):
    keys = {"terrain": Raster(20 + ROUGH, transform=transform), "edges": "closed", "duration_s": 1}
    with pytest.raises(ValueError, match=r"scenario\['initial_depth'\] could be in the order"):
        run({**keys, "initial_depth": ROUGH})
    run({**keys, "initial_depth": Raster(ROUGH, transform=transform)})


def test_ground_may_not_change_under_water_that_the_maps_do_not_count():
    keys = CLOSED + "initial_level_m = 5.28\narrival_depth_m = 0.3\n"
    write_grid(10, 20, 5, lambda x, y: 5)
    solve("first", 10, keys + "keep_state = true")
    write_grid(10, 20, 5, lambda x, y: 5 + 4 * (x > 50))
    assert "the terrain has changed" in attempt("second", 20, keys + 'continue_from = "first"').stderr


def write_without_nodata(ground):
    corner = rasterio.Affine(2, 0, 0, 0, -2, 2 * len(ground))
    with rasterio.open("dem.tif", "w", "GTiff", *ground.shape, 1, None, corner, "float32", compress="zstd") as file:
        file.write(ground, 1)


@pytest.mark.parametrize(("filler", "land_m"), [(0, 0.3), (0, 20), (0, 200), (255, 20), (255, 254)])
def test_both_printed_lines_settle_what_a_patch_is(filler, land_m):
    write_without_nodata(np.where(BEYOND_A_CIRCLE, filler, land_m + ROUGH))
    keys = f'edges = "closed"\ninitial_level_m = {filler + 1}\n'
    lines = attempt("out", 1, keys + 'terrain = "dem.tif"').stderr.split("\n\n")[1].splitlines()
    assert [cells(solve("out", 0.01, keys + line) / "depth.tif")[0, 0] for line in lines] == [1, -9999]


def test_an_array_takes_that_key_too():
    terrain = {"file": Raster(np.where(WEST_OF_A_COAST, 0, 3 + ROUGH), 30), "zeros": "ground"}
    assert run({"terrain": terrain, "edges": "closed", "duration_s": 1, "initial_level_m": 1}).maps["depth"][0, 0] == 1


def test_that_key_says_nothing_of_255():
    write_without_nodata(np.where(BEYOND_A_CIRCLE, 255, 20 + ROUGH))
    assert "cells of 255" in attempt("out", 1, 'terrain = { file = "dem.tif", zeros = "ground" }').stderr


@pytest.mark.parametrize("side", [3000, 4200])
def test_a_missing_tile_is_found_anywhere_in_a_large_terrain(side):
    for row in 66, 130:
        ground = np.tile(3 + ROUGH, (side // 60, side // 60))
        ground[row : row + 50, 100:150] = 0
        write_without_nodata(ground)
        done = attempt("out", 0.1, 'terrain = "dem.tif"\nedges = "closed"\nrain_mm_h = 1')
        assert done.returncode == 2 and "cells of 0" in done.stderr


def rough_river(seed, height_m, cols, turns=0, fall_m=0, is_named=True, **slope):
    """A flood in a valley whose slope is 0.004, if it is clipped to some columns and then turned."""
    x, y = centres(20, 90, 10)
    bumps = np.kron(2 * np.random.default_rng(seed).random((10, 15)) - 1, np.ones((2, 6)))
    valley = 20 - 0.004 * x + 0.05 * abs(y - 100) + (x < 560) * height_m * bumps
    valley = np.rot90((valley + fall_m * (x < 10))[:, :cols], turns)
    ends = [[(5, y), (200 - y, 5), (10 * cols - 5, y), (y, 10 * cols - 5)][turns] for y in (60, 140)]
    sides = np.roll(["east", "north", "west", "south"], -turns)
    tables = [{"edge": sides[0], "kind": "free", **slope}] * is_named + [
        {"edge": it, "kind": "closed"} for it in sides[1:]
    ]
    return on_array(valley, 10, 1800, inflow=[{"line": ends, "m3_s": 100}], edges="free", boundary=tables)


def below_bumps(seed, height_m, cols, turns=0, **keys):
    return np.rot90(rough_river(seed, height_m, cols, turns, **keys).maps["depth"], -turns)[:, :60]


def test_an_outlet_on_rough_ground_is_right_with_a_stated_slope():
    assert abs(below_bumps(9, 1, 60, slope=0.004) - below_bumps(9, 1, 90, slope=0.004)).max() < 0.03


def test_an_outlet_below_small_bumps_needs_no_slope():
    for seed in range(10):
        assert abs(below_bumps(seed, 0.1, 60) - below_bumps(seed, 0.1, 90, slope=0.004)).max() < 0.03, seed


@pytest.mark.parametrize("height_m", [0.15, 0.3, 1])
def test_an_outlet_on_rough_ground_is_asked_for_its_slope_or_is_right(height_m):
    for seed in [9, 28, *range(8)]:
        try:
            depths = below_bumps(seed, height_m, 60, seed % 4, is_named=seed % 3 > 0)
        except ValueError as refusal:
            assert "That slope sets the depth there" in str(refusal)
        else:
            assert abs(depths - below_bumps(seed, height_m, 60, seed % 4, slope=0.004)).max() < 0.03, seed


@pytest.mark.parametrize("outlet", ['[[boundary]]\nedge = "east"\nkind = "free"\n', ""])
def test_the_printed_slope_lets_a_rough_river_out(outlet):
    write_grid(20, 60, 10, lambda x, y: 20 - 0.004 * x + 0.05 * abs(y - 100) + 0.4 * np.sin(x / 13))
    keys = 'terrain = "dem.asc"\nedges = "free"\ninflow = [{ line = [[5, 60], [5, 140]], m3_s = 100 }]\n'
    keys += '[[boundary]]\nedge = "west"\nkind = "closed"\n' + outlet
    lines = attempt("out", 1, keys).stderr.split("\n\n")[1]
    found, stated = (
        cells(solve("out", 1800, keys + it) / "depth.tif") for it in (lines, lines.split("slope")[0] + "slope = 0.004")
    )
    assert found[10, -1] > 1 and abs(found - stated).max() < 0.05


@pytest.mark.parametrize("seed", [2, 9, 28, 38])
def test_a_fall_upstream_spares_no_rough_outlet_its_slope(seed):
    with pytest.raises(ValueError, match="That slope sets the depth there"):
        rough_river(seed, 1, 60, fall_m=25)


def long_river(turns=0, gauge_m=None, **slope):
    """One of 6 km, whose bed is uneven."""
    x, y = centres(10, 300, 20)
    valley = np.rot90(40 - 0.004 * x + 0.05 * abs(y - 100) + 0.3 * np.sin(x / 37), turns)
    place = [lambda x, y: (x, y), lambda x, y: (200 - y, x)][turns]
    gauges = [dict(zip("xy", place(6000 - gauge_m, 100), strict=True), name="a")] if gauge_m else []
    outlet = {"edge": ["east", "north"][turns], "kind": "free", **slope}
    inflow = {"line": [place(10, 60), place(10, 140)], "m3_s": 40}
    return on_array(valley, 20, 14_400, inflow=[inflow], boundary=[outlet], gauge=gauges)


@pytest.mark.parametrize("turns", range(2))
def test_a_remote_outlet_needs_no_slope_and_says_how_far_upstream_that_matters(turns):
    flood = long_river(turns, gauge_m=500)
    doubt_m = int(re.search(r"depths up to about (\d+) m upstream", "".join(flood.notes))[1])
    for slope in 0.002, 0.008:
        errors_m = np.rot90(abs(flood.maps["depth"] - long_river(turns, slope=slope).maps["depth"]), -turns)
        assert doubt_m <= 300 and errors_m[:, : -doubt_m // 20].max() < 0.03 < errors_m.max()
    with pytest.raises(ValueError, match="That slope sets the depth there"):
        long_river(turns, gauge_m=100)


@pytest.mark.parametrize("seed", [18, 39])
def test_what_long_steps_do_to_a_brief_peak_shrinks_with_the_cell(scene, monkeypatch, seed):
    monkeypatch.syspath_prepend(ROOT / "bench")
    showers = importlib.import_module("flood_showers")

    def off_percent(split):
        scenario, cell_m, _ = showers.write(scene.folder, seed, [], split)
        return showers.judge(COMMAND, scene.folder / f"usual{split}", scenario, cell_m).peak_percent

    assert off_percent(2) / 0.6 < off_percent(1) < 6


@pytest.mark.parametrize("seed", [18, 39])
def test_a_brief_peak_converges_with_the_step_and_its_cells_cost_more(scene, monkeypatch, seed):
    monkeypatch.syspath_prepend(ROOT / "bench")
    showers = importlib.import_module("flood_showers")

    def peaks(longest_s, split=1):
        scenario = f"solver = {{ max_dt_s = {longest_s} }}\n{showers.write(scene.folder, seed, [], split)[0]}"
        return abs(showers.solve(COMMAND, scene.folder / f"in{split}at{1000 * longest_s:.0f}", scenario)).max(0)

    right = peaks(0.03)
    runs = peaks(5), peaks(0.5), peaks(0.25), peaks(0.125), peaks(5, split=2)
    usual, long, middling, short, by_cells = (abs(it / right - 1)[right > 0.1 * right.max()].max() for it in runs)
    assert short < middling < long < usual < 0.06
    assert short < 0.1 * usual
    assert by_cells > 3 * usual


@pytest.mark.parametrize("turns", range(4))
@pytest.mark.parametrize(
    ("where", "rise_m"),
    [
        (np.s_[22:28, 3:6], np.nan),
        (np.s_[27:34, 3:11], np.nan),
        (np.s_[:, 13], 0.7),
        (np.s_[:, 16:19], 1),
        (np.s_[:, 7:10], 0.7),
    ],
)
def test_a_pond_stays_at_its_valleys_upper_end_behind_a_road_or_a_building(where, rise_m, turns):
    x, y = centres(60, 100, 5)
    ground = np.where(x < 15, np.nan, 21 - 0.002 * x + 0.05 * abs(y - 150) + 6 * (abs(x - 357) < 7))
    ground[where] += rise_m
    flood = on_array(np.rot90(ground, turns), 5, 10800, edges="free", rain_mm_h=100)
    assert np.rot90(flood.maps["max_depth"], -turns)[30, 65] == pytest.approx(2.28, abs=0.1)


def test_a_gully_behind_a_ridge_and_a_river_of_nodata_drain_on_high_ground():
    x, y = centres(60, 100, 5)
    ridge = 21 + 0.05 * abs(y - 150) + np.minimum(0.1 * x, 4 - 0.05 * (x - 40))
    for ground in ridge, np.where((abs(y - 150) < 10) & (x < 25), np.nan, ridge):
        assert np.nanmax(on_array(ground, 5, 3600, edges="free", rain_mm_h=100).maps["max_depth"][:, :8]) < 0.05


def test_a_smooth_channel_has_mannings_depth_in_a_bend():
    """It is ten cells wide, and goes half way round a circle of eight widths. Manning's depth is 1 m."""
    x, y = centres(92, 180, 1)
    radius_m, along_m = np.hypot(x - 90.2, y), 80 * np.arctan2(y, x - 90.2)
    flood = on_array(
        20 - 0.001 * along_m + 3 * (abs(radius_m - 80) > 5),
        1,
        700,
        manning=0.015,
        inflow=[{"line": [[166, 2], [174, 2]], "m3_s": [[0, 0], [60, 10 * 0.001**0.5 / 0.015]]}],
        level=[{"line": [[2, 0], [18, 0]], "level_m": 21 - 0.08 * np.pi}],
        gauge=[{"name": "bend", "x": 151.5, "y": 51.5}],
    )
    assert flood.readings["gauges"]["bend"][-1] == pytest.approx(1, rel=0.05)
