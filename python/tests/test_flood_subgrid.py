"""Sub-grid cells beside banks and structures, against the same floods on the pixels."""

import shutil
from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
from conftest import ROOT
from floods import attempt, cells, centres, known_issue, on_array, solve, write_grid

east, north = centres(48, 160, 1)


def river(south, north, m3_s, slope):
    inflow = {"line": [[1.5, south], [1.5, north]], "m3_s": m3_s}
    return {"manning": 0.03, "inflow": [inflow], "boundary": [{"edge": "east", "kind": "free", "slope": slope}]}


@pytest.mark.parametrize(("pixels", "wall"), [(8, 5.5), (4, 1.5)])
def test_a_sea_wall_in_a_levels_own_cells_is_topped_as_a_weir(pixels, wall):
    ground = np.select([east < wall, east == wall], [6, 9], 5)
    sea = [{"edge": "west", "level_m": [[0, 6], [50, 9.2], [100, 9.2], [120, 7]]}]
    fine, coarse = (on_array(ground, 1, 130, it, level=sea).maps["depth"][east > wall].sum() for it in (1, pixels))
    assert coarse == pytest.approx(fine, rel=0.15)


@pytest.mark.parametrize(("bank", "road"), [(21, 100), (23, 103), (25, 103), (18, 106)])
def test_a_culvert_draws_on_all_of_its_ditch(bank, road):
    ground = np.where(abs(east - road) < 6, 14, 10 - 0.005 * east + 4 * (abs(north - bank - 3) > 3))
    culvert = {"line": [[road - 7.5, bank + 3.2], [road + 7.5, bank + 3.2]], "width_m": 6, "height_m": 2.5}
    keys = {**river(bank, bank + 6, 20, 0.005), "culvert": [culvert], "gauge": [{"name": "up", "x": 75, "y": bank + 3}]}
    fine, *coarse = (on_array(ground, 1, 400, it, **keys).readings["levels"]["up"][-1] for it in (1, 4, 8))
    assert coarse == pytest.approx([fine] * 2, abs=0.2)


@pytest.mark.parametrize(("road", "span"), [(52, 20), (52, 4), (51, 3), (53, 11), (48, 20)])
def test_a_bridge_in_a_road_that_is_narrower_than_a_cell_has_the_opening_under_its_line(road, span):
    south = 24 - span // 2
    ground = np.where((abs(east - road) < 3) & ((north < south) | (north > south + span)), 10, 5)
    keys = {
        "initial_level_m": 7,
        "level": [{"edge": "west", "level_m": 7.5}, {"edge": "east", "level_m": 7}],
        "bridge": [{"line": [[road - 0.1, south], [road - 0.1, south + span]], "soffit_m": 6, "deck_m": 10}],
        "output_every_s": 10,
    }
    fine, coarse = (on_array(ground, 1, 300, it, **keys).readings["structures"]["bridge 1"][10:] for it in (1, 8))
    assert coarse.mean() == pytest.approx(fine.mean(), rel=0.1)


def near_a_roads_edge(degrees, span_m):
    """What a bridge passes over what its law gives, in cells of 4 m, if its line is 1 m inside its road."""
    turn, (x, y) = np.exp(1j * np.radians(degrees)), centres(96, 96, 1)
    place = (x - 48.3 + 1j * (y - 47.6)) / turn
    line = [[48.3 + it.real, 47.6 + it.imag] for it in (turn * (-7 - 13j), turn * (-7 + 13j))]
    keys = {
        "initial_level_m": 12,
        "manning": 0.015,
        "level": [{"edge": "west", "level_m": [[0, 12], [40, 12.5]]}, {"edge": "east", "level_m": 12}],
        "bridge": [{"line": line, "soffit_m": 11, "deck_m": 13.5, "width_m": span_m}],
        "output_every_s": 10,
    }
    flood = on_array(10 + 4.0 * ((abs(place.real) < 8) & (abs(place.imag) > span_m / 2)), 1, 200, 4, **keys)
    return abs(flood.readings["structures"]["bridge 1"][-8:].mean()) / (0.8 * span_m * 9.81**0.5)


@pytest.mark.parametrize("degrees", [-35, 40])
def test_a_bridge_near_its_roads_edge_loses_no_opening_to_the_cells_in_front_of_the_road(degrees):
    assert near_a_roads_edge(degrees, 6) == pytest.approx(1, abs=0.08)


def test_a_slanting_span_under_a_subgrid_cell_passes_its_law():
    assert near_a_roads_edge(23, 3) == pytest.approx(1, abs=0.05)


@known_issue
def test_known_issue_a_slanting_gap_of_about_a_cell_loses_head_beside_its_bridge():
    assert near_a_roads_edge(-12, 3) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("pixels", [2, 4, 8])
def test_structures_that_the_pixels_bury_are_refused(pixels):
    line, ground = [[100, 8], [100, 40]], 5 + 3 * (abs(east - 100) < 1)
    with pytest.raises(ValueError, match="nowhere above the ground"):
        on_array(ground, 1, 1, pixels, bridge=[{"line": line, "soffit_m": 7, "deck_m": 8}])
    with pytest.raises(ValueError, match="mostly inside a bank"):
        on_array(ground, 1, 1, pixels, weir=[{"line": line, "crest_m": 7}])
    on_array(ground, 1, 1, pixels, weir=[{"line": line, "crest_m": 8}])


def channel(south, width, land_m, degrees=0, pixels=8):
    """Maps of the middle of a channel that carries 1 m²/s in cells of some pixels, between walls of one or two."""
    cos, sin = np.cos(np.radians(degrees)), np.sin(np.radians(degrees))
    x, y = centres(72 + int(600 * sin / cos) // 8 * 8, 600, 1)
    middle = south + width / 2
    along, outside = x * cos + (y - middle) * sin, abs((y - middle) * cos - x * sin) - width / 2
    ground = 20 - 0.001 * along + np.select([outside < 0, outside < 1 + sin], [0, 4], land_m)
    flood = on_array(ground, 1, 3600, pixels, **river(middle - 4, middle + 4, width, 0.001), maxima_from_s=3500)
    return {name: values[(abs(along - 200) < 50) & (outside < 0)] for name, values in flood.maps.items()}


def test_the_speed_beside_a_thin_wall_agrees_with_the_hazard():
    maps = channel(21, 28, land_m=0)
    assert (maps["max_hazard"] <= 1.02 * maps["max_depth"] * maps["max_speed"]).all()


@pytest.mark.parametrize("degrees", [20, 37, 45])
def test_a_channel_at_a_slant_has_mannings_depth(degrees):
    assert np.median(channel(16, 22, 4, degrees)["depth"]) == pytest.approx(0.969, rel=0.13)


@pytest.mark.parametrize(("south", "width"), [(18, 28), (18, 20), (21, 12), (23, 35)])
def test_a_channel_between_thin_walls_has_mannings_depth_and_speed(south, width):
    maps = channel(south, width, land_m=-0.5)
    assert maps["depth"] == pytest.approx(0.969, rel=0.04)
    assert maps["max_speed"] == pytest.approx(1 / 0.969, rel=0.05)


@pytest.mark.parametrize("degrees", [12, 30, 41])
def test_a_channel_between_thin_walls_keeps_its_width_at_a_slant(degrees):
    assert np.median(channel(18, 44, -0.5, degrees)["depth"]) == pytest.approx(0.969, rel=0.13)


def test_an_inflow_that_would_land_behind_the_wall_of_its_channel_is_refused():
    with pytest.raises(ValueError, match="smaller `cell_m`"):
        channel(18, 12, land_m=-0.5)
    ground = 10 - 0.001 * east + np.select([abs(north - 24) < 6, abs(north - 24) < 7], [0, 4], -0.5)
    inflow = [{"x": 50, "y": 24.5, "m3_s": 1}]
    with pytest.raises(ValueError, match="smaller `cell_m`"):
        on_array(ground, 1, 60, 8, inflow=inflow)
    assert on_array(ground, 1, 60, 4, inflow=inflow).maps["max_depth"][abs(north - 24) > 6].max() == 0


def test_an_inflow_whose_channel_has_no_cell_of_its_own_further_down_is_refused():
    with pytest.raises(ValueError, match=r"dammed near x = 20\.0.*smaller `cell_m`"):
        channel(22, 12, land_m=-0.5, degrees=8)
    assert np.median(channel(22, 12, land_m=-0.5, degrees=8, pixels=2)["depth"]) == pytest.approx(0.969, rel=0.13)


def test_a_real_dam_on_an_inflows_way_is_no_fault_of_the_cells():
    ground = 10 - 0.01 * east + 0.2 * abs(north - 24) + 4 * (abs(east - 100) < 1)
    on_array(ground, 1, 1, 8, **river(16, 32, 5, 0.01))


def raised_channel(lean, middle, width):
    """A channel between thin walls, which leaves a sea in the west and is above the land behind them."""
    x, y = centres(96, 96, 1)
    outside = abs(y - middle - lean * x) / np.hypot(1, lean) - width / 2
    return np.select([x < 8, outside < 0, (outside < 1.5) | (x < 10)], [10, 10, 14], 9.5), outside < 0


@pytest.mark.parametrize(("lean", "middle"), [(0, 44), (0, 47), (0.14, 14), (-0.3, 70), (0.6, 20)])
@pytest.mark.parametrize("width", [4, 12, 24])
def test_a_level_fills_a_channel_between_thin_walls_or_asks_for_smaller_cells(lean, middle, width):
    ground, inside = raised_channel(lean, middle, width)
    for pixels in 8, 4, 2, 1:
        try:
            flood = on_array(ground, 1, 100, pixels, level=[{"edge": "west", "level_m": 11}])
        except ValueError as refusal:
            assert "smaller `cell_m`" in str(refusal) and width < 3 * pixels
        else:
            assert (flood.maps["max_depth"][:, -16:][inside[:, -16:]] > 0).mean() > 0.5, pixels
            break


def test_a_channel_that_a_weir_keeps_dry_needs_no_cell_of_its_own():
    keys = {"level": [{"edge": "west", "level_m": 11}], "weir": [{"line": [[8, 0], [8, 96]], "crest_m": 14.5}]}
    assert on_array(raised_channel(0.14, 14, 12)[0], 1, 30, 8, **keys).maps["max_depth"][:, 16:].max() == 0


LAKE = ll.flood.Raster(np.tile(3.0 * (np.arange(96) < 8), (96, 1)), 1)


@pytest.mark.parametrize(("lean", "middle"), [(0, 44), (0, 47), (0.14, 14), (-0.3, 70), (0.6, 20)])
@pytest.mark.parametrize("width", [4, 12, 24])
def test_first_water_runs_down_a_channel_between_thin_walls_or_asks_for_smaller_cells(lean, middle, width):
    ground, inside = raised_channel(lean, middle, width)
    for pixels in 8, 4, 2, 1:
        try:
            flood = on_array(ground, 1, 60, pixels, initial_depth=LAKE, solver={"block": 8})
        except ValueError as refusal:
            assert "smaller `cell_m`" in str(refusal) and width < 3 * pixels
        else:
            assert (flood.maps["max_depth"][:, -16:][inside[:, -16:]] > 0).mean() > 0.5, pixels
            break


def test_a_spill_that_the_cells_dam_fails_the_run_and_names_its_member():
    write_grid(96, 96, 1, lambda x, y: np.where((x < 3) | (x > 8), raised_channel(0.14, 14, 12)[0], 12))
    keys = 'terrain = { file = "dem.asc", cell_m = 8, subgrid = true }\nedges = "closed"\n'
    keys += '[[member]]\nname = "wet"\ninflow = [{ x = 1.5, y = 80, m3_s = 30 }]'
    done = attempt("out", 60, keys)
    assert done.returncode == 2 and 'member "wet": the flood was dammed near' in done.stderr
    assert not list(Path("out").rglob("max_depth.tif"))


@pytest.mark.parametrize("duration_s", [0.1, 2, 6])
def test_a_wave_that_is_still_on_its_way_between_thin_walls_is_not_dammed(duration_s):
    ground = raised_channel(0.14, 30, 24)[0]
    assert on_array(ground, 1, duration_s, 4, initial_depth=LAKE).maps["max_depth"][:, -8:].max() == 0


@pytest.mark.parametrize("pixels", [2, 4, 8])
def test_no_map_of_depths_is_deeper_than_the_greatest(pixels):
    x, y = centres(120, 160, 10)
    ground = 100 - 0.02 * x + 0.2 * abs(y - 600 - 200 * np.sin(x / 170))
    lake = np.maximum(115 - ground, 0) * (x < 800)
    maps = on_array(ground, 10, 105, pixels, initial_depth=ll.flood.Raster(lake, 10), snapshot_every_s=10).maps
    for name in ["depth", *(f"depth_{time_s:06}s" for time_s in range(10, 101, 10))]:
        assert (maps[name] <= maps["max_depth"]).all()
    assert np.isfinite(maps["arrival_s"][maps["max_depth"] > 0.051]).all()


def test_a_flood_with_no_map_of_levels_is_continued():
    write_grid(16, 32, 1, lambda x, y: 5)
    keys = """terrain = { files = "dem.asc", cell_m = 4, subgrid = true }
        edges = "closed"
        maps = ["max_depth"]
        inflow = [{ x = 5, y = 5, m3_s = 1 }]\n"""
    solve("first", 20, keys + "keep_state = true")
    shutil.copytree(ROOT / "crates/flood/tests/fixtures/kept-subgrid", "of-0.6.0")
    whole, second, upgraded = (
        cells(solve("out", 40, keys + more) / "max_depth.tif")
        for more in ("", 'continue_from = "first"', 'continue_from = "of-0.6.0"')
    )
    assert (second == whole).all()
    assert upgraded == pytest.approx(whole, abs=0.005)
