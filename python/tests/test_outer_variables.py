"""A kernel's outer variables are the same on every node, or the run fails."""

import numpy as np
import pytest
from test_program_order import both_ways, kernel, program

# What is set up, what the block does before each call, and how a kernel reads the draw.
DRAWS = {
    "array": ("noise = np.random.default_rng().random(8)", "", "noise[0]"),
    "in the block": ("", "shift = 2 * np.random.rand()", "shift"),
    "function": ("from random import gauss\ndef draw(): return gauss(0, 1)\nrates = {'a': draw()}", "", "rates['a']"),
    "attribute": ("c = types.SimpleNamespace(seed=None)\nc.n = np.random.default_rng(c.seed).random()", "", "c.n"),
    "in place": ("order = list(range(99))\nrandom.shuffle(order)", "", "order[0]"),
}


@pytest.mark.parametrize("draw", DRAWS)
def test_an_unseeded_draw_that_a_kernel_reads_fails_the_run(scene, draw):
    before, block, value = DRAWS[draw]
    script = program(scene, before + kernel(f"h += {value}"), f"{block}\nstep.map(y)")
    assert "the nodes walk different lists" in scene.fail("--nodes", 3, script)


@pytest.mark.parametrize("body", ["np.add(h, noise, out=h)", "stir(h, noise)"])
def test_so_does_one_that_it_passes_on(scene, body):
    before = "noise = np.zeros(1) + np.random.rand()\ndef stir(to, by): to += by"
    assert "the nodes walk different lists" in scene.fail(
        "--nodes", 3, program(scene, before + kernel(body), "step.map(y)")
    )


def test_seeded_draws_work_arrays_and_start_times_pass(scene):
    before = """
noise, began = np.random.default_rng(1).random(8), time.time()
work, spare, label = np.empty_like(noise), noise.copy(), random.random()
"""
    body = "assert time.time() > began\nwork[:] = noise + h\nnp.add(work, h, out=spare)\nh += spare[0]"
    script = program(scene, before + kernel(body), "add(y[0], 1)\nstep.map(y)")
    first = np.random.default_rng(1).random()
    np.testing.assert_allclose(scene.run("--nodes", 3, script)["y"], first + np.array([3, 0, 0, 0, 0, 0]))


@both_ways
def test_a_kernel_may_not_read_what_another_assigns(scene, way):
    before = "peak = 0" + kernel("global peak\npeak = 5\nh += 1", "find") + kernel("h += peak")
    error = scene.fail(*way.split(), program(scene, before, "find(y[0])\nstep.map(y)"))
    assert "step reads `peak`, which find assigns" in error


def test_kernels_may_share_a_cache_that_a_helper_assigns(scene):
    before = "known = None\ndef rate():\n    global known\n    known = known or 2\n    return known"
    script = program(scene, before + kernel("h += rate()", "a") + kernel("h *= rate()", "b"), "a.map(y)\nb.map(y)")
    assert scene.run("--nodes", 3, script)["y"].tolist() == [4] * 6
