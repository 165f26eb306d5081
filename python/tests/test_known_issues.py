"""Scripts that break a rule and are not refused."""

import subprocess

import pytest
from conftest import COMMAND
from test_program_order import kernel, program


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def is_refused(script):
    return subprocess.run([COMMAND, "run", "--nodes", "2", "--audit", "0", "--out", "out", script]).returncode == 1


@known("an array of over 64 MiB is not copied, so a task can't be tried without the changes to it")
def test_known_issue_a_maximum_in_a_very_large_array(scene):
    before = "peak = np.zeros(9 << 20)" + kernel("peak[0] = max(peak[0], h[0])", "find") + kernel("h /= peak[0]")
    assert is_refused(program(scene, before, "add.map(y, ll.each(range(1, 7)))\nfind.map(y)\nstep.map(y)"))


@known("an array that tasks change is work space as a whole, and is not compared")
def test_known_issue_data_that_differs_in_a_work_array(scene):
    before = "pad = np.random.rand(2)" + kernel("pad[0] = h[0]\nh[:] = pad.sum()")
    assert is_refused(program(scene, before, "step.map(y)"))


@known("a library's object that can't be pickled and has no attributes shows only its class")
def test_known_issue_data_that_differs_in_a_compiled_object(scene):
    before = "from scipy.sparse import csc_array, linalg\nlu = linalg.splu(csc_array(np.random.rand(1, 1)))"
    assert is_refused(program(scene, before + kernel("h[:] = lu.solve(h + 1)"), "step.map(y)"))
