"""A kernel may start a run of its own, or stop in a debugger."""

import subprocess
import sys

import pytest
from conftest import COMMAND, PATIENCE
from test_program_order import both_ways, kernel, program


@both_ways
@pytest.mark.parametrize("inner", ["--sequential", "--nodes=2"])
def test_a_kernel_can_run_a_flood(scene, way, inner):
    body = f"""\
with tempfile.TemporaryDirectory() as folder:
    with open(f"{{folder}}/s.toml", "w") as file:
        print("terrain = {{ seed = 7, rows = 8, cols = 10, cell_m = 10 }}", file=file)
        print(f"duration_s = 3600\\nrain_mm_h = {{mm_h}}", file=file)
    words = ["{COMMAND}", "run", "{inner}", "--out", "out", "flood", "s.toml"]
    subprocess.run(words, cwd=folder, check=True, capture_output=True)
    h[0] = json.load(open(f"{{folder}}/out/volume.json"))["rain_m3"]"""
    before = "import json, subprocess" + kernel(body, parameters="h: ll.Fill, mm_h")
    results = scene.run(*way.split(), program(scene, before, "step(y[0], 10)\nstep(y[5], 20)"))
    assert results["y"].tolist() == pytest.approx([80, 0, 0, 0, 0, 160])


def debugged(scene, before, commands):
    script = program(scene, before, "step(y[0])\nstep(y[1])\nprint('total', flow.read(y).sum())")
    words = [sys.executable, script]
    return subprocess.run(words, input=commands * 9 + "c\n" * 99, capture_output=True, text=True, timeout=PATIENCE)


@pytest.mark.parametrize("commands", ["c\n", "p h\nn\nc\n", "n\nn\nn\nn\nc\n", "up\ndown\nr\nc\n"])
def test_a_script_goes_on_after_a_breakpoint_in_a_kernel(scene, commands):
    done = debugged(scene, kernel("part = h[:1]\nbreakpoint()\npart += 1\nh += 1"), commands)
    assert done.returncode == 0 and "total 4.0" in done.stdout, done.stderr


def test_a_view_that_the_kernel_keeps_is_refused_under_a_debugger_too(scene):
    done = debugged(scene, "kept = []" + kernel("breakpoint()\nkept.append(h)"), "c\n")
    assert "kept a view of a tile" in done.stderr
