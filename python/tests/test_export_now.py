"""Exports that leave the nodes while the run goes on, from Python, C and Fortran."""

import subprocess
from pathlib import Path

import numpy as np
import xarray as xr
from conftest import COMMAND, PATIENCE, assert_same_bits, compile_with, open_bug, started
from test_requirements import until

SCRIPT = """
import os, time

@ll.kernel
def add(h: ll.Update):
    time.sleep(0.001)
    h += 1

with ll.Flow() as flow:
    array, grid = flow.array("y", 6, tile=1), flow.grid("u", (2, 3, 5), block=2)
    maps = flow.dataset("maps", (10, 0, 0, 0, -10, 0))
    for step in range(40):
        for name, data in {"array": array, "tile": array[5], "grid": grid}.items():
            flow.export_now(data, f"{name}{step}")
        maps.export_now(step, second=(grid, 1))
        add.map(array)
        grid.sweep(add)
        if step == 9 and os.path.exists("weak"):
            raise ValueError("the dam broke")
"""

C = r"""
#include <ledgerline.h>
#include <stdio.h>

static int add(const ll_view *views, size_t count, const void *arg) {
    (void)count, (void)arg;
    return ++*(int *)views[0].data < 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_tile level = ll_declare(flow, "level", sizeof(int), 1, NULL, NULL, 0);
    for (int step = 1; step <= 3; step++) {
        char file[32];
        snprintf(file, sizeof file, "level%d.bin", step);
        ll_task(flow, "add", add, &(ll_access){level, LL_UPDATE}, 1, NULL, 0);
        ll_begin_export_now(flow);
        ll_write_file(flow, file, &(int){7}, sizeof(int));
        ll_export(flow, level, file, sizeof(int));
        ll_end_export_now(flow);
    }
    return ll_close(flow);
}
"""

FORTRAN = """
program note
  use, intrinsic :: iso_c_binding
  use ledgerline
  type(c_ptr) :: flow
  flow = ll_open()
  call ll_begin_export_now(flow)
  call ll_write_file(flow, "note.txt" // c_null_char, "dry", 3_c_size_t)
  call ll_end_export_now(flow)
  if (ll_close(flow) /= 0) error stop
end program
"""


def test_an_export_now_has_the_value_of_its_call_through_a_loss(scene):
    script = scene.script(SCRIPT)
    reference, survivor = scene.run("--sequential", script), scene.run_and_lose_a_node(script)
    assert survivor.report["recoveries"] >= 1
    assert_same_bits(reference, survivor)
    for step in range(40):
        for name, shape in {"array": 6, "tile": 1, "grid": (2, 3, 5)}.items():
            np.testing.assert_array_equal(survivor[f"{name}{step}"], np.full(shape, float(step)), strict=True)
    found = xr.open_dataset(survivor.folder / "maps.zarr", engine="zarr")
    np.testing.assert_array_equal(found.second, [np.full((3, 5), step) for step in range(40)])


def test_a_script_that_fails_leaves_its_early_exports_apart(scene):
    Path("weak").touch()
    assert "the dam broke" in scene.fail("--sequential", scene.script(SCRIPT))
    np.testing.assert_array_equal(np.load("out/ledgerline-partial/grid9.npy"), np.full((2, 3, 5), 9))
    assert not [*Path("out").glob("*.npy"), *Path("out").rglob("grid10.npy")]


ODD_CALL = """
import os, time

@ll.kernel
def put(x: ll.Write, value: int):
    x[:] = value

@ll.kernel
def compare(theirs: ll.Read, same: ll.Write, ours: int):
    same[:] = theirs == ours

@ll.kernel
def pause(x: ll.Update):
    time.sleep(3)

with ll.Flow() as flow:
    same, theirs = flow.tile("same", 1, group=0), flow.tile("theirs", 1, group=1)
    # Nodes compare their lists ever less often.
    for _ in range(8200):
        put(theirs, 0)
    put(theirs, os.getpid())
    compare(theirs, same, os.getpid())
    flow.export_now(same, "same")
    pause(same)
    flow.read(same)
"""


def test_nothing_is_exported_that_came_of_another_nodes_different_call(scene):
    assert "different lists" in scene.fail("--nodes", 2, "--audit", 0, scene.script(ODD_CALL))
    assert not [*Path("out").rglob("same.npy")]


def test_c_exports_a_value_at_each_step(scene, built):
    Path("program.c").write_text(C)
    folder = scene.run("--nodes", 2, compile_with(built, Path("program.c"))).folder
    assert [np.fromfile(folder / f"level{step}.bin", "i4").tolist() for step in (1, 2, 3)] == [[7, 1], [7, 2], [7, 3]]


def test_fortran_has_the_same_calls(scene, built):
    Path("program.f90").write_text(FORTRAN)
    assert (scene.run("--nodes", 2, compile_with(built, Path("program.f90"))).folder / "note.txt").read_text() == "dry"


def own_odd_call(scene, meanwhile):
    """No node gets past `pause` until an early part has been kept."""
    is_kept = "while not glob.glob('out/.ledgerline-state/*/disks-*/early/*'): time.sleep(0.05)"
    script = ODD_CALL.replace("compare(theirs, same, os.getpid())", f"put(same, os.getpid()); {meanwhile}")
    script = scene.script("import glob" + script.replace("time.sleep(3)", is_kept))
    return scene.fail("--nodes", 2, "--audit", 0, "--save-every", "never", script)


def test_nodes_compare_their_calls_at_each_early_export(scene):
    assert "by position 8204, where node" in own_odd_call(scene, "pass")


def test_nothing_is_exported_that_came_of_a_nodes_own_different_call(scene):
    assert "different lists" in own_odd_call(scene, "pause(theirs)")
    assert not [*Path("out").rglob("same.npy")]


TWO_TRIES = """
import os, sys, time

@ll.kernel
def wait(x: ll.Update):
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.02)

with ll.Flow() as flow:
    halves, thirds = flow.array("halves", 6, tile=3, init=2), flow.array("thirds", 6, tile=2, init=3)
    flow.export_now(thirds if os.path.exists(sys.argv[1]) else halves, "early")
    wait(last := flow.tile("last", 1))
    flow.export(last)
"""


@open_bug
def test_known_issue_two_tries_that_part_within_an_early_file_leave_a_run_that_cant_be_fetched(scene, monkeypatch):
    def fetch(out):
        return subprocess.run([COMMAND, "fetch", "1", "--out", out], capture_output=True, text=True, timeout=PATIENCE)

    up = "cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 1, "--memory", "1GiB", "--silence", PATIENCE
    with started(*up) as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        mended = Path("mended").resolve()
        options = "--output=mended", "--nodes", 1, "--save-every", "never"
        scene.command("submit", *options, scene.script(TWO_TRIES), mended)
        until(lambda: fetch("first") and [*Path("first").rglob("early.npy")])
        scene.command("cancel", 1)
        mended.touch()
        scene.command("resume", 1, "--wait")
        done = fetch("out")
    assert "twice" not in done.stderr, "known issue"
    assert np.load("out/early.npy").tolist() == [3] * 6
