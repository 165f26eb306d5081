"""Padding, threads, forks and reports don't make one way of running a script differ from another."""

import os
import subprocess
import sys
from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
from conftest import assert_same_bits
from test_program_order import both_ways, kernel, program

RECORD = "np.dtype([('id', 'i4'), ('x', 'f8')], align=True)"
# Each run of it puts other bytes into the padding, as NumPy's temporaries may.
SCRIBBLE = """
def scribble(h, *rest):
    junk = np.frombuffer(bytearray(os.urandom(h.nbytes)), h.dtype).reshape(h.shape)
    if h.dtype.names:
        junk["id"], junk["x"] = 1, 2
    else:
        junk.view("u2")[..., 4::8], junk.view("u8")[..., ::2] = 0x3FFF, 1 << 63
    h.view("u1")[...] = junk.view("u1")
"""


@pytest.mark.parametrize("dtype", [RECORD, "np.longdouble"], ids=["records", "long doubles"])
def test_padding_is_cleared_after_every_kind_of_task(scene, dtype):
    if dtype != RECORD and np.finfo(np.longdouble).nmant != 63:
        pytest.skip("long doubles have padding on x86 alone")
    before = SCRIBBLE + kernel("scribble(h)", parameters="h: ll.Fill") + kernel("scribble(h)", "sweep")
    block = f"""
        flow.array("first", 6, {dtype}, tile=2, init=scribble)
        step.map(y := flow.array("filled", 6, {dtype}, tile=2))
        flow.reduction("parts", y, dtype={dtype}).combine(scribble)
        flow.grid("still", (2, 4), {dtype}, block=2, init=scribble)
        flow.grid("swept", (2, 4), {dtype}, block=2).sweep(sweep)
    """
    script = program(scene, before, block)
    assert_same_bits(scene.run("--sequential", script, out="alone"), scene.run("--nodes", 2, script))


def test_a_pure_kernel_gets_one_openmp_thread(scene, monkeypatch):
    Path("team.c").write_text("#include <omp.h>\nvoid team(double *y) { *y = omp_get_max_threads(); }")
    subprocess.run(["cc", "-fopenmp", "-shared", "-fPIC", "team.c", "-o", "team.so"], check=True)
    monkeypatch.setenv("OMP_NUM_THREADS", "2")
    before = "import ctypes\nteam = ll.compiled(ctypes.CDLL('./team.so').team, pure=True, y=ll.Fill)"
    assert (scene.run("--nodes", 2, "--workers", 2, program(scene, before, "team.map(y)"))["y"] == 1).all()


@pytest.mark.parametrize("imported", ["before", "inside"])
def test_numba_has_one_thread_inside_a_flow(scene, imported, monkeypatch):
    monkeypatch.setenv("NUMBA_NUM_THREADS", "2")
    before = "import numba" * (imported == "before") + kernel("import numba\nh += numba.get_num_threads()")
    script = program(scene, before, "step.map(y)")
    script.write_text(script.read_text() + "\nimport numba\nassert numba.njit(lambda: 1)()")
    subprocess.run([sys.executable, script], check=True)
    assert (ll.load()["y"] == 1).all() and (scene.run("--nodes", 2, script)["y"] == 1).all()


@pytest.mark.parametrize("chosen", [{}, {"OMP_NUM_THREADS": "2"}, {"OPENBLAS_NUM_THREADS": "2"}], ids=str)
def test_what_comes_above_the_flow_has_the_commands_threads(scene, chosen, monkeypatch):
    for name in [name for name in os.environ if name.endswith("_NUM_THREADS")]:
        monkeypatch.delenv(name)
    for name, count in chosen.items():
        monkeypatch.setenv(name, count)
    # NumPy's BLAS is loaded before Ledgerline, and SciPy's after it.
    before = (
        "import scipy.linalg, threadpoolctl\ncounts = [it['num_threads'] for it in threadpoolctl.threadpool_info()]"
    )
    script = program(scene, before, "flow.report('counts', counts)")
    subprocess.run([sys.executable, script], check=True)
    assert ll.load().report["counts"] == scene.run("--sequential", script).report["counts"]


def test_a_forked_child_keeps_an_output_as_it_was(scene):
    body = """h[:] = other + 1
reader, writer = os.pipe()
if not (child := os.fork()):
    os.read(reader, 1)
    os._exit(int((h != other + 1).any()))
h += 1
os.write(writer, b".")
assert not os.waitpid(child, 0)[1], "the child saw a later write"
os.close(reader), os.close(writer)"""
    block = """
        y = flow.array("z", 2 << 15, tile=1 << 15)
        for _ in range(20):
            step.map(y[[0, 1]], y[[1, 0]])
    """
    script = program(scene, kernel(body, parameters="h: ll.Update, other: ll.Read"), block)
    assert scene.run("--nodes", 2, script)["y"].max() == 80


@both_ways
def test_a_report_keeps_every_bit_of_its_numbers(scene, way):
    made = "np.random.default_rng(1).random(1000) * 10.0 ** np.random.default_rng(2).integers(-12, 12, 1000)"
    block = f"flow.report('x', {made})\nflow.report('ends', [-(2**63), 2**64 - 1])"
    report = scene.run(*way.split(), program(scene, block=block)).report
    assert report["x"] == eval(made).tolist() and report["ends"] == [-(2**63), 2**64 - 1]


def test_a_report_refuses_a_whole_number_that_it_would_round(scene):
    assert "at most 64 bits" in scene.fail("--sequential", program(scene, block="flow.report('a', {'seed': 2**64})"))
