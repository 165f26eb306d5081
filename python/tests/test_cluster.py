"""Scripts under the installed command."""

import os
import shutil
import subprocess
import sys

import ledgerline as ll
import pytest
import xarray
from conftest import ROOT, assert_same_bits, started


def test_kernels_see_the_script_as_it_was_when_their_task_was_added(scene):
    script = scene.script("""
        import time

        def rate(through=lambda: dt):
            return (dt + through()) / 2

        @ll.kernel
        def step(x: ll.Update, weights, options):
            time.sleep(0.002)
            x[:] = x / 2 + rate() + weights[0] + options["lift"]
            weights[0] = options["lift"] = -1

        with ll.Flow() as flow:
            x = flow.array("x", 3, tile=1)
            weights, options = np.zeros(1), {}
            for dt in range(20):
                weights[0], options["lift"] = 10 * dt, 100 * dt
                step.map(x, weights, options)
            for i in range(3):
                flow.export(flow.tile(f"own{i}", 1, group=i, init=lambda tile: tile.fill(i)))
            flow.export(x)
    """)
    results = scene.run("--nodes", 3, script)
    assert results["x"].tolist() == [sum(111 * dt / 2 ** (19 - dt) for dt in range(20))] * 3
    assert [results[f"own{i}"].item() for i in range(3)] == [0, 1, 2]
    subprocess.run([sys.executable, script], check=True)
    assert_same_bits(results, ll.load())


SET_OF_STRINGS = """
    @ll.kernel
    def stir(x: ll.Update, name):
        x[:] = x / 2 + len(name) + int(name[5:])

    with ll.Flow() as flow:
        x = flow.array("x", 4, tile=1)
        for name in {f"river{number}" for number in range(50)}:
            stir.map(x, name)
        flow.export(x)
"""


def test_a_set_of_strings_is_walked_alike_everywhere(scene, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "random")
    script = scene.script(SET_OF_STRINGS)
    assert_same_bits(scene.run("--nodes", 4, script), scene.run("--sequential", script, out="reference"))


def test_walks_that_differ_are_told_where(scene):
    scene.script(SET_OF_STRINGS)
    wrapper = scene.folder / "unsettled.sh"
    wrapper.write_text(f'#!/bin/sh\nPYTHONHASHSEED=$$ exec "{sys.executable}" "{scene.folder}/model.py"\n')
    wrapper.chmod(0o755)
    error = scene.fail("--nodes", 4, wrapper)
    assert "differ" in error and "(stir" in error


@pytest.mark.parametrize(
    ("body", "message"),
    [("raise ValueError('dry river')", "line 7, in flood"), ("np.kept = x[1:]", "kept a view")],
)
def test_a_failing_kernel_names_its_task(scene, body, message):
    script = scene.script(f"""
        @ll.kernel
        def flood(x: ll.Update, number):
            if number == 5:
                {body}

        with ll.Flow() as flow:
            flood.map(flow.array("x", 16, tile=2), ll.each(range(1, 9)))
    """)
    error = scene.fail("--nodes", 2, script)
    assert "task 5 (flood)" in error and message in error


def test_the_scripts_own_exception_is_the_runs_error(scene):
    script = scene.script("with ll.Flow() as flow:\n    open('no-such-terrain.tif')")
    assert "no-such-terrain.tif" in scene.fail("--nodes", 2, script)


def test_a_walk_that_fills_its_window_lets_kernels_run(scene):
    script = scene.script("""
        @ll.kernel
        def count(other: ll.Read, x: ll.Update):
            x[0] = other[0] + 1 if x[0] % 1000 == 0 else x[0] + 1

        with ll.Flow() as flow:
            one, x = flow.tile("one", 1, group=0), flow.tile("x", 1, group=1)
            for _ in range(100_500):
                count(one, x)
            flow.export(x)
    """)
    assert scene.run("--nodes", 3, "--workers", 2, script)["x"] == 500


def test_a_reduction_has_the_same_bits_on_any_number_of_nodes(scene):
    script = scene.script("""
        @ll.kernel
        def copy(x: ll.Read, part: ll.Fill):
            part[:] = x

        with ll.Flow() as flow:
            costs = ll.Placement.weighted(np.arange(40))
            x = flow.array("x", 40, tile=1, placement=costs, init=np.tile([1e16, 1, -1e16, 1], 10))
            total = flow.reduction("total", x)
            copy.map(x, total.parts)
            flow.export(total.sum())
    """)
    reference = scene.run("--sequential", script, out="reference")
    for nodes in (1, 2, 4):
        assert_same_bits(scene.run("--nodes", nodes, script), reference)


def test_the_command_finds_its_python_and_ends_a_script_with_its_flow(scene, monkeypatch):
    monkeypatch.setenv("PATH", os.defpath)
    script = scene.script("""
        import sys

        with ll.Flow() as flow:
            flow.report("python", sys.prefix)
        open("after", "w")
    """)
    for way in (["--nodes", 2], ["--sequential"]):
        assert scene.run(*way, script).report["python"] == sys.prefix
    assert not (scene.folder / "after").exists()


def test_a_mistake_that_ends_every_node_is_told_once_and_then_as_the_error(scene):
    told = scene.command("run", "--nodes", 4, "--out", "out", scene.script("import no_such_module"), code=1)
    assert told.count("Traceback") == 2 and told.rstrip().endswith("No module named 'no_such_module'")


def test_options_after_the_program_are_pointed_out(scene):
    assert "put options before the program" in scene.command("run", "model.py", "--out", "out", code=2)


def test_a_submitted_script_is_fetched_loaded_and_verified(scene, monkeypatch):
    # The script is one line, and its own module has to travel with it.
    shutil.copy(ROOT / "examples/python/cg.py", "solver.py")
    words = [scene.script("import solver"), "--size", 4000, "--tile", 500]
    with started("cluster", "up", "--dir", "cluster", "--machines", 3, "--cores", 2, "--memory", "1GiB") as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        scene.command("submit", "--nodes", 3, "--wait", *words)
        scene.command("fetch", 1, "--out", "fetched")
    assert_same_bits(ll.load("fetched"), scene.run("--sequential", *words))
    scene.command("verify", "--recompute", "fetched", *words)


def test_a_submitted_script_may_give_its_kernel_an_inputs_absolute_path(scene, monkeypatch):
    (rain := scene.folder / "rain.txt").write_text("2")
    script = scene.script("""
        import pathlib, sys

        @ll.kernel
        def load(x: ll.Update, paths):
            x += sum(int(open(path).read()) for path in (paths if isinstance(paths, list | tuple) else [paths]))

        with ll.Flow() as flow:
            x, text, path = flow.array("x", 3, tile=1), sys.argv[1], pathlib.Path(sys.argv[1]).resolve()
            for paths in (text, path, (text,), [text, path, bytes(path)], ll.each([text, path, text])):
                load.map(x, paths)
            flow.export(x)
    """)
    with started("cluster", "up", "--dir", "cluster", "--machines", 3, "--cores", 1, "--memory", "1GiB") as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        scene.command("submit", "--nodes", 3, "--out", "fetched", script, rain)
    assert ll.load("fetched")["x"].tolist() == [14] * 3
    assert_same_bits(ll.load("fetched"), scene.run("--sequential", script, rain))


def test_a_submitted_script_may_read_a_dataset_through_dask(scene, monkeypatch):
    xarray.Dataset({"rain": ("t", [1.0, 2, 3])}).to_zarr("rain.zarr", zarr_format=2)
    script = scene.script("""
        import sys, xarray

        forcing = xarray.open_zarr(sys.argv[1], chunks={})

        def read(tile, block):
            tile[:] = forcing.rain[block].values

        with ll.Flow() as flow:
            flow.export(flow.array("x", forcing.rain.shape, tile=1, init=read))
    """)
    with started("cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 1, "--memory", "1GiB") as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        scene.command("submit", "--nodes", 2, "--out", "fetched", script, "rain.zarr")
    assert ll.load("fetched")["x"].tolist() == [1, 2, 3]
