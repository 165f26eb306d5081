"""First values from arrays that are not in memory, and compressed maps."""

import collections
import json
import os
import subprocess
import sys
from pathlib import Path

import dask.array as da
import ledgerline as ll
import numpy as np
import pytest
import xarray as xr
import zarr
from conftest import COMMAND, PATIENCE, assert_same_bits, open_bug

CUBE = np.arange(2 * 22 * 26.0).reshape(2, 22, 26)


@pytest.fixture
def cube():
    xr.Dataset({"depth": (("t", "y", "x"), CUBE)}).chunk(y=8, x=8).to_zarr("cube.zarr", zarr_format=2)
    return "cube.zarr"


@ll.kernel
def add_corners(u: ll.Update):
    u[..., 2:-2, 2:-2] += u[..., :-4, :-4] + 2 * u[..., 4:, 4:] + 3 * u[..., :-4, 4:] + 4 * u[..., 4:, :-4]


@pytest.mark.parametrize("kind", ["dask", "xarray", "zarr"])
def test_a_lazy_array_gives_tiles_and_halos_what_one_in_memory_does(cube, kind):
    lazy = {
        "dask": lambda: xr.open_zarr(cube).depth,
        "xarray": lambda: xr.open_zarr(cube, chunks=None).depth,
        "zarr": lambda: zarr.open_array(f"{cube}/depth"),
    }[kind]()
    with ll.Flow() as flow:
        found = []
        for values in lazy, CUBE:
            grid = flow.grid("u", CUBE.shape, block=(10, 8), halo=2, init=values, boundary=-1)
            grid.sweep(add_corners)
            layer = flow.array("layer", CUBE.shape[1:], "f4", tile=(11, 20), init=values[1])
            found.append([flow.read(it).tobytes() for it in (grid, layer, flow.tile("all", CUBE.shape, init=values))])
    assert found[0] == found[1] and not getattr(lazy, "_in_memory", False)


def test_each_node_reads_only_its_own_part_and_the_ring_round_it(scene):
    script = scene.script("""
        import os
        import dask.array as da

        def chunk(_, block_id=None):
            with open(f"read-by-{os.getpid()}", "a") as log:
                print(block_id[0], file=log)
            return np.full((4, 4), float(block_id[0]))

        values = da.zeros((160, 4), chunks=4).map_blocks(chunk, meta=np.zeros((0, 0)))
        with ll.Flow() as flow:
            flow.export(flow.grid("u", values.shape, block=4, init=values))
    """)
    results = scene.run("--nodes", 4, "--audit", 0, script)
    assert results["u"][::4, 0].tolist() == [*range(40)]
    reads = [collections.Counter(map(int, log.read_text().split())) for log in scene.folder.glob("read-by-*")]
    # All nodes also compare both ends.
    inner = [[count for chunk, count in counts.items() if 2 <= chunk < 38] for counts in reads]
    assert len(inner) == 4 and all(9 <= len(counts) <= 12 and max(counts) <= 2 for counts in inner), reads
    assert_same_bits(results, scene.run("--sequential", script, out="alone"))


def test_an_array_whose_parts_need_the_whole_is_worked_out_once():
    calls = []
    ones = da.ones((12, 12), chunks=2).map_blocks(lambda chunk: calls.append(1) or chunk, meta=np.zeros((0, 0)))
    with ll.Flow() as flow:
        assert not flow.read(flow.array("anomaly", (12, 12), tile=2, init=ones - ones.mean())).any()
    assert len(calls) == 36


LOADS_ON_ONE_NODE = """
    import contextlib, os
    import xarray as xr

    cube = xr.open_zarr({cube!r}, chunks={chunks}).depth
    with ll.Flow() as flow:
        with contextlib.suppress(FileExistsError):
            os.mkdir("first")
            {loading}
        flow.export(flow.grid("u", cube.shape[1:], block=10, init={init}))
"""


@pytest.mark.parametrize("loading", ["cube.values", "cube.load()"])
def test_a_cache_that_xarray_fills_on_one_node_changes_no_hash(scene, cube, loading):
    script = scene.script(LOADS_ON_ONE_NODE.format(cube=cube, chunks=None, loading=loading, init="cube[1]"))
    assert (scene.run("--nodes", 2, script)["u"] == CUBE[1]).all()


@open_bug
def test_known_issue_arithmetic_on_a_dask_array_that_one_node_has_loaded_fails_the_run(scene, cube):
    script = scene.script(LOADS_ON_ONE_NODE.format(cube=cube, chunks={}, loading="cube.load()", init="2 * cube[1]"))
    words = COMMAND, "run", "--nodes", "2", "--out", "out", script
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE)
    assert "different lists" not in done.stderr, "known issue"
    assert (ll.load("out")["u"] == 2 * CUBE[1]).all()


def test_lazy_values_that_differ_between_nodes_or_dont_fit_are_refused(scene, cube):
    script = scene.script("""
        import dask.array as da

        with ll.Flow() as flow:
            flow.export(flow.array("x", 100, tile=10, init=da.random.default_rng().random(100, chunks=10)))
    """)
    assert "differ" in scene.fail("--nodes", 2, script)
    with ll.Flow() as flow, pytest.raises(TypeError, match="can't be cast"):
        flow.grid("u", CUBE.shape, int, init=xr.open_zarr(cube).depth)


MAPS = """
    import dask.array as da

    wet = np.maximum(np.add.outer(np.arange(200), np.arange(300)) - 400, 0) / 7
    with ll.Flow() as flow:
        u = flow.grid("u", wet.shape, block=128, init=da.from_array(wet, 128))
        maps = flow.dataset("maps", (1, 0, 0, 0, -1, 0))
        maps.export_now(0, early=u)
        maps.export(late=u)
"""


def size(folder):
    return sum(file.stat().st_size for file in Path(folder, "maps.zarr/early").glob("0*"))


def test_maps_are_compressed_to_the_same_bytes_everywhere(scene):
    results = scene.run("--nodes", 3, scene.script(MAPS))
    maps, wet = xr.open_zarr(results.path("maps.zarr")), np.maximum(np.add.outer(range(200), range(300)) - 400, 0) / 7
    assert maps.early[0].values.tobytes() == maps.late.values.tobytes() == wet.tobytes()
    assert size("out") < wet.nbytes / 20
    # With other bytes, as from another Blosc, earlier results would fail `verify --recompute`: add an edition.
    checksums = results.report["checksums"]
    assert checksums["maps.zarr/late/1.2"] == checksums["maps.zarr/early/0.1.2"] == {"bytes": 6778, "crc32": "67fd946f"}
    scene.command("verify", "--recompute", "out", "model.py")


def test_a_run_of_0_6_1_keeps_its_plain_maps_and_its_hash(scene):
    subprocess.run([sys.executable, scene.script(MAPS)], env={**os.environ, "LEDGERLINE_EDITION": "2"}, check=True)
    assert ll.load().report["list_hash"] == "ffcc37459b3c4812"
    assert json.loads(Path("ledgerline-out/maps.zarr/late/.zarray").read_text())["compressor"] is None
    assert size("ledgerline-out") == 6 * 128 * 128 * 8
