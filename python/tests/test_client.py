"""`ll.Cluster` against a standing cluster, from a script and from a notebook."""

import base64
import concurrent.futures
import contextlib
import json
import pickle
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
import typing
from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
import rasterio
import xarray
from conftest import PATIENCE, ROOT, open_bug, started
from floods import assert_same_results
from ledgerline._command import Options
from ledgerline.flood import Raster
from test_requirements import until

ROW, COLUMN = np.mgrid[:40, :60]
HEIGHTS = 20 - 0.02 * COLUMN + 0.03 * abs(ROW - 20)
RAIN = {
    "terrain": Raster(HEIGHTS, 2, west=400_000, south=300_000, crs="EPSG:27700"),
    "manning": 0.02 + ROW / 1000,
    "rain_mm_h": 100,
    "duration_s": 120,
    "gauge": [{"name": "pond", "x": 400_061, "y": 300_041}],
}
# It goes on until the file that its argument names is there.
GATED = """
    import os, sys, time

    @ll.kernel
    def linger(x: ll.Fill):
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.02)
        x[:] = 7

    with ll.Flow() as flow:
        print("at the gate", flush=True)
        linger(x := flow.tile("x", 1))
        flow.export(x)
"""


@pytest.fixture(scope="module")
def settings(tmp_path_factory):
    folder = tmp_path_factory.mktemp("standing") / "cluster"
    with started("cluster", "up", "--dir", folder, "--machines", 2, "--cores", 2, "--memory", "1GiB") as export:
        yield {"LEDGERLINE_CLUSTER": export.partition("=")[2], "LEDGERLINE_CREDENTIALS": str(folder / "admin.pem")}


@pytest.fixture
def cluster(settings, monkeypatch):
    for name, value in settings.items():
        monkeypatch.setenv(name, value)
    return ll.Cluster()


def test_a_dict_gives_the_bits_of_a_local_run_and_leaves_and_prints_nothing(cluster, scene, capfd):
    Path("rain.csv").write_text("time_s,rain_mm_h\n0,100\n60,20\n120,0\n")
    scenario = {**RAIN, "rain_mm_h": "rain.csv"}
    run = cluster.submit(scenario, nodes=2, priority="low")
    assert [path.name for path in scene.folder.iterdir()] == ["rain.csv"]
    result, right = run.result(), ll.flood.run(scenario)
    assert_same_results(result, right)
    assert_same_results(pickle.loads(pickle.dumps(result)), right)
    assert (result.notes, result.report["steps"]) == (right.notes, right.report["steps"])
    status = cluster.run(run.number).status()
    assert [status[key] for key in ("state", "node_count", "priority", "name")] == ["complete", 2, "low", "flood"]
    assert capfd.readouterr() == ("", "")
    run.remove()
    assert run.number not in [status["run"] for status in cluster.runs()]


def test_a_saved_dict_is_fetched_as_the_command_does_and_verified(cluster, scene):
    ll.flood.save(RAIN, "rain.toml")
    run = cluster.submit("rain.toml")
    assert [*run.fetch("some", only="max_*.tif").maps] == ["max_depth", "max_hazard", "max_level", "max_speed"]
    assert_same_results(run.fetch("all"), ll.flood.run(RAIN))
    scene.command("verify", "--recompute", "all", "flood", "rain.toml")
    with Path("all/depth.tif").open("ab") as file:
        file.write(b"more")
    with pytest.raises(ll.Error, match="damaged"):
        ll.flood.load("all").maps["depth"]
    with Path("rain-inputs/0.array").open("r+b") as file:
        file.truncate(1000)
    with pytest.raises(ValueError, match="cut short"):
        ll.flood.run(tomllib.loads(Path("rain.toml").read_text()))


def test_a_scripts_files_are_fetched_only_when_they_are_used(cluster, scene):
    script = scene.script("""
        import sys

        with ll.Flow() as flow:
            x = flow.grid("x", (20, 30), block=8, init=float(sys.argv[1]))
            flow.export_now(x, "early")
            flow.export(x)
            flow.dataset("maps", (1, 0, 0, 0, -1, 0)).export(level=x)
            flow.report("answer", 42)
    """)
    run = cluster.submit(script, 2.5, nodes=2)
    results = run.result()
    folder = results.folder
    assert [*results] == ["early", "x"] and "x" in results and not [*folder.iterdir()]
    assert results["early"].tolist() == [[2.5] * 30] * 20 and [*folder.iterdir()] == [folder / "early.npy"]
    assert xarray.open_zarr(results.path("maps.zarr"))["level"].sum() == 1500 and results.report["answer"] == 42
    run.remove()
    assert results["early"].sum() == 1500
    with pytest.raises(ValueError, match=f"run {run.number}"):
        results["x"]
    maps = xarray.open_zarr(results.path("maps.zarr"))
    del results
    assert maps["level"].sum() == 1500


def test_copies_go_with_their_result_or_with_the_process_if_their_path_is_known(cluster, scene):
    run = cluster.submit(scene.script("with ll.Flow() as flow:\n    flow.export(flow.tile('x', 1, init=7))"), nodes=1)
    results = run.result()
    folder = results.folder
    assert results["x"] == 7
    del results
    assert not folder.exists()
    code = f"import ledgerline as ll; print(ll.Cluster().run({run.number}).result().path('x.npy').resolve(True))"
    path = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout.strip()
    assert not Path(path).parent.exists()


def test_what_was_not_fetched_never_reads_as_empty(cluster):
    run = cluster.submit({**RAIN, "keep_state": True})
    some = run.fetch("some", only="depth.tif")
    for result in some, ll.flood.load("some"), pickle.loads(pickle.dumps(some)):
        assert [*result.maps] == ["depth"] and result.maps["depth"].any() and "depth.tif" in repr(result)
        for use in "state", "volume", "picture", "maps.get('max_depth')", "readings.keys().__len__()":
            with pytest.raises(ll.Error, match="was not fetched"):
                eval(f"result.{use}")
    with pytest.raises(ll.Error, match="was not fetched"):
        _ = run.fetch("half", only="state/state.json").state
    assert run.fetch("state", only="state/*").state.time_s == 120
    ensemble = cluster.submit({**RAIN, "member": [{"name": "a"}, {"name": "b"}]}).fetch("one", only="a/*")
    assert [*ensemble.members] == ["a"] and ensemble.members["a"].volume["rain_m3"] > 0
    with pytest.raises(ll.Error, match=r"b/volume\.json"):
        _ = ensemble.members["b"].volume


def test_a_progress_function_or_a_signals_handler_may_call_the_cluster(cluster, scene):
    gate = scene.folder / "gate"
    run = cluster.submit(scene.script(GATED), gate, output=gate, unwatched=True, nodes=1)
    with pytest.raises(ll.RunFailed, match="was cancelled"):
        run.wait(progress=lambda _: run.cancel())
    run.resume(output=gate)
    before = signal.signal(signal.SIGUSR1, lambda *_: run.cancel())
    try:
        with pytest.raises(ll.RunFailed, match="was cancelled"):
            run.wait(progress=lambda _: threading.Thread(target=signal.raise_signal, args=[signal.SIGUSR1]).start())
    finally:
        for thread in threading.enumerate():
            if "raise_signal" in thread.name:
                thread.join()
        signal.signal(signal.SIGUSR1, before)


def test_a_dicts_own_files_are_shipped_from_a_shared_folder(cluster, scene):
    Path("rain.csv").write_text("time_s,rain_mm_h\n0,100\n120,0\n")
    scenario = {**RAIN, "rain_mm_h": "rain.csv"}
    assert_same_results(cluster.submit(scenario, shared=scene.folder).result(), ll.flood.run(scenario))


def test_a_token_knows_an_equal_dict(cluster):
    frame = 30.0 + ROW
    first = {**RAIN, "rain_mm_h": [(0, frame), (60, frame)]}
    again = dict(reversed({**RAIN, "rain_mm_h": [(0, frame), (60, frame.copy())]}.items()))
    assert cluster.submit(first, token="equal").number == cluster.submit(again, token="equal").number


@open_bug
def test_known_issue_a_token_tells_a_whole_number_from_an_equal_float(cluster):
    first = cluster.submit({**RAIN, "duration_s": 120}, token="whole")
    try:
        again = cluster.submit({**RAIN, "duration_s": 120.0}, token="whole")
    except ValueError as refusal:
        assert "token" not in str(refusal), "known issue"
        raise
    assert again.number == first.number


def test_an_interruption_of_the_clean_up_gives_the_token_and_leaves_no_file(cluster, scene, monkeypatch):
    def interrupted(*_, **__):
        monkeypatch.setattr(shutil, "rmtree", remove)
        raise KeyboardInterrupt

    remove = shutil.rmtree
    monkeypatch.setattr(shutil, "rmtree", interrupted)
    with pytest.raises(KeyboardInterrupt) as stopped:
        cluster.submit(RAIN, name="late")
    assert not [*scene.folder.iterdir()]
    (queued,) = (status["run"] for status in cluster.runs() if status["name"] == "late")
    assert cluster.submit(RAIN, name="late", token=stopped.value.token).number == queued


def test_submissions_with_one_token_are_one_run(cluster, scene):
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        runs = list(pool.map(lambda _: cluster.submit(RAIN, token="tuesday"), range(4)))
    assert len({run.number for run in runs}) == 1 and not [*scene.folder.iterdir()]
    with pytest.raises(ValueError, match="token"):
        cluster.submit({**RAIN, "manning": 0.03 + ROW / 1000}, token="tuesday")
    assert cluster.submit(RAIN).number != runs[0].number


def test_a_submission_that_gets_no_answer_or_is_interrupted_gives_its_token(cluster, scene):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        address = f"127.0.0.1:{silent.getsockname()[1]}"

        def interrupt():
            with silent.accept()[0]:
                signal.raise_signal(signal.SIGINT)

        with interruptible(), pytest.raises(KeyboardInterrupt) as stopped:
            threading.Thread(target=interrupt).start()
            ll.Cluster(address, patience=PATIENCE).submit(RAIN)
        with pytest.raises(ll.NoAnswer, match="may be queued") as unanswered:
            ll.Cluster(address, patience=0.1).submit(RAIN)
    assert stopped.value.token != unanswered.value.token and not [*scene.folder.iterdir()]
    assert len({cluster.submit(RAIN, token=stopped.value.token).number for _ in range(2)}) == 1


@contextlib.contextmanager
def interruptible():
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, before)


def test_a_run_outlasts_a_time_out_and_an_interruption_and_can_be_cancelled_and_resumed(cluster, scene):
    gate = scene.folder / "gate"
    run = cluster.submit(scene.script(GATED), gate, output=gate, unwatched=True, nodes=2)
    assert next(line for line in run.follow() if line.printed).text == "at the gate"
    with pytest.raises(TimeoutError, match="goes on"):
        run.result(timeout=0.1)
    with interruptible(), pytest.raises(KeyboardInterrupt):
        run.wait(progress=lambda _: threading.Thread(target=signal.raise_signal, args=[signal.SIGINT]).start())
    assert run.status()["ended"] is None
    run.cancel()
    with pytest.raises(ll.RunFailed, match="was cancelled") as failure:
        run.result()
    assert failure.value.status["resumable"]
    gate.touch()
    run.resume()
    assert run.result()["x"] == 7 and run.wait(timeout=0)["exit_code"] == 0
    assert "at the gate" in [line.text for line in run.logs()] and run.node_log(0)


# A task holds node 0's part of a save back. Meanwhile a thread prints what the file `say` holds, once that is there.
PRINTS_DURING_A_SAVE = """
    import threading, time
    from pathlib import Path

    def when_there(name):
        while not (path := Path('GATES', name)).exists():
            time.sleep(0.02)
        return path.read_text()

    @ll.kernel
    def linger(x: ll.Update, gate: str):
        print("before", gate)
        when_there(gate)
        print("after", gate)

    with ll.Flow() as flow:
        threading.Thread(target=lambda: print(when_there("say")), daemon=True).start()
        x, y = flow.tile("x", 1), flow.tile("y", 1, group=1)
        linger(y, "save")
        for gate in "go", "say", "end":
            linger(x, gate)
        flow.read(x)
"""


def test_a_line_is_withdrawn_if_a_copy_rots_between_two_machines_parts_of_a_save(cluster, settings, scene):
    (gates := scene.folder / "gates").mkdir()
    Path("rain").write_text("12 mm")
    options = {"nodes": 2, "save_every": 0.2, "input": "rain", "unwatched": True, "audit": 0}
    run = cluster.submit(scene.script(PRINTS_DURING_A_SAVE.replace("GATES", str(gates))), **options)
    next(line for line in run.follow() if line.text == "before go")
    machines = Path(settings["LEDGERLINE_CREDENTIALS"]).parent
    (gates / "save").touch()
    until(lambda: any(machines.glob(f"*/runs/{run.number}/node-1/saves/1.*.manifest")))
    (copy,) = machines.glob(f"{run.status()['nodes'][1]['machine']}/runs/{run.number}/files/**/rain")
    copy.chmod(0o600)
    copy.write_text("92 mm")
    (gates / "said").write_text("92 mm")
    (gates / "said").rename(gates / "say")
    next(line for line in run.follow() if line.text == "92 mm")
    (gates / "go").touch()
    with pytest.raises(ll.RunFailed, match="rain") as failure:
        run.wait()
    marks = {line.text: line.withdrawn for line in run.logs() if line.printed}
    assert failure.value.status["tasks_saved"] == 2
    assert marks["92 mm"] and marks["after say"] and not marks["before go"] and not marks["after go"]


@pytest.mark.usefixtures("cluster")
def test_a_timeout_holds_on_a_cluster_that_is_silent_at_the_call():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        run = ll.Run(ll.Cluster(f"127.0.0.1:{silent.getsockname()[1]}", patience=PATIENCE), 1)
        with pytest.raises(TimeoutError, match="has not answered within 1 s"):
            run.wait(timeout=1)


def test_mistakes_are_exceptions(cluster, scene, monkeypatch):
    with pytest.raises(ValueError, match=r"^scenario\['manning'\]: .*-1"):
        cluster.submit({**RAIN, "manning": np.where(ROW == 3, -1, 0.03)})
    with pytest.raises(ValueError, match=r"^scenario\['maning'\]: unknown field"):
        cluster.submit({**RAIN, "maning": 0.03})
    with pytest.raises(ValueError, match="--nodes"):
        cluster.submit(RAIN, nodes=0)
    with pytest.raises(TypeError, match="--node"):
        cluster.submit(RAIN, node=2)
    with pytest.raises(ValueError, match="9999"):
        cluster.run(9999)
    assert not [*scene.folder.iterdir()]
    with pytest.raises(ll.RunFailed, match="ZeroDivisionError") as failure:
        cluster.submit(scene.script("1 / 0"), nodes=1).wait()
    assert failure.value.status["exit_code"] == 1
    monkeypatch.delenv("LEDGERLINE_CLUSTER")
    with pytest.raises(ValueError, match="LEDGERLINE_CLUSTER"):
        ll.Cluster()


def test_a_failed_run_keeps_the_end_of_its_trace(cluster, scene):
    script = scene.script("""
        import sys

        @ll.kernel
        def step(x: ll.Update, other: ll.Read, number):
            assert number != int(sys.argv[1])

        with ll.Flow() as flow:
            x = flow.array("x", 2, tile=1)
            step(x[1], x[0], 1)
            for number in range(2, 6001):
                step(x[0], x[1], number)
    """)
    scene.fail("--nodes", 2, "--trace", script, 6000)
    run = cluster.submit(script, 6000, nodes=2, trace=True)
    with pytest.raises(ll.RunFailed, match="task 6000"):
        run.wait()
    here = json.loads(Path("out/.ledgerline-state/logs/trace.json").read_text())
    for events in here, run.trace(), json.loads(scene.command("logs", run.number, "--trace")):
        assert [it["args"]["task"] for it in events if it["name"] == "step" and it["pid"] == 0] == [*range(1001, 6001)]
    run = cluster.submit(script, 0, nodes=2, trace=True)
    assert len(json.loads((run.fetch("whole").folder / "trace.json").read_text())) > 6000
    with pytest.raises(ValueError, match="a complete one has them in its results"):
        run.trace()


def test_the_trace_of_a_run_that_hangs_has_what_its_nodes_have_done(cluster, scene):
    gate = scene.folder / "gate"
    script = scene.script(
        GATED.replace("        linger(x", '        flow.tile("first", 1, init=lambda tile: None)\n        linger(x')
    )
    run, deadline = (
        cluster.submit(script, gate, output=gate, unwatched=True, nodes=1, trace=True),
        time.monotonic() + PATIENCE,
    )
    events = []
    while not events and time.monotonic() < deadline:
        with contextlib.suppress(ValueError):
            events = run.trace()
    run.cancel()
    assert [event["args"]["task"] for event in events if event["ph"] == "X"] == [0] and run.trace() == events


def test_each_typed_option_is_the_commands(scene):
    offered = set(re.findall(r"^ +--([a-z-]+)", scene.command("submit", "--help"), re.MULTILINE))
    assert {key.replace("_", "-") for key in typing.get_type_hints(Options)} <= offered


def test_an_ensemble_that_fails_in_part_gives_its_other_members(cluster):
    basin = {"terrain": {"rows": 4, "cols": 4, "cell_m": 100}, "edges": "closed", "duration_s": 3600}
    wild = {"name": "wild", "inflow": [{"line": [[50, 0], [50, 400]], "m3_s": 1e6}]}
    with pytest.raises(ll.flood.FailedInPart, match='"wild": the flow turned unstable') as error:
        cluster.submit(basin | {"member": [wild, {"name": "calm", "rain_mm_h": 30}]}).result()
    assert [*error.value.result.members] == ["calm"]
    assert error.value.result.members["calm"].maps["depth"].mean() == pytest.approx(0.03)


def test_a_state_goes_from_here_to_the_cluster_and_back(cluster):
    first = ll.flood.run({**RAIN, "duration_s": 40, "keep_state": True})
    second = cluster.submit({**RAIN, "duration_s": 80, "keep_state": True, "continue_from": first.state}).result()
    assert_same_results(ll.flood.run({**RAIN, "continue_from": second.state}), ll.flood.run(RAIN))
    changed = {**RAIN, "continue_from": second.state.with_depth(0.2 * (COLUMN < 9))}
    assert_same_results(cluster.submit(changed, nodes=2).result(), ll.flood.run(changed))


def test_the_manuals_forecast_cycle_and_calibration_work(cluster):
    section = (ROOT / "docs/python-client.md").read_text().partition("## A forecast cycle")[2]
    names = {}
    for code in re.findall(r"```python\n(.*?)```", section, re.DOTALL):
        exec(code, names)
    assert names["state"].time_s == 1800 and names["forecast"].maps["max_depth"].max() > 1
    assert names["best"] == 0.04


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
def test_a_notebook_submits_a_flood_and_shows_its_progress_and_its_map(cluster, scene, monkeypatch):
    manager = pytest.importorskip("jupyter_client.manager")
    for name in ("IPYTHONDIR", "JUPYTER_DATA_DIR", "JUPYTER_RUNTIME_DIR"):
        monkeypatch.setenv(name, str(scene.folder / "jupyter"))
    kernel, client = manager.start_new_kernel(startup_timeout=PATIENCE)

    def cell(code, on_output=lambda output: None):
        outputs = []

        def take(message):
            if message["msg_type"] not in ("status", "execute_input"):
                outputs.append({"kind": message["msg_type"], **message["content"]})
                on_output(outputs[-1])

        client.execute_interactive(code, output_hook=take, timeout=PATIENCE, stop_on_error=False)
        return outputs

    def interrupt_at_a_map(output):
        if "<img" in output.get("data", {}).get("text/html", "") and not pictures:
            pictures.extend(re.findall('base64,([^"]*)', output["data"]["text/html"]))
            kernel.interrupt_kernel()

    def size(picture):
        with rasterio.MemoryFile(base64.b64decode(picture)) as file, file.open() as image:
            return image.read().shape[1:]

    pictures = []
    try:
        shown = cell("""
            import ledgerline as ll, numpy as np
            cluster = ll.Cluster()
            rain = {"terrain": ll.flood.Raster(np.tile(np.linspace(2, 1, 60), (40, 1)), 5), "rain_mm_h": 200}
            cluster.submit({**rain, "duration_s": 600}, name="<b>").result()
        """)
        progress, result = shown[-2:]
        assert shown[0]["kind"] == "display_data" and len({it["transient"]["display_id"] for it in shown[:-1]}) == 1
        assert '<progress value="1.000">' in progress["data"]["text/html"], json.dumps(shown)
        assert "(&lt;b&gt;): complete" in progress["data"]["text/html"]
        rows, columns = size(result["data"]["image/png"])
        assert columns >= 60 and rows >= 40

        # Its first map comes at once, in a dry spell, and its end only after many minutes.
        endless = {"duration_s": 2e7, "rain_mm_h": [(0, 0), (1e6, 200)], "output_every_s": 1e6}
        endless["solver"] = {"max_dt_s": 3600}
        shown = cell(f"run = cluster.submit(rain | {endless})\nrun.wait()", interrupt_at_a_map)
        assert shown[-1]["ename"] == "KeyboardInterrupt", shown[-1]
        assert min(size(pictures[0])) > 1
        assert "cancelled" in cell("run.cancel()\nrun")[-1]["data"]["text/html"]
    finally:
        client.stop_channels()
        kernel.shutdown_kernel(now=True)
