"""`ll.flood.run` against the command, and inside kernels."""

import csv
import json
import signal
import threading
import tomllib
from pathlib import Path

import dask.array
import ledgerline as ll
import numpy as np
import pytest
import rasterio
from conftest import ROOT, assert_same_bits
from floods import attempt, cells, solve
from ledgerline.flood import Raster
from rasterio import Affine

ROW, COLUMN = np.mgrid[:70, :90]
HEIGHTS = (20 - 0.02 * COLUMN + 0.03 * abs(ROW - 30) + np.random.default_rng(1).random(ROW.shape) / 10).astype("f4")
HEIGHTS[:5, :7] = np.nan
PLACE = Affine(2, 0, 400_000, 0, -2, 300_140)
RAIN = {"terrain": Raster(HEIGHTS, 2), "duration_s": 120, "rain_mm_h": 100}

EVERY_RASTER = """
terrain = "terrain.tif"
manning = "manning.tif"
initial_depth = "first.tif"
rain_mm_h = [[0, "radar.tif"], [60, "shower.tif"], [90, 0]]
infiltration_mm_h = { model = "horton", initial_mm_h = 75, final_mm_h = "soil.tif", decay_per_h = 4 }
edges = "free"
output_every_s = 7.5
snapshots_s = [50]
snapshots = ["depth", "level", "velocity"]
inflow = [{ x = 400041, y = 300081, m3_s = [[0, 0.1], [120, 2.3]] }]
gauge = [{ name = '=pond, "é"', x = 400045, y = 300081 }]
section = [{ name = "across", line = [[400100, 300010], [400100, 300120]] }]
solver = { block = 32 }
"""


def write(name, values, transform=PLACE, crs="EPSG:27700"):
    nodata = np.nan if np.isnan(values).any() else None
    with rasterio.open(name, "w", "GTiff", *values.shape[::-1], 1, crs, transform, values.dtype, nodata) as file:
        file.write(values, 1)
    return values


def assert_like_folder(result, out):
    assert set(result.maps) == {file.stem for file in out.glob("*.tif")}
    for name, values in result.maps.items():
        assert np.nan_to_num(values, nan=-9999).tobytes() == cells(out / f"{name}.tif").tobytes(), name
    assert set(result.readings) == {file.stem for file in out.glob("*.csv")}
    for name, table in result.readings.items():
        _, *rows = csv.reader((out / f"{name}.csv").read_text().splitlines())
        for values, texts in zip(table.values(), zip(*rows, strict=True), strict=True):
            assert values.tobytes() == np.array([text or "nan" for text in texts], values.dtype).tobytes()
    assert result.volume == (json.loads((out / "volume.json").read_text()) if not result.members else {})
    for name, member in result.members.items():
        assert_like_folder(member, out / name)


def test_arrays_and_paths_give_the_bits_of_the_command_and_leave_no_file(scene, monkeypatch):
    radar, coarse = np.arange(20.0).reshape(4, 5) * 9, Affine(40, 0, 399_990, 0, -40, 300_150)
    paths = {"duration_s": 120, **tomllib.loads(EVERY_RASTER)}
    terrain = np.ma.masked_equal(np.nan_to_num(write("terrain.tif", HEIGHTS), nan=-1), -1)
    arrays = {
        **paths,
        "terrain": Raster(terrain, 2, west=400_000, south=300_000, crs="EPSG:27700"),
        "manning": np.asfortranarray(write("manning.tif", 0.02 + ROW / 1000)),
        "initial_depth": write("first.tif", 0.5 * (np.hypot(ROW - 30, COLUMN - 50) < 6)),
        "rain_mm_h": [
            (0, Raster(write("radar.tif", radar, coarse), transform=coarse, crs=rasterio.CRS.from_epsg(27700))),
            (np.int64(60), write("shower.tif", COLUMN.astype("i2"))),
            (90, 0),
        ],
        "infiltration_mm_h": {**paths["infiltration_mm_h"], "final_mm_h": write("soil.tif", ROW.astype("u1"))},
        "inflow": [{**paths["inflow"][0], "m3_s": np.array([[0, 0.1], [120, 2.3]]), "name": None}],
    }
    out = solve("out", 120, EVERY_RASTER)
    monkeypatch.setenv("TMPDIR", str(scene.folder))
    before = sorted(scene.folder.rglob("*"))
    for scenario, threads in (arrays, 1), (arrays, 4), (paths, None), ({**arrays, "terrain": Path("terrain.tif")}, 2):
        result = ll.flood.run(scenario, threads=threads)
        assert_like_folder(result, out)
        assert result.notes == ll.load(out).report["notes"] and result.report["steps"] == ll.load(out).report["steps"]
        assert result.transform == PLACE[:6] and [*result.readings["gauges"]] == ["time_s", '=pond, "é"']
    assert len(result.maps) == 10 and result.volume["infiltration_m3"] > 0
    assert sorted(scene.folder.rglob("*")) == before


def test_a_plain_array_lies_on_a_terrain_in_feet():
    feet = Affine(6, 0, 6_000_000, 0, -6, 2_000_000), "EPSG:2227"
    write("terrain.tif", HEIGHTS, *feet)
    keys = 'terrain = "terrain.tif"\nvertical_unit = "ft"\nrain_mm_h = 90\nmanning = "n.tif"'
    scenario = {**tomllib.loads(keys), "duration_s": 60, "manning": write("n.tif", 0.02 + ROW / 1000, *feet)}
    assert_like_folder(ll.flood.run(scenario), solve("out", 60, keys))


def test_an_ensemble_goes_on_from_a_kept_state_unless_that_is_damaged():
    write("terrain.tif", HEIGHTS)
    keys = 'terrain = "terrain.tif"\nrain_mm_h = 90\n'
    first = solve("first", 60, keys + "keep_state = true")
    keys += 'continue_from = "first"\nmember = [{ name = "a", manning = 0.02 }, { name = "b" }]'
    scenario = {"duration_s": 120, **tomllib.loads(keys)}
    result = ll.flood.run(scenario)
    assert sorted(result.members) == ["a", "b"]
    assert_like_folder(result, solve("out", 120, keys))
    with (first / "max_level.tif").open("ab") as file:
        file.write(b"more")
    with pytest.raises(ValueError, match="is not as its run wrote it"):
        ll.flood.run(scenario)


@pytest.mark.parametrize(
    ("keys", "place"),
    [
        ("manning = 50", "['manning']"),
        ("gauge = [{ name = 'a', x = 400050, y = 300050 }, { name = 'b', x = 0, y = 0 }]", "['gauge'][1]"),
        ("gauge = [{ name = 'on nodata', x = 400001, y = 300139 }]", "['gauge'][0]"),
    ],
)
def test_a_refusal_is_the_commands_and_names_the_key(keys, place):
    write("terrain.tif", HEIGHTS)
    refusal = attempt("out", 120, f'terrain = "terrain.tif"\nrain_mm_h = 100\n{keys}').stderr
    with pytest.raises(ValueError) as error:
        ll.flood.run({**RAIN, "terrain": Raster(HEIGHTS, transform=PLACE), **tomllib.loads(keys)})
    assert str(error.value) == f"scenario{place}: {refusal.partition('line 4: ')[2].strip()}"


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"maning": 0.03}, r"scenario\['maning'\]: unknown field"),
        ({"manning": np.where(ROW == 40, -1, 0.03)}, r"scenario\['manning'\]: .*-1"),
        ({"manning": HEIGHTS.T}, r"shape \(90, 70\), and the terrain \(70, 90\)"),
        ({"terrain": HEIGHTS}, r"ll.flood.Raster\(heights, cell_size\)"),
        ({"terrain": Raster(HEIGHTS)}, "needs either a `cell_size`"),
        ({"terrain": Raster(HEIGHTS[None], 2)}, "rows and columns"),
        ({"terrain": Raster(HEIGHTS, 1e-4, crs="EPSG:4326")}, r"scenario\['terrain'\]: .*degrees"),
        ({"terrain": "absent.tif"}, "there is no file"),
        ({"rain_mm_h": np.ones((3, 70, 90))}, "a time for each frame"),
        ({"duration_s": np.timedelta64(2, "h")}, "Give numbers"),
        ({"duration_s": None}, "missing field `duration_s`"),
    ],
)
def test_bad_input_is_a_value_error(keys, message):
    with pytest.raises(ValueError, match=message) as error:
        ll.flood.run({**RAIN, **keys})
    assert "<memory" not in str(error.value)


def test_an_unstable_flood_raises_and_spares_an_ensembles_other_members():
    basin = {"terrain": {"rows": 4, "cols": 4, "cell_m": 100}, "edges": "closed", "duration_s": 3600}
    wild = {"inflow": [{"line": [[50, 0], [50, 400]], "m3_s": 1e6}]}
    with pytest.raises(ll.Error, match="turned unstable"):
        ll.flood.run(basin | wild)
    with pytest.raises(ll.flood.FailedInPart, match='"wild": the flow turned unstable') as error:
        ll.flood.run(basin | {"member": [{"name": "wild", **wild}, {"name": "calm", "rain_mm_h": 30}]})
    assert [*error.value.result.members] == ["calm"]


def test_other_threads_go_on_and_can_interrupt_it():
    def threads():
        return {int(task.name) for task in Path("/proc/self/task").iterdir()}

    def interrupt():
        while not threads() - before - {threading.get_native_id()}:
            pass
        signal.raise_signal(signal.SIGINT)

    before, handler = threads(), signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt, daemon=True).start()
    with pytest.raises(KeyboardInterrupt):
        ll.flood.run({**RAIN, "duration_s": 1e8}, threads=2)
    signal.signal(signal.SIGINT, handler)
    assert ll.flood.run(RAIN).volume["rain_m3"] > 0


def test_an_ordinary_kernel_may_solve_one_and_its_refusal_fails_the_run(scene):
    script = scene.script("""
        import sys

        slope = ll.flood.Raster(np.tile(np.linspace(2, 1, 20), (10, 1)), 5)

        @ll.kernel
        def flood(depth: ll.Fill, rain):
            depth[:] = ll.flood.run({"terrain": slope, "rain_mm_h": rain, "duration_s": 300}).maps["depth"]

        with ll.Flow() as flow:
            depths = flow.array("depths", (30, 20), tile=(10, 20))
            flood.map(depths, ll.each([10, 20, float(sys.argv[1])]))
            flow.export(depths)
    """)
    results = scene.run("--nodes", 3, script, 30)
    assert_same_bits(results, scene.run("--sequential", script, 30, out="alone"))
    assert results.report["tasks"] == 3 and np.all(np.diff(results["depths"].reshape(3, -1).sum(1)) > 0)
    assert "ValueError: scenario['rain_mm_h']" in scene.fail("--nodes", 2, script, -1)


def test_the_calibration_finds_the_roughness_on_nodes_as_it_does_alone(scene):
    words = [ROOT / "examples/python/calibrate.py"]
    results = scene.run("--nodes", 2, "--workers", 3, *words)
    assert_same_bits(results, scene.run("--sequential", *words, out="alone"))
    assert [results.report["channel"], results.report["plain"]] == pytest.approx([0.03, 0.08], rel=0.1)


def test_a_plain_array_does_not_take_the_unit_of_the_terrains_heights():
    crs = rasterio.CRS.from_user_input("EPSG:26918+6360")
    in_feet = Raster(np.full((16, 16), 30.0), 20, west=5e5, south=45e5, crs=crs)
    with pytest.raises(ValueError, match="unit"):
        ll.flood.run({"terrain": in_feet, "edges": "closed", "duration_s": 1, "initial_depth": np.full((16, 16), 0.1)})


def test_a_list_of_masked_rows_keeps_its_mask():
    rows = list(np.ma.array(np.nan_to_num(HEIGHTS, nan=20), mask=np.isnan(HEIGHTS)))
    assert (np.isnan(ll.flood.run({**RAIN, "terrain": Raster(rows, 2)}).maps["depth"]) == np.isnan(HEIGHTS)).all()


def test_a_dask_arrays_masked_cells_are_nodata_in_a_flood_and_refused_in_a_tile():
    heights = dask.array.ma.masked_equal(dask.array.from_array(np.eye(4) + 1, 2), 2)
    flood = ll.flood.run({"terrain": Raster(heights, 10), "duration_s": 1, "rain_mm_h": 10})
    assert np.array_equal(np.isnan(flood.maps["depth"]), np.eye(4))
    with pytest.raises(Exception, match="has masked items"), ll.Flow() as flow:
        flow.read(flow.grid("g", (4, 4), block=2, init=heights))
