"""Work arrays and compiled objects, of any size, hide neither what tasks leave nor data that differs between nodes."""

import resource

import numpy as np
import pytest
from ledgerline import _large_copy
from test_program_order import both_ways, kernel, program

LARGE = ["np.zeros(9 << 20)", "np.full(9 << 20, -1.0)", "np.zeros((2, 9 << 20), order='F')[1]"]
STEPS = "for _ in range(20):\n    step.map(y)"


@both_ways
@pytest.mark.parametrize("array", LARGE)
def test_a_maximum_in_a_very_large_array_is_found(scene, array, way):
    before = f"peak = {array}" + kernel("peak[-9] = max(peak[-9], h[0])", "find") + kernel("h /= peak[-9]")
    script = program(scene, before, "add.map(y, ll.each(range(1, 7)))\nfind.map(y)\nstep.map(y)")
    assert "`peak`, which find changes" in scene.fail(*way.split(), "--audit", 0, script)


@both_ways
def test_a_very_large_work_array_keeps_its_data_through_the_trials(scene, way):
    before = "work = np.arange(9.0 * 2**20)" + kernel("work[5] = h[0]\nh[:] = work[5] + work[-1] - work[-2]")
    assert (scene.run(*way.split(), program(scene, before, STEPS))["y"] == 20).all()


@pytest.mark.parametrize("spare", [0, 1 << 62], ids=["in a file", "with a full disk"])
def test_a_large_copy_restores_every_item(monkeypatch, spare):
    monkeypatch.setattr(_large_copy, "_SPARE", spare)
    array = np.zeros((700, 900, 3))[::-1, :, 1:].T
    array[:, :, :300] = np.random.default_rng(0).random((2, 900, 300))
    first, copy = array.copy(), _large_copy.LargeCopy(array)
    array += 1
    copy.restore(array)
    np.testing.assert_array_equal(array, first)


def test_it_takes_no_memory_for_zeros():
    array, before = np.zeros(1 << 27), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    copy = _large_copy.LargeCopy(array)
    array[5] = 1
    copy.restore(array)
    assert not array[5] and resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before < 100 << 10


# True on the first node to get there.
FIRST = "(lambda f: (f.write(b'.'), f.tell())[1] == 1)(open('count', 'ab', 0))"
BLUR = "pad[1:-1, 1:-1] = h + 1\nh[:] = pad.mean()"
DIFFERENT = {
    "one item": ("pad = np.random.rand(2)", "pad[0] = h[0]\nh[:] = pad.sum()"),
    "a whole number": ("pad = np.full(99, os.getpid(), 'f4')", "pad[0] = h[0]\nh[:] = pad[0] + pad[70]"),
    "a rim": ("pad = np.random.rand(30, 30)", BLUR),
    "one side of a rim": ("pad = np.zeros((30, 30))\npad[5:9, -1] = np.random.rand()", BLUR),
    "a rim that is unset": (f"pad = np.random.rand(30, 30) * {FIRST}", BLUR),
    "whole numbers": ("pad = np.array([-1, os.getpid()])", "pad[0] = h[0]\nh[:] = pad.sum()"),
    "beside unset items": ("pad = np.empty(9)\npad[1] = np.random.rand()", "pad[0] = 1\nh[:] = pad[:2].sum()"),
    "all of an unset array": ("pad = np.empty(2)\npad[:] = np.random.rand(2)", "pad[0] = h[0]\nh[:] = pad.sum()"),
    "a view": ("pad = np.empty(4).reshape(2, 2)\npad[:] = np.random.rand()", "pad[0] = h[0]\nh[:] = pad.sum()"),
    "in a list": ("pad = [1, np.random.rand(2)]", "pad[1][0] = h[0]\nh[:] = pad[1].sum()"),
}


@pytest.mark.parametrize("case", DIFFERENT)
def test_data_that_differs_in_a_work_array_is_named(scene, case):
    before, body = DIFFERENT[case]
    error = scene.fail("--nodes", 2, program(scene, before + kernel(body), "step.map(y)"))
    assert "the part of the variable `pad` that no task writes" in error and "differs between nodes" in error


# What holds `data`, which has four numbers, beside work space, and a kernel that adds the first of them.
TABLES = {
    "a column": ("pad = pd.DataFrame({'k': data, 'q': 0.0, 's': 'a'})", "pad['q'] = h[0] + pad['k']\nh[:] = pad.q[0]"),
    "a new column": ("pad = pd.DataFrame({'k': data})", "pad['q'] = h[0] + pad['k']\nh[:] = pad.q[0]"),
    "a cell": ("pad = pd.DataFrame({'k': data})", "pad.loc[3, 'k'] = h[0] + pad.k[0]\nh[:] = pad.k[3]"),
    "a series": ("pad = pd.Series(data)", "pad[3] = h[0] + pad[0]\nh[:] = pad[3]"),
    "a field": ("pad = np.zeros(4, 'f8, f8')\npad['f0'] = data", "pad['f1'] = h + pad['f0']\nh[:] = pad['f1'][0]"),
    "a masked array": ("pad = np.ma.array(data)", "pad[3] = h[0] + pad[0]\nh[:] = pad[3]"),
    "a data array": ("pad = xarray.DataArray(data)", "pad[3] = h[0] + pad[0]\nh[:] = pad[3]"),
    "a dataset": ("pad = xarray.Dataset({'k': ('x', data)})", "pad.k[3] = h[0] + pad.k[0]\nh[:] = pad.k[3]"),
    "a sparse matrix": ("pad = sparse.csr_matrix([data])", "pad.data[3] = h[0] + pad[0, 0]\nh[:] = pad[0, 3]"),
    "Numba's": ("import numba\npad = numba.njit(lambda a: a + 0)(data)", "pad[3] = h[0] + pad[0]\nh[:] = pad[3]"),
    "beside a table": ("pad = [data, pd.Series([1])]", "pad[0][3] = h[0] + pad[0][0]\nh[:] = pad[0][3]"),
}


def with_table(scene, case, data):
    before, body = TABLES[case]
    before = f"import pandas as pd, xarray\nfrom scipy import sparse\ndata = {data}\n{before}"
    return program(scene, before + kernel(body), f"add(y[0], 5)\n{STEPS}")


@pytest.mark.parametrize("case", TABLES)
def test_so_is_data_in_a_table_of_which_tasks_write_another_part(scene, case):
    assert "the variable `pad`" in scene.fail("--nodes", 2, with_table(scene, case, "np.random.rand(4)"))


@pytest.mark.parametrize("case", TABLES)
def test_such_a_table_is_fine_if_its_data_is_alike(scene, case):
    assert scene.run("--nodes", 3, with_table(scene, case, "np.arange(1.0, 5)"))["y"].tolist() == [25] + [20] * 5


# It gets the memory that a draw has just left.
UNSET = "np.random.random({0})\npad = np.empty({0})\n"
# What is set up, and a kernel that adds 1.
ALIKE = {
    "room to spare": (UNSET.format(500) + "pad[0] = 1", "pad[1:9] = h\nh[:] = pad[0] + pad[8]"),
    "unset corners": (
        UNSET.format((30, 30)) + "pad[1:-1, [0, -1]] = pad[[0, -1], 1:-1] = 1",
        "pad[1:-1, 1:-1] = h\nh[:] = pad[1, 1] + (pad[1:-1, 0].sum() + pad[-1, 1:-1].sum()) / 56",
    ),
    "an unset array that no task writes": (UNSET.format(50), "h += 1 if h[0] >= 0 else pad[0]"),
    "an unset array from another thread": (
        "from concurrent.futures import ThreadPoolExecutor\n"
        "pad = ThreadPoolExecutor().submit(lambda: (np.random.random(50).size, np.empty(50))[1]).result()",
        "pad[1] = h[0]\nh[:] = pad[1] + 1",
    ),
    "a rim that ends a search": (
        "pad = np.full(3, -9999.0)",
        "pad[1] = h[0]\npad[2] == -9999 or os._exit(9)\nh[:] = pad[1] + 1",
    ),
    "addresses": ("one = np.ones(1)\npad = np.array([-1, one.ctypes.data])", "pad[0] = h[0]\nh[:] = pad[0] + 1"),
    "the last result, with its key": (
        "memo = np.array([-1, np.random.rand()])",
        "if memo[0] != h[0]:\n    memo[:] = h[0], h[0] + 1\nh[:] = memo[1]",
    ),
    "indices": (
        "at, table = np.array([1.0, 0]), [0, 1]",
        "at[1] = h[0]\nint(at[0]) == 1 or os._exit(9)\nh[:] = at[1] + table[int(at[0])]",
    ),
}


@pytest.mark.parametrize("case", ALIKE)
def test_what_no_task_depends_on_may_differ(scene, case):
    before, body = ALIKE[case]
    results = scene.run("--nodes", 3, program(scene, before + kernel(body), f"add(y[0], 5)\n{STEPS}"))
    assert results["y"].tolist() == [25] + [20] * 5 and not results.report["recoveries"]


def test_each_call_may_have_a_work_array_with_other_data(scene):
    block = "for n in range(6):\n    pad = np.full(2, n + 1.0)\n    step(y[n])\n    step(y[n])"
    script = program(scene, kernel("pad[0] = h[0]\nh[:] = pad.sum()"), block)
    assert scene.run("--nodes", 3, script)["y"].tolist() == [2, 4, 6, 8, 10, 12]


@pytest.mark.parametrize(
    "made", ["linalg.splu(matrix).solve", "linalg.spilu(matrix).solve", "linalg.factorized(matrix)"]
)
@pytest.mark.parametrize("seed", ["None", "1"])
def test_a_factorization_is_compared(scene, made, seed):
    before = f"from scipy.sparse import csc_array, linalg\nvalue = np.random.default_rng({seed}).random((1, 1))\n"
    script = program(
        scene, f"{before}matrix = csc_array(value)\nsolve = {made}" + kernel("h[:] = solve(h + 1)"), "step.map(y)"
    )
    if seed == "None":
        assert "`solve" in scene.fail("--nodes", 2, script)
    else:
        assert scene.run("--nodes", 2, script)["y"] == pytest.approx(1 / np.random.default_rng(1).random())
