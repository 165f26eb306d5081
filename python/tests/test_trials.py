"""The reruns that test a task's variables never disturb a correct script, and find what an incorrect one leaves."""

from pathlib import Path

import numpy as np
import pytest
import xarray
from test_program_order import both_ways, kernel, program

WORK = "work = np.zeros(8)\n"
DAYS = "days = np.arange(30.0)\n"
EACH_DAY = "for t in range({}):\n    step.map(y)"


@both_ways
@pytest.mark.parametrize(
    "days",
    [
        "days = {0: 0, 1: 1, 20: 20, 300: 300, 4000: 4000}\ndel days[0]",
        "import collections\ndays = collections.deque([1, 20, 300, 4000])",
        "days = {*range(99), 300, 4000}\ndays -= {*range(99)} - {1, 20}",
    ],
    ids=["dict", "deque", "set"],
)
def test_a_loop_over_what_a_kernel_reads_sees_every_item(scene, days, way):
    before = WORK + days + kernel("work[:] = day * (day in days)\nh += work[0]", parameters="h: ll.Update, day")
    script = program(scene, before, "for day in days:\n    step.map(y, day)")
    assert (scene.run(*way.split(), script)["y"] == 4321).all()


def test_no_pure_task_sees_a_trial(scene):
    # A trial empties the cache. The pure task lasts until it has seen one, or has had every chance to.
    before = """
        import threading
        cache, began, tried = {}, threading.Event(), threading.Event()

        @ll.kernel
        def step(h: ll.Update):
            if began.is_set() and not cache:
                tried.set()
            h += cache.setdefault("rate", 1)

        @ll.kernel(pure=True)
        def slow(h: ll.Update):
            began.set()
            h += 100 * tried.wait(1)
    """
    block = "step.map(y)\nslow(y[0])\nadd(y[1], 0)\nbegan.wait()"
    assert scene.run("--nodes", 1, "--audit", 0, program(scene, before, block))["y"].tolist() == [1] * 6


@both_ways
@pytest.mark.parametrize(("change", "size"), [("n = size", "n"), ("setup['n'] = size", "setup['n']")])
def test_a_task_is_never_run_with_the_variables_of_another_call(scene, change, size, way):
    body = f"len(h) == {size} or os._exit(9)\nwork[: len(h)] = h + 1\nh[:] = work[: len(h)]"
    block = f"""
        for size in (2, 4, 8):
            {change}
            y = flow.array(f"y{{size}}", 6 * size, tile=size)
            for _ in range(9):
                step.map(y)
    """
    results = scene.run(*way.split(), program(scene, WORK + "setup = {}" + kernel(body), block))
    assert (results["y"] == 9).all() and not results.report["recoveries"]


# What is set up, a kernel that adds 1, and the block.
RIGHT = {
    "a spline": (
        DAYS + "from scipy.interpolate import UnivariateSpline\nrating = UnivariateSpline(days, days**0.5)",
        "h += rating(h) > -9",
        EACH_DAY.format(30),
    ),
    "a tree": (
        "from scipy.spatial import KDTree\ngauges = KDTree(np.random.default_rng(0).random((500, 2)))",
        "h += gauges.query([h[0], 0])[0] > 0",
        EACH_DAY.format(30),
    ),
    "an interpolator that the block uses too": (
        "from scipy.interpolate import LinearNDInterpolator\n"
        "bed = LinearNDInterpolator([[0, 0], [0, 50], [50, 0], [50, 50]], [1, 2, 3, 4])",
        "h += bed(t, t) > 0",
        EACH_DAY.format("30 * len(bed.values) // 4"),
    ),
    "a table with dates": (
        DAYS + "import pandas as pd\nrain = pd.DataFrame(dict(mm=days), pd.date_range('2020-01-01', periods=30))",
        "h += rain.loc[rain.index[t], 'mm'] == t",
        EACH_DAY.format("len(rain)"),
    ),
    "a column as work space": (
        "import pandas as pd\ntable = pd.DataFrame(dict(one=[1.0]))",
        "table['next'] = table['one'] + h\nh[:] = table['next']",
        EACH_DAY.format(30),
    ),
    "a labelled array": (
        DAYS + "import xarray\nrain = xarray.DataArray(days, dict(t=days), 't')",
        "h += float(rain.interp(t=t / 2)) >= 0",
        EACH_DAY.format("rain.sizes['t']"),
    ),
    "a file that is loaded when first read": (
        "import xarray\nforcing = xarray.open_dataset('rain.nc', engine='scipy')",
        "h += forcing.rain.values[t]",
        EACH_DAY.format("forcing.sizes['t']"),
    ),
    "a NetCDF-4 file": (
        "import xarray\nforcing = xarray.open_dataset('rain4.nc')",
        "h += forcing.rain[t].values",
        EACH_DAY.format("forcing.sizes['t']"),
    ),
    "a store that is loaded when first read": (
        "import xarray\nforcing = xarray.open_zarr('rain.zarr', chunks=None, consolidated=False)",
        "h += forcing.rain.values[t]",
        EACH_DAY.format("forcing.sizes['t']"),
    ),
    "a dataset of dask's": (
        "import xarray as x\nforcing = x.open_mfdataset(['rain4.nc']) + x.open_zarr('rain.zarr', consolidated=False)",
        "h += forcing.rain[t].values / 2",
        EACH_DAY.format("forcing.sizes['t']"),
    ),
    "a masked array": (
        DAYS + "gaps = np.ma.masked_less(days, 0)",
        "h += gaps.filled()[1]",
        EACH_DAY.format("len(gaps)"),
    ),
    "an attribute that is made when needed": (
        "class Solver:\n    def solve(self, h):\n        if not hasattr(self, 'work'):\n"
        "            self.work = np.zeros(1)\n        h[:] = np.add(h, 1, out=self.work)\nsolver = Solver()",
        "solver.solve(h)",
        EACH_DAY.format(30),
    ),
    "a work array for each size": (
        "",
        "h[:] = np.add(h, 1, out=work)",
        "for size in (2, 3):\n    work, y = np.zeros(size), flow.array(f'y{size}', 6 * size, tile=size)\n"
        "    for t in range(30):\n        step.map(y)",
    ),
    "unset work arrays in a list": (
        "works = [np.random.rand(1), np.random.rand(1)]",
        "works[0][:] = h\nworks[1] = works[0] + 1\nh[:] = works[1]",
        EACH_DAY.format(30),
    ),
    "a cached property that the block reads too": (
        "class Mesh:\n    @functools.cached_property\n    def size(self): return 1\nmesh = Mesh()",
        "h += mesh.size",
        EACH_DAY.format(29) + "\nadd.map(y, mesh.size)",
    ),
}


@both_ways
@pytest.mark.parametrize("case", RIGHT)
def test_a_correct_script_completes(scene, case, way):
    before, body, block = RIGHT[case]
    if "forcing" in before:
        forcing = xarray.Dataset({"rain": ("t", np.ones(30))})
        forcing.to_netcdf("rain.nc", engine="scipy")
        forcing.to_netcdf("rain4.nc", engine="netcdf4")
        forcing.to_zarr("rain.zarr", consolidated=False)
    assert (scene.run(*way.split(), program(scene, before + kernel(body), block))["y"] == 30).all()


@both_ways
def test_a_helper_may_prepare_the_work_array_of_its_kernel(scene, way):
    before = """
        shared = np.zeros(1)

        def solve(y):
            pad = np.zeros(2)
            pad[1] = 1

            @ll.kernel
            def step(h: ll.Update):
                shared[:] = pad[0] = h[0]
                h[:] = pad.sum()

            for _ in range(30):
                step.map(y)
    """
    assert (scene.run(*way.split(), program(scene, before, "solve(y)"))["y"] == 30).all()


COUNTS = {
    "`count` (in solve)": """
        def solve(flow, y):
            count = 0
            @ll.kernel(pure=PURE)
            def step(h: ll.Update):
                nonlocal count
                count += 1
            step.map(y)
            flow.read(y)
            add.map(y, count)
    """,
    "`self.count` (a Model)": """
        class Model:
            count = 0
            def step(self, h: ll.Update):
                self.count += 1
            def gather(self, y):
                ll.kernel(self.step, pure=PURE).map(y)
            def mean(self):
                return 1 / self.count
            def run(self, flow, y):
                self.gather(y)
                flow.read(y)
                add.map(y, self.mean())
        def solve(flow, y):
            Model().run(flow, y)
    """,
}


@both_ways
@pytest.mark.parametrize("pure", ["False", "True"])
@pytest.mark.parametrize("name", COUNTS)
def test_a_count_may_not_reach_a_function_that_the_block_calls(scene, name, pure, way):
    script = program(scene, COUNTS[name].replace("PURE", pure), "solve(flow, y)")
    assert f"changes {name}, which the script reads" in scene.fail(*way.split(), "--audit", 0, script)


@both_ways
@pytest.mark.parametrize(
    ("new", "item"),
    [
        ("np.zeros(1)", "peak[0]"),
        ("__import__('pandas').Series({'a': 0.0})", "peak['a']"),
        ("__import__('pandas').DataFrame({'a': [0.0]})", "peak.loc[0, 'a']"),
        ("__import__('array').array('d', [0])", "peak[0]"),
        ("__import__('ctypes').c_double()", "peak.value"),
        ("__import__('threading').local()\npeak.value = 0", "peak.value"),
    ],
)
def test_a_kernel_may_not_read_a_maximum_that_another_gathers(scene, new, item, way):
    before = f"peak = {new}" + kernel(f"{item} = max({item}, h[0])", "find") + kernel(f"h /= {item}")
    block = "add.map(y, ll.each(range(1, 7)))\nfind.map(y)\nstep.map(y)"
    assert "`peak`" in scene.fail(*way.split(), program(scene, before, block))


@both_ways
def test_a_cached_property_may_not_go_stale(scene, way):
    before = "class Channel:\n    @functools.cached_property\n    def flow(self): return self.n\nchannel = Channel()"
    block = "for channel.n, tile in enumerate(y):\n    step(tile)"
    assert "`channel.flow`" in scene.fail(*way.split(), program(scene, before + kernel("h += channel.flow"), block))


@both_ways
def test_a_flag_is_found_although_the_script_has_moved_on(scene, way):
    body = "if h[0] > 99:\n    wet[0] = 1\nh += 1 + wet[0] + 0 * t"
    block = "y = flow.array('z', 3, tile=1, init=[80, 0, 0])\n" + EACH_DAY.format(30)
    assert "`wet`" in scene.fail(*way.split(), program(scene, "wet = np.zeros(1)" + kernel(body), block))


@pytest.mark.parametrize(
    ("made", "used"),
    [
        (
            "__import__('pandas').DataFrame({'mm': drawn}, np.arange(4).astype('M8[D]'))",
            "rain.loc[rain.index[1], 'mm']",
        ),
        ("scipy.interpolate.LinearNDInterpolator([[0, 0], [0, 5], [5, 0], [5, 5]], drawn)", "rain(1, 1)"),
        ("scipy.interpolate.UnivariateSpline(range(4), drawn)", "rain(1)"),
        ("scipy.spatial.KDTree(drawn[:, None])", "rain.query([0])[0]"),
        ("scipy.interpolate.Rbf(range(4), drawn, function=lambda r: r + 1)", "rain(1)"),
        ("__import__('dask.array').array.from_array(drawn, 2)", "rain[0].compute()"),
        ("[drawn, np.zeros(4)]", "np.add(h, rain[0], out=rain[1])[0]"),
    ],
)
def test_a_cache_or_work_space_hides_no_data_that_differs(scene, made, used):
    before = f"import scipy.interpolate, scipy.spatial\ndrawn = np.random.rand(4)\nrain = {made}" + kernel(
        f"h += {used}"
    )
    error = scene.fail("--nodes", 2, program(scene, before, EACH_DAY.format(9)))
    assert "the variable `rain`" in error and "differs between nodes" in error


RATE = "import numba\ndef rate(): return n\n"


def test_nodes_may_not_compile_a_helper_with_different_values(scene):
    script = program(
        scene, RATE + "fast = numba.njit(rate)" + kernel("h += fast()"), "for n in range(6):\n    step(y[n])"
    )
    assert "the variable `n`, as Numba has compiled it into `rate`" in scene.fail("--nodes", 2, script)


def test_a_helper_may_be_compiled_anew_for_each_value(scene):
    block = "for n in range(6):\n    fast = numba.njit(rate)\n    step(y[n])"
    assert scene.run("--nodes", 2, program(scene, RATE + kernel("h += fast()"), block))["y"].tolist() == list(range(6))


# What is set up, how a kernel gets the value, and what the block sets.
CACHES = {
    "a function": ("@functools.cache\ndef rate(): return n", "rate()", "n"),
    "a small cache": ("setup = {}\n@functools.lru_cache(4)\ndef rate(of): return setup[of]", "rate('a')", "setup['a']"),
    "a method": (
        "class Soil:\n    @functools.cache\n    def rate(self): return self.n\nsoil = Soil()",
        "soil.rate()",
        "soil.n",
    ),
}


@pytest.mark.parametrize("case", CACHES)
def test_a_stale_cache_is_found_although_each_node_uses_it_once(scene, case):
    before, value, target = CACHES[case]
    script = program(
        scene, before + kernel(f"h += {value}"), f"for tile in (0, 5):\n    {target} = tile\n    step(y[tile])"
    )
    error = scene.fail("--nodes", 2, "--audit", 0, script)
    assert "`rate` (line" in error and "has remembered" in error


@pytest.mark.parametrize(
    ("before", "value", "each_round"),
    [
        ("@functools.cache\ndef rate(): return n", "rate()", "rate.cache_clear()"),
        ("", "rate()", "rate = functools.cache(lambda: n)"),
        ("@functools.cache\ndef rate(_): return n", "rate(n)", ""),
        ("@functools.lru_cache(1)\ndef rate(t): return n * t", "rate(0) + rate(1)", ""),
        ("setup = {'a': 1}\n@functools.cache\ndef rate(): return setup['a']", "rate() * setup['n']", "setup['n'] = n"),
        (CACHES["a method"][0], "soil.rate()", "soil = Soil(); soil.n = n"),
        ("@functools.cache\ndef up_to(k): return k and up_to(k - 1) + 1", "up_to(400) - 400 + n", ""),
    ],
    ids=["emptied", "made anew", "another key", "dropped", "another item", "another object", "recursive"],
)
def test_a_cache_that_is_never_stale_may_read_what_the_script_changes(scene, before, value, each_round):
    script = program(scene, before + kernel(f"h += {value}"), f"for n in range(6):\n    {each_round}\n    step(y[n])")
    assert scene.run("--nodes", 3, script)["y"].tolist() == list(range(6))


FOLDER = """
import shutil
class Folder:
    def __init__(self):
        self.path = f"work-{os.getpid()}"
        os.makedirs(self.path, exist_ok=True)
    def __del__(self, remove=shutil.rmtree):
        remove(self.path, True)
"""
SET_BY_THE_SCRIPT = "for t in (2, 3, 1, 0):\n    {} = t\n    step.map(y)"


@pytest.mark.parametrize(
    ("before", "value", "block"),
    [
        ("def get(): return types.SimpleNamespace(dt=0)", "get().dt", SET_BY_THE_SCRIPT.format("get().dt")),
        ("def get(): return n + 1\nn = 0\nget()", "get() * n", SET_BY_THE_SCRIPT.format("n")),
        ("def get(): return Folder()" + FOLDER, "os.path.isdir(get().path)", EACH_DAY.format(6)),
        ("def get(): return {'in': [Folder()]}" + FOLDER, "os.path.isdir(get()['in'][0].path)", EACH_DAY.format(6)),
    ],
    ids=["settings", "filled by the script", "a folder that is removed", "one inside a result"],
)
def test_a_stand_in_for_a_cache_spoils_no_correct_script(scene, before, value, block):
    script = program(scene, f"@functools.cache\n{before}" + kernel(f"h += {value}"), block)
    assert scene.run("--nodes", 2, script)["y"].tolist() == [6] * 6


def test_a_trials_process_id_is_no_other_processes(scene):
    body = 'h += os.getpid() == int(os.readlink("/proc/self"))'
    assert (scene.run("--sequential", program(scene, kernel(body), "step.map(y)"))["y"] == 1).all()


def last_written(scene, way, writes, step="h += rate()"):
    before = "import socket, subprocess\nwork = np.zeros(1)\nrate = functools.cache(lambda: 1)"
    script = program(scene, before + kernel(f"{step}\n{writes}"), "for _ in range(40): step(y[0])")
    scene.run(*way.split(), "--output", "latest", script)
    return float(Path("latest").read_text())


@both_ways
@pytest.mark.parametrize("step", ["h += rate()", "np.add(h, 1, out=work); h[:] = work", "h += 1; socket.gethostname()"])
@pytest.mark.parametrize("writes", ["np.savetxt('latest', h)", "np.savetxt('new', h); os.replace('new', 'latest')"])
def test_a_trial_leaves_no_earlier_state_in_a_kernels_file(scene, way, writes, step):
    assert last_written(scene, way, writes, step) == 40


@pytest.mark.parametrize(
    "writes",
    [
        "os.symlink(name, 'new'); os.replace('new', 'latest')",
        "os.link(name, 'new'); os.replace('new', 'latest')",
        "os.path.exists('latest') and os.remove('latest'); np.savetxt('latest', h)",
        "os.path.exists('latest') and os.rename('latest', 'old'); np.savetxt('latest', h)",
    ],
)
def test_a_trial_leaves_a_kernels_links_and_rotated_files_as_they_were(scene, writes):
    each = "name = f'step{h[0]:.0f}'\nsubprocess.run(f'rm -f new {name}; echo {h[0]} >{name}', shell=True)"
    assert last_written(scene, "--sequential", f"{each}\n{writes}") == 40
    assert float(Path("step1").read_text()) == 1


@both_ways
def test_a_trial_leaves_no_earlier_state_in_a_file_that_python_does_not_open(scene, way):
    assert last_written(scene, way, "subprocess.run(f'echo {h[0]} >latest', shell=True)") == 40


def test_a_trial_brings_back_no_file_that_a_later_task_has_deleted(scene):
    deletes = "last = f'step{h[0] - 1:.0f}'\nos.path.exists(last) and os.remove(last)"
    writes = "np.savetxt(f'step{h[0]:.0f}', h); np.savetxt('latest', h)"
    assert last_written(scene, "--sequential --audit 0", f"{deletes}\n{writes}") == 40
    assert not Path("step1").exists()


def test_a_trial_deletes_no_file_that_later_tasks_have_written(scene):
    writes = "if h[0] == 1 and os.path.exists('latest'): os.remove('latest')\nif h[0] > 1: np.savetxt('latest', h)"
    assert last_written(scene, "--sequential", writes) == 40
