"""Each file of some results is damaged or removed in turn. Every reader is then right, or names the file."""

import contextlib
import copyreg
import json
import multiprocessing
import pickle
import threading
from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
import xarray
from conftest import PATIENCE
from ledgerline._flood_result import LazyResult

POND = {"terrain": ll.flood.Raster(np.full((20, 20), 50.0), 10), "edges": "closed", "duration_s": 60, "rain_mm_h": 50}
PROGRAM = """
    import sys

    with ll.Flow() as flow:
        depth = flow.grid("depth", (16, 16), block=8, init=float(sys.argv[1]))
        flow.export(depth)
        flow.dataset("maps", (1, 0, 0, 0, -1, 0)).export(depth=depth)
        flow.write_file("summary.txt", sys.argv[1])
        flow.report("storm", 1234)
"""


def harms(folder):
    """Harms each file in each way, and puts it back."""
    for name in json.loads((folder / "report.json").read_text())["checksums"]:
        sound = (folder / name).read_bytes()
        for content in sound[:-1] + bytes([sound[-1] ^ 1]), sound[: len(sound) // 2], None:
            (folder / name).unlink()
            if content is not None:
                (folder / name).write_bytes(content)
            yield name
        (folder / name).write_bytes(sound)


def assert_right_or_refused(folder, read):
    right, refusals = read(), 0
    for name in harms(folder):
        try:
            assert read() == right, name
        except ll.Error as error:
            assert name in str(error)
            refusals += 1
    assert refusals > 10


def test_a_programs_results(scene):
    def read(results):
        maps = xarray.open_zarr(results.path("maps.zarr")).depth.values
        return results["depth"].tobytes(), maps.tobytes(), results.path("summary.txt").read_text()

    loaded = scene.run("--sequential", scene.script(PROGRAM), 2)
    assert_right_or_refused(loaded.folder, lambda: read(ll.load("out")))
    assert_right_or_refused(loaded.folder, lambda: read(loaded))
    scene.run("--sequential", "model.py", 5)
    for name in "maps.zarr", "summary.txt", "depth.npy":
        with pytest.raises(ll.Error, match="has changed"):
            loaded.path(name)


def test_a_floods_results(scene):
    ll.flood.save({**POND, "keep_state": True, "gauge": [{"name": "a", "x": 55, "y": 55}]}, "pond.toml")
    scene.command("run", "--sequential", "--out", "out", "flood", "pond.toml")
    assert_right_or_refused(Path("out"), lambda: pickle.dumps(ll.flood.load("out")))


def test_a_report(scene):
    report = scene.run("--sequential", scene.script(PROGRAM), 2).folder / "report.json"
    sound = report.read_bytes()
    for content in b"", sound[:200], b"{}", b"[]", b"\xff\xfe\xfd", sound.replace(b": 1234", b": 1235"):
        report.write_bytes(content)
        for load in ll.load, ll.flood.load:
            with pytest.raises(ll.Error, match=r"report\.json is damaged"):
                load("out")


def test_results_that_are_complete_only_in_part_raise_their_error(scene):
    wild = {"name": "wild", "inflow": [{"line": [[50, 0], [50, 400]], "m3_s": 1e6}]}
    basin = {"terrain": {"rows": 4, "cols": 4, "cell_m": 100}, "edges": "closed", "duration_s": 3600}
    ll.flood.save({**basin, "member": [wild, {"name": "calm", "rain_mm_h": 30}]}, "basin.toml")
    scene.command("run", "--out", "out", "--nodes", 1, "flood", "basin.toml", code=1)
    with pytest.raises(ll.flood.FailedInPart, match="unstable") as error:
        ll.load("out")
    assert error.value.result.path("calm/depth.tif").exists()


def test_a_pickle_of_a_state():
    state = ll.flood.run({**POND, "keep_state": True}).state.with_depth(np.full((20, 20), 0.3))
    sound = pickle.dumps(state)
    for part in [it for it in state._files.values() if len(it) > 100] + [state.depth.tobytes()]:
        at = sound.index(part) + len(part) // 2
        with pytest.raises(ll.Error, match="damaged"):
            pickle.loads(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])

    class Earlier:
        """As release 0.7.0 pickled it."""

        def __reduce__(self):
            return copyreg._reconstructor, (ll.flood.State, object, None), vars(state)

    assert np.array_equal(pickle.loads(pickle.dumps(Earlier())).depth, state.depth)


def rain_m3():
    return ll.flood.run(POND).volume["rain_m3"]


def test_a_fork_takes_no_lock_from_a_thread_that_reads_a_result():
    began, may_end = threading.Event(), threading.Event()

    class Slow:
        names, not_fetched = ["volume.json"], ()

        def read(self, _):
            began.set()
            may_end.wait()
            return [b"{}"]

    with contextlib.ExitStack() as stack:
        stack.callback(may_end.set)
        threading.Thread(target=lambda: LazyResult(Slow()).volume).start()
        began.wait()
        with multiprocessing.get_context("fork").Pool(1) as pool:
            assert pool.apply_async(rain_m3).get(PATIENCE) > 0
