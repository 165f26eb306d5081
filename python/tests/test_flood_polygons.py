"""Floods with a domain, buildings and land cover from polygons: on many nodes, in members, and continued."""

import json
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import ROOT
from floods import CLOSED, attempt, cells, solve, write_grid
from test_flood_breaches import assert_same
from test_flood_studies import CONTINUES, KEEPS, notes

CATCHMENT = [[12, 8], [590, 31], [470, 395], [305, 190], [40, 370], [12, 8]]
BUILDINGS = 'buildings = { file = "houses.gpkg", height_m = 5 }\n'
STUDY = f"""{CLOSED}rain_mm_h = 100
    domain = "catchment.shp"
    manning = {{ classes = "cover.geojson", property = "use", n = {{ wood = 0.15 }}, default = 0.03 }}\n"""


def box(west, south, side):
    return [[west + side * east, south + side * north] for east, north in [(0, 0), (1, 0), (1, 1), (0, 1), (0, 0)]]


def write_polygons(file, rings):
    shapes = [{"type": "Polygon", "coordinates": [ring]} for ring in rings]
    features = [{"type": "Feature", "properties": {"use": "wood"}, "geometry": shape} for shape in shapes]
    Path("drawn.json").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    Path(file).unlink(missing_ok=True)
    subprocess.run(["ogr2ogr", "-a_srs", "EPSG:32632", file, "drawn.json"], check=True)


@pytest.fixture(autouse=True)
def study(scene):
    write_grid(40, 60, 10, lambda x, y: 20 + 0.01 * y + 0.005 * abs(x - 300))
    write_polygons("catchment.shp", [CATCHMENT])
    write_polygons("houses.gpkg", [box(west, 90, 31) for west in range(100, 500, 57)])
    write_polygons("cover.geojson", [box(150, 20, 222)])


def test_the_bits_are_the_same_on_any_nodes_and_blocks(scene):
    alone = solve("alone", 900, STUDY + BUILDINGS)
    volume = json.loads((alone / "volume.json").read_text())
    x, y = np.transpose(CATCHMENT)
    assert volume["stored_m3"] == pytest.approx(0.025 * 0.5 * (x[:-1] @ y[1:] - x[1:] @ y[:-1]), rel=0.01)
    Path("blocks.toml").write_text(f"duration_s = 900\nsolver = {{ block = 16 }}\n{STUDY}{BUILDINGS}")
    scene.command("run", "--nodes", 3, "--out", "blocks", "flood", "blocks.toml")
    assert_same(alone, Path("blocks"))


def test_a_narrow_gap_in_the_domain_is_no_seam_in_the_terrain():
    write_polygons("halves.shp", [box(0, 100, 290), box(300, 100, 290)])
    keys = 'terrain = "dem.asc"\nrain_mm_h = 100\ndomain = "halves.shp"'
    assert (cells(solve("out", 60, keys) / "depth.tif")[10, 28:31] > 0).tolist() == [True, False, True]
    write_grid(40, 60, 10, lambda x, y: np.where(x == 155, -9999, 20))
    assert "a sliver of nodata cuts through it, from x = 155" in attempt("seam", 60, keys).stderr


def test_a_member_has_buildings_of_its_own():
    both = solve("both", 900, f'{STUDY}[[member]]\nname = "before"\n[[member]]\nname = "after"\n{BUILDINGS}')
    before, after = solve("before", 900, STUDY), solve("after", 900, STUDY + BUILDINGS)
    assert_same(before, both / "before")
    assert_same(after, both / "after")
    assert (cells(after / "max_level.tif") - cells(before / "max_level.tif"))[30, 11] == pytest.approx(5, abs=0.1)


def test_a_continued_run_notices_polygons_that_have_changed():
    solve("first", 600, KEEPS + STUDY + BUILDINGS)
    assert_same(solve("second", 900, CONTINUES + STUDY + BUILDINGS), solve("whole", 900, STUDY + BUILDINGS))
    write_polygons("cover.geojson", [box(150, 20, 200)])
    assert any("the roughness" in note for note in notes(solve("felled", 900, CONTINUES + STUDY + BUILDINGS)))
    write_polygons("houses.gpkg", [box(280, 20, 40)])
    assert "the terrain has changed" in attempt("built", 900, CONTINUES + STUDY + BUILDINGS).stderr
    write_polygons("catchment.shp", [box(0, 0, 300)])
    assert attempt("clipped", 900, CONTINUES + STUDY).returncode == 2


@pytest.mark.parametrize(
    "soil",
    [
        "20",
        '{ model = "green-ampt", conductivity_mm_h = 6, suction_mm = 99, deficit = 0.3 }',
        '{ model = "curve-number", cn = 60 }',
    ],
)
def test_roofs_lose_no_rain_and_hold_none(soil):
    write_grid(10, 10, 10, lambda x, y: 20 - (np.hypot(x - 25, y - 45) < 11))
    write_polygons("houses.gpkg", [box(0, 20, 50)])
    keys = f"{CLOSED}rain_mm_h = 200\ninfiltration_mm_h = {soil}\n"
    bare, built = solve("bare", 1800, keys), solve("built", 1800, keys + BUILDINGS)
    lost = [json.loads((folder / "volume.json").read_text())["infiltration_m3"] for folder in (bare, built)]
    assert lost[1] == pytest.approx(0.75 * lost[0], rel=0.01)
    assert cells(built / "depth.tif")[3:8, :5].max() < 0.03


@pytest.mark.parametrize(("kept", "cell"), [("plain", ""), ("subgrid", ", cell_m = 20, subgrid = true")])
def test_a_state_of_0_6_1_goes_on_with_the_water_in_its_roofs_hollows(kept, cell):
    """That release ran these keys for 300 s, and left a pond of 1 m on the roof."""
    write_grid(10, 10, 10, lambda x, y: 20 - (np.hypot(x - 25, y - 45) < 11))
    write_polygons("houses.gpkg", [box(0, 20, 50)])
    keys = f"""terrain = {{ files = "dem.asc"{cell} }}
        edges = "closed"
        maps = ["max_depth"]
        buildings = {{ file = "houses.gpkg", height_m = 5 }}
        inflow = [{{ x = 25, y = 45, m3_s = [[0, 8], [200, 0]] }}]
        {KEEPS}"""
    shutil.copytree(ROOT / "crates/flood/tests/fixtures/kept-roofs" / kept, "first")
    second, third = solve("second", 310, keys + CONTINUES), solve("third", 320, keys + 'continue_from = "second"')
    for run in (second, third):
        assert json.loads((run / "volume.json").read_text())["stored_m3"] == pytest.approx(800, rel=1e-4)
        assert cells(run / "state/end/depth.tif") == pytest.approx(cells("first/state/end/depth.tif"), abs=0.02)
        assert sum("roofs keep the ground's hollows" in note for note in notes(run)) == 1
    assert cells("first/state/end/depth.tif").max() > 0.99


def test_a_state_in_finer_cells_is_continued_with_the_size_that_its_refusal_gives():
    write_grid(4, 4, 5, lambda x, y: 21, "pad.asc")
    keys = 'terrain = { files = ["dem.asc", "pad.asc"] }\nrain_mm_h = 100\n'
    solve("first", 10, KEEPS + keys.replace(" }", ", cell_m = 5 }"))
    size = attempt("second", 20, CONTINUES + keys).stderr.split("`")[-2]
    solve("second", 20, CONTINUES + keys.replace(" }", f", {size} }}"))


def test_an_earlier_runs_depths_keep_their_fast_water_over_a_low_building():
    write_grid(24, 60, 2, lambda x, y: 40 - 0.08 * x)
    write_polygons("houses.gpkg", [box(40, 16, 12), box(80, 10, 16)])
    keys = f"""{CLOSED}manning = 0.03
        buildings = {{ file = "houses.gpkg", height_m = 0.3 }}
        inflow = [{{ line = [[1, 1], [1, 47]], m3_s = 120 }}]
        boundary = [{{ edge = "east", kind = "free", slope = 0.08 }}]\n"""
    first, second = solve("first", 60, keys), solve("second", 0.001, keys + 'initial_depth = "first/depth.tif"')
    assert cells(second / "depth.tif") == pytest.approx(cells(first / "depth.tif"), abs=0.05)
