"""Tasks on one block, sweeps that only read, and maps with coordinates."""

import json
import subprocess
import sys

import ledgerline as ll
import numpy as np
import pytest
import rasterio
import xarray as xr
from conftest import ROOT, assert_same_bits, started

PLACE = (10, 0, 500, 0, -20, 9000)

GAUGES_AND_SOURCES = """
    @ll.kernel(pure={pure})
    def blur(u: ll.Update):
        u[1:-1, 1:-1] = (u[:-2, :-2] + u[2:, 1:-1] + u[1:-1, 2:] + u[1:-1, 1:-1]) / 4

    @ll.kernel(pure={pure})
    def pour(u: ll.Update, at, scale: ll.Read):
        row, col = at
        u[at] += scale[at] + u[row - 1 : row + 2, col - 1 : col + 2].max() / 2

    @ll.kernel(pure={pure})
    def record(u: ll.Read, at, seen: ll.Update, step):
        row, col = at
        seen[step] = u[row - 1 : row + 2, col - 1 : col + 2]

    @ll.kernel(pure={pure})
    def peak(u: ll.Read, part: ll.Fill):
        part[0] = (u[:-2, :-2] - u[2:, 2:]).max()

    with ll.Flow() as flow:
        u, scale = (flow.grid(name, (7, 10), block=4, init=np.arange(70.0).reshape(7, 10)) for name in "us")
        gauge, steepest, peaks = u.cell(4, 3), flow.reduction("steepest", u), []
        seen = flow.tile("seen", (6, 3, 3), group=gauge)
        for step in range(6):
            for cell in u.cell(3, 3), u.cell(4, 4), u.cell(6, 9):
                cell.visit(pour, cell.index, scale)
            gauge.visit(record, gauge.index, seen, step)
            if step % 2:
                u.sweep(peak, steepest.parts)
                peaks.append(flow.read(steepest.max()).item())
            for _ in range(step % 3):
                u.sweep(blur)
        flow.export(u)
        flow.export(seen)
        flow.report("peaks", peaks)
"""


@pytest.mark.parametrize("pure", [False, True])
def test_visits_and_reading_sweeps_see_all_earlier_changes_across_blocks(scene, pure):
    u, seen, peaks = np.pad(np.arange(70.0).reshape(7, 10), 1), [], []
    for step in range(6):
        for row, col in (3, 3), (4, 4), (6, 9):
            u[row + 1, col + 1] += 10 * row + col + u[row : row + 3, col : col + 3].max() / 2
        seen.append(u[4:7, 3:6].copy())
        peaks += [(u[:-2, :-2] - u[2:, 2:]).max()] * (step % 2)
        for _ in range(step % 3):
            u[1:-1, 1:-1] = (u[:-2, :-2] + u[2:, 1:-1] + u[1:-1, 2:] + u[1:-1, 1:-1]) / 4
    script = scene.script(GAUGES_AND_SOURCES.format(pure=pure))
    results = scene.run("--nodes", 4, script)
    np.testing.assert_array_equal(results["u"], u[1:-1, 1:-1])
    np.testing.assert_array_equal(results["seen"], seen)
    assert results.report["peaks"] == peaks
    assert_same_bits(results, scene.run("--sequential", script, out="reference"))


def test_a_reading_sweep_cannot_change_its_grid():
    @ll.kernel
    def scribble(u: ll.Read, part: ll.Fill):
        u[1, 1] = part[0] = 1

    with pytest.raises(ll.Error, match="read-only"), ll.Flow() as flow:
        u = flow.grid("u", (4, 4))
        u.sweep(scribble, flow.reduction("parts", u).parts)


def test_a_reading_sweep_fills_halos_once_and_leaves_the_cells_alone():
    @ll.kernel
    def lift(u: ll.Update):
        u[1:-1, 1:-1] += 1

    @ll.kernel
    def add(u: ll.Read, part: ll.Fill):
        part[0] = u.sum()

    def tasks(readings, visits):
        with ll.Flow() as flow:
            u = flow.grid("u", (4, 4), block=2)
            total = flow.reduction("total", u)
            u.sweep(lift)
            for _ in range(readings):
                u.sweep(add, total.parts)
            for _ in range(visits):
                u.cell(0, 0).visit(lift)
            flow.export(u)
            assert flow.read(u).sum() == 16 + 4 * visits
            assert flow.read(total.parts[0, 0]) == (9 if readings else 0)
        return ll.load().report["tasks"]

    assert [tasks(0, 0), tasks(1, 0), tasks(2, 0), tasks(0, 3)] == [4, 12, 16, 7]


@pytest.mark.parametrize("cell", [(-1, 0), (0, -1), (4, 0), (0, 6)])
def test_a_cell_outside_the_grid_is_refused(cell):
    with ll.Flow() as flow, pytest.raises(IndexError, match="outside `lake`, which has 4 rows and 6 columns"):
        flow.grid("lake", (4, 6)).cell(*cell)


def test_a_dataset_holds_each_field_as_it_was_at_its_time():
    @ll.kernel
    def double(u: ll.Update):
        u *= 2

    values = np.arange(70).reshape(2, 5, 7)
    with ll.Flow() as flow:
        u = flow.grid("u", values.shape, np.float32, block=(2, 3), init=values)
        classes = flow.grid("classes", (5, 7), np.uint8, init=values[0])
        maps = flow.dataset("maps", PLACE, units={"time": "hours since 2024-05-01", "second": "m"})
        maps.export(last=(u, 0), classes=classes)
        for hour in range(3):
            maps.snapshot(hour, second=(u, 1))
            u.sweep(double)
    found = xr.open_dataset(ll.load().folder / "maps.zarr", engine="zarr")
    np.testing.assert_array_equal(found.second, [values[1] * 2**hour for hour in range(3)])
    np.testing.assert_array_equal(found["last"], values[0] * 8)
    np.testing.assert_array_equal(found.classes, values[0].astype(np.uint8), strict=True)
    assert found.second.units == "m" and found.time[2] == np.datetime64("2024-05-01T02")
    assert found.x.values.tolist() == list(range(505, 570, 10))
    assert found.y.values.tolist() == list(range(8990, 8900, -20))


@pytest.mark.parametrize(
    ("mistake", "told"),
    [
        (lambda flow, maps, u: flow.dataset("a", (10, 1, 0, 1, -10, 0)), "`a.zarr`.*rotated"),
        (lambda flow, maps, u: flow.dataset("a", (500, 10, 0, 9000, 0, -10)), "as rasterio does"),
        (lambda flow, maps, u: flow.dataset("a", (10, 0, np.nan, 0, -10, 0)), "six finite"),
        (lambda flow, maps, u: flow.dataset("a", PLACE, "Montana"), "`crs` 'Montana'"),
        (lambda flow, maps, u: flow.dataset("maps.zarr", PLACE), "already"),
        (lambda flow, maps, u: maps.export(small=flow.grid("v", (3, 4))), r"\(4, 4\) cells, and `small` has \(3, 4\)"),
        (lambda flow, maps, u: maps.export(a=u), "`a` as .* from 0 to 1"),
        (lambda flow, maps, u: maps.export(a=(u, 2)), "`a` as .* from 0 to 1"),
        (lambda flow, maps, u: maps.export(depth=(u, 0)), "`depth`: the name is taken"),
        (lambda flow, maps, u: maps.export(x=(u, 0)), "`x`: the name is taken"),
        (lambda flow, maps, u: maps.snapshot(0, depth=(u, 0)), "must increase"),
        (lambda flow, maps, u: maps.snapshot(1, other=(u, 0)), "same fields"),
    ],
)
def test_a_dataset_refuses_by_name(mistake, told):
    with ll.Flow() as flow:
        u, maps = flow.grid("u", (2, 4, 4)), flow.dataset("maps", PLACE)
        maps.snapshot(0, depth=(u, 0))
        with pytest.raises(ValueError, match=told):
            mistake(flow, maps, u)


def test_the_runoff_example_survives_a_loss_and_opens_in_xarray_and_gdal(scene):
    words = ROOT / "examples/python/runoff.py", scene.folder / "valley.tif"
    subprocess.run([sys.executable, *words, "--make-terrain"], check=True)
    reference, survivor = scene.run("--sequential", *words), scene.run_and_lose_a_node(*words)
    assert survivor.report["recoveries"] >= 1
    assert_same_bits(reference, survivor)
    # Only tiles.jsonl names nodes.
    one, other = (results.report["checksums"] | {"tiles.jsonl": None} for results in (reference, survivor))
    assert one == other
    scene.command("verify", survivor.folder, *words)

    store = survivor.folder / "maps.zarr"
    maps = xr.open_dataset(store, engine="zarr", decode_timedelta=False)
    times, depths, volumes = np.loadtxt(survivor.folder / "series.csv", delimiter=",", skiprows=1).T
    np.testing.assert_allclose(volumes, 10 * times, rtol=1e-12)
    np.testing.assert_allclose(maps.depth.sum(["y", "x"]) * 100, 10 * maps.time, rtol=1e-12)
    np.testing.assert_array_equal(maps.depth.sel(x=270_455, y=5_194_745), depths[9::10])
    assert depths[0] == 0 and 0.1 < depths[-1] < 1 and maps.depth.min() >= 0

    with rasterio.open(words[1]) as terrain, rasterio.open(f'ZARR:"{store}":/bed') as bed:
        assert (bed.crs, bed.transform) == (terrain.crs, terrain.transform)
        assert rasterio.CRS.from_wkt(maps.crs.crs_wkt) == terrain.crs
        np.testing.assert_array_equal(bed.read(), terrain.read())
    subprocess.run(["gdal_translate", "-q", f'ZARR:"{store}":/depth:2', "last.tif"], check=True)
    info = json.loads(subprocess.check_output(["gdalinfo", "-json", "last.tif"]))
    assert info["geoTransform"] == [270_000, 10, 0, 5_195_000, 0, -10]
    with rasterio.open("last.tif") as last:
        assert last.crs.to_epsg() == 32612
        np.testing.assert_array_equal(last.read(1), maps.depth[2])

    (store / "depth/2.1.2").write_bytes(b"\1" * 32 * 32 * 8)
    assert "maps.zarr/depth/2.1.2" in scene.command("verify", survivor.folder, *words, code=1)


def test_a_dataset_is_fetched_from_a_standing_cluster(scene, monkeypatch):
    words = ROOT / "examples/python/runoff.py", "valley.tif", "--minutes", "2"
    subprocess.run([sys.executable, *words, "--make-terrain"], check=True)
    with started("cluster", "up", "--dir", "cluster", "--machines", 3, "--cores", 2, "--memory", "1GiB") as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        scene.command("submit", "--nodes", 4, "--out", "fetched", *words)
    scene.command("verify", "fetched", *words)
    scene.run("--sequential", *words)
    xr.testing.assert_identical(*(xr.open_zarr(f"{out}/maps.zarr") for out in ("fetched", "out")))


def test_a_grids_results_from_0_5_verify_although_sweeps_have_another_hash_now(scene):
    script = scene.script("""
        @ll.kernel
        def blur(u: ll.Update, part: ll.Fill, weight):
            u[1:-1, 1:-1] += weight * (u[:-2, 1:-1] + u[1:-1, 2:])
            part[0] = u[1:-1, 1:-1].max()

        with ll.Flow() as flow:
            u = flow.grid("u", (7, 10), block=4, init=np.arange(70.0).reshape(7, 10))
            peak = flow.reduction("peak", u)
            for step in range(4):
                u.sweep(blur, peak.parts, step)
    """)
    path = scene.run("--nodes", 2, script).folder / "report.json"
    report = json.loads(path.read_text())
    # Release 0.5.0 gave this hash, the same tiles, and no checksum of its report.
    report["list_hash"] = "1d4cd42659b2b4b8"
    del report["report_crc32"], report["rules_edition"]
    path.write_text(json.dumps(report))
    assert "the list hash" in scene.command("verify", "out", script, code=1)
    report["provenance"]["release"] = "0.5.0"
    path.write_text(json.dumps(report))
    scene.command("verify", "out", script)
    scene.command("verify", "--recompute", "out", script)


def test_sweeps_of_one_kernel_may_take_other_tiles_and_values_each_time(scene):
    script = scene.script("""
        @ll.kernel(pure=True)
        def add(u: ll.Update, other: ll.Read, scale: ll.Read, part: ll.Update, more):
            u[1:-1, 1:-1] = (u[:-2, 1:-1] + other[1:-1, 2:]) * scale[0] + more
            part[0] += u[1:-1, 1:-1].max()

        with ll.Flow() as flow:
            u, v, w = (flow.grid(name, (24, 24), block=2, init=np.arange(576.0).reshape(24, 24)) for name in "uvw")
            sums = [flow.reduction(name, u) for name in "ab"]
            scales = [flow.tile(f"scale {n}", (1,), init=np.array([0.5 / n])) for n in (1, 2, 3)]
            for step in range(30):
                more = ll.each(range(step, step + 144)) if step % 4 == 0 else step
                u.sweep(add, [v, w][step // 20], scales[step // 7 % 3], sums[step % 3 // 2].parts, more)
            flow.export(u)
    """)
    assert_same_bits(scene.run("--nodes", 5, script), scene.run("--sequential", script, out="alone"))


def test_a_cell_of_a_grid_with_layers_names_its_layer():
    @ll.kernel
    def pour(h: ll.Update, at):
        copy = np.array(h)
        copy[at] += 1
        h[...] = copy

    with ll.Flow() as flow:
        grid = flow.grid("h", (2, 6, 6), block=3)
        for cell, layer in (grid.cell(3, 4), 1), (grid.cell(0, 2), slice(None)):
            cell.visit(pour, cell.at(layer))
        with pytest.raises(TypeError, match=r"Pass `cell.at\(layer\)`"):
            _ = cell.index
        with pytest.raises(TypeError, match="has no layers"):
            flow.grid("flat", (6, 6)).cell(0, 0).at(0)
        flow.export(grid)
    assert np.argwhere(ll.load()["h"]).tolist() == [[0, 0, 2], [1, 0, 2], [1, 3, 4]]


@pytest.mark.parametrize("dtype", [bool, np.int8])
def test_a_sum_that_does_not_fit_its_type_fails(dtype):
    @ll.kernel
    def fill(part: ll.Fill):
        part[:] = 100

    with pytest.raises(ll.Error, match="doesn't fit"), ll.Flow() as flow:
        wet = flow.reduction("wet", flow.array("y", 2, tile=1), dtype=dtype)
        fill(wet[0])
        first = flow.read(wet.sum())
        fill(wet[1])
        flow.read(wet.sum())
    assert first == dtype(100)


SEVERAL_GRIDS = """
    @ll.kernel(pure={pure})
    def mix(u: ll.Update, v: ll.Update, w: ll.Update, step):
        new = u[:-2, :-2] / 2 + v[2:, 2:], v[1:-1, :-2] / 2 - w[:-4, 2:-2], (w[4:, 4:] + u[2:, 1:-1]) // 2 + step
        u[1:-1, 1:-1], v[1:-1, 1:-1], w[2:-2, 2:-2] = new

    @ll.kernel(pure={pure})
    def pull(u: ll.Read, v: ll.Update):
        v[1:-1, 1:-1] += u[:-2, 2:] - v[2:, :-2] / 4

    @ll.kernel(pure={pure})
    def pour(u: ll.Read, v: ll.Update, at):
        row, col = at
        v[at] += u[row + 1, col + 1] + v[row + 1, col + 1]

    values = np.arange(120.0).reshape(10, 12)
    with ll.Flow() as flow:
        u = flow.grid("u", values.shape, block={block}, init=values)
        v = flow.grid("v", values.shape, block={block}, init=-values, boundary=3, placement=ll.Placement.block_cyclic())
        w = flow.grid("w", values.shape, "i4", block={block}, halo=2, init=5)
        for step in range(5):
            u.cell(3, 3).visit(pour, v, u.cell(3, 3).index)
            u.sweep(mix, v, w, step)
            if step % 2:
                v.sweep(mix, u, w, step)
                u.sweep(pull, v)
        for grid in u, v, w:
            flow.export(grid)
"""


@pytest.mark.parametrize("pure", [False, True])
def test_a_sweep_that_changes_several_grids_gives_what_one_block_does(scene, pure):
    whole = scene.run("--sequential", scene.script(SEVERAL_GRIDS.format(pure=pure, block=12)), out="whole")
    script = scene.script(SEVERAL_GRIDS.format(pure=pure, block=(4, 2)))
    results = scene.run("--nodes", 4, script)
    assert {name: results[name].tolist() for name in "uvw"} == {name: whole[name].tolist() for name in "uvw"}
    assert len(np.unique(results["w"])) > 20
    assert_same_bits(results, scene.run("--sequential", script, out="reference"))


def test_a_grid_of_many_blocks_can_be_discarded(scene):
    script = scene.script("""
        @ll.kernel
        def grow(u: ll.Update):
            u += 1

        with ll.Flow() as flow:
            u, v = (flow.grid(name, (24, 24), block=8) for name in "uv")
            u.sweep(grow)
            flow.discard(u)
            v.sweep(grow)
            flow.export(v)
    """)
    results = scene.run("--nodes", 3, script)
    assert results["v"].sum() == 24 * 24
    assert_same_bits(results, scene.run("--sequential", script, out="reference"))


def test_discarded_tiles_leave_memory_and_cannot_be_used(scene):
    script = scene.script("""
        import sys

        @ll.kernel
        def grow(u: ll.Update, total: ll.Update):
            u += 1
            total += u[1, 1]

        with ll.Flow() as flow:
            total = flow.array("total", 2, tile=1)
            for _ in range(20):
                u, spare = flow.grid("u", (256, 512), block=256), flow.array("spare", (256, 512), tile=256)
                u.sweep(grow, total)
                grow.map(spare, total)
                flow.read(total)
                flow.discard(u, spare)
            flow.export(total)
            flow.discard(total)
            if sys.argv[1:]:
                u.sweep(grow, flow.array("more", 2, tile=1))
    """)
    results = scene.run("--nodes", 2, "--save-every", "never", script)
    # Each node has made 21 MB of tiles.
    assert results["total"].tolist() == [40, 40] and results.report["peak_memory_bytes"] < 5e6
    assert_same_bits(results, scene.run("--sequential", script, out="reference"))
    assert "its `discard`" in scene.fail("--nodes", 2, script, "again")


@pytest.mark.parametrize("pure", [False, True])
@pytest.mark.parametrize(
    ("call", "place"),
    [
        ("u.sweep(check, ll.each(range(6)))", "u[:, 4:7, 0:4]"),
        ("check.map(x, ll.each(range(6)))", "x[2:4, 0:3]"),
        ("check(flow.tile('lone', 1, group=1), 3)", "lone"),
    ],
)
def test_a_failed_task_names_its_block_and_the_line_that_called_it(scene, call, place, pure):
    script = scene.script(f"""
        @ll.kernel(pure={pure})
        def check(tile: ll.Update, number):
            assert number != 3

        with ll.Flow() as flow:
            u, x = flow.grid("u", (2, 7, 10), block=4), flow.array("x", (4, 9), tile=(2, 3))
            check(x[0, 0], 0)
            {call}
            check(x[0, 1], 0)
    """)
    for way in ["--sequential"], ["--nodes", 2]:
        error = scene.fail(*way, script)
        assert f'(check) failed: on {place}, called from File "{script}", line 11:\nTraceback' in error
