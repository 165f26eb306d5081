"""Ordinary scripts that resemble what the checks refuse, each beside the mistake that must still be refused."""

import types
from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
import xarray
from ledgerline._large_copy import LargeCopy
from ledgerline._watcher import Watcher
from test_program_order import both_ways, kernel, program

STEPS = "for t in range(5):\n    step.map(y)"


@pytest.mark.parametrize(
    "laws",
    [
        "def law(k): return lambda: k\nu, v = law(1), law(2)",
        "class Soil:\n    def __init__(self, k): self.k = k\n    def get(self): return self.k\n"
        "u, v = Soil(1).get, Soil(2).get",
        "u, v = [lambda k=k: k for k in (1, 2)]",
        "import numba\ndef law(k): return numba.njit(lambda: k)\nu, v = law(1), law(2)",
    ],
    ids=["closures", "methods", "defaults", "numba"],
)
def test_a_kernel_may_reach_two_variables_of_one_name(scene, laws):
    assert (scene.run("--nodes", 2, program(scene, laws + kernel("h += u() + v()"), STEPS))["y"] == 15).all()


JITCLASS = "import numba.experimental\n@numba.experimental.jitclass([])\nclass Soil:\n"
JITCLASS += "    def __init__(self): pass\n    def get(self): return rain\n"
EACH_ONCE = "for tile in (0, 5):\n    {} = tile + 1.0\n    step(y[tile])"


@pytest.mark.parametrize(
    ("before", "body", "name"),
    [
        ("import settings\n@numba.njit\ndef f(h): h += settings.rain", "f(h)", "settings.rain"),
        ("@numba.vectorize\ndef f(x): return x + rain", "h[:] = f(h)", "rain"),
        ("@numba.guvectorize('(n)->(n)')\ndef f(x, to): to[:] = x + rain", "f(h.copy(), h)", "rain"),
        ("@numba.extending.register_jitable\ndef g(): return rain\nf = numba.njit(lambda: g())", "h += f()", "rain"),
        (JITCLASS, "h += Soil().get()", "rain"),
        (JITCLASS + "soil = Soil()", "h += soil.get()", "rain"),
        (JITCLASS + "    @property\n    def wet(self): return rain\n", "h += Soil().wet", "rain"),
        (JITCLASS + "    @staticmethod\n    def fixed(): return rain\n", "h += Soil.fixed()", "rain"),
        (JITCLASS + "soil = Soil()\nf = numba.njit(lambda it: rain)", "h += f(soil)", "rain"),
        ("g = numba.njit(lambda: 0)\nf = numba.njit(lambda it: it() + rain)", "h += f(g)", "rain"),
        ("@numba.njit\ndef f(h):\n    h += rain\n    with numba.objmode():\n        time.time()", "f(h)", "rain"),
    ],
    ids=[
        "a module's",
        "vectorize",
        "guvectorize",
        "jitable",
        "a class",
        "an object",
        "a property",
        "a static method",
        "takes an object",
        "takes a function",
        "beside objmode",
    ],
)
def test_nodes_may_not_freeze_different_values(scene, before, body, name):
    Path("settings.py").write_text("rain = 0.0")
    script = program(scene, f"import numba.extending\n{before}" + kernel(body), EACH_ONCE.format(name))
    assert f"the variable `{name}`, as Numba has compiled it" in scene.fail("--nodes", 2, script)


def test_a_compiled_class_may_read_a_constant(scene):
    before = f"rain = 2.0\n{JITCLASS}soil = Soil()" + kernel("h += soil.get() + Soil().get()")
    assert (scene.run("--nodes", 2, program(scene, before, STEPS))["y"] == 20).all()


FIELDS = """
import numba.experimental
@numba.experimental.jitclass([(name, numba.f8) for name in ("k", "began", "last")] + [
    (name, numba.f8[:]) for name in ("given", "own", "work", "never")] + [("name", numba.types.string)])
class Soil:
    def __init__(self, k, given, own):
        self.k, self.given, self.own, self.work = k, given, own + np.zeros(1), np.{}(50)
    @property
    def rate(self): return self.k + self.given[0] + self.own[0] + limit
    def fill(self, value): self.given[:] = value
    def step(self, h):
        self.last = self.work[0] = h[0]
        h[0] = (self.last + self.work[0]) / 2 + self.rate + len(self.never)
"""


@pytest.mark.parametrize("name", ["limit", "soil.k", "soil.given", "soil.own"])
def test_what_a_compiled_objects_property_reads_is_compared(scene, name):
    limit, k, given, own = ("np.random.rand()" if name.endswith(it) else "1.0" for it in ("limit", "k", "given", "own"))
    before = f"{FIELDS.format('zeros')}limit = {limit}\nsoil = Soil({k}, np.full(1, {given}), {own})"
    assert f"`{name}`" in scene.fail("--nodes", 2, program(scene, before + kernel("h += soil.rate"), STEPS))


@both_ways
@pytest.mark.parametrize("work", ["zeros", "empty"])
def test_a_compiled_object_may_have_work_space_and_unused_or_unset_fields(scene, work, way):
    before = f"{FIELDS.format(work)}limit = 1.0\nsoil = Soil(0.0, np.ones(1), 1.0)\nsoil.began = time.time()"
    block = "for t in range(20):\n    soil.k = t\n    step.map(y)"
    assert (scene.run(*way.split(), program(scene, before + kernel("soil.step(h)"), block))["y"] == 250).all()


# How the script gives the object a new value `v` at each step, and the field that gets it.
REPLACED = {
    "an array": ("soil.given = np.full(1, v)", "given"),
    "one of Numba's": ("soil.own = Soil(1.0, np.ones(1), v).own", "own"),
    "a view": ("soil.given = np.array([v, 1.0])[:1]", "given"),
    "a large array": ("soil.given = np.full(99_999, v)", "given"),
    "a large array's items": ("soil.given[:] = v", "given"),
    "the same by a method": ("soil.fill(v)", "given"),
    "an object's number": ("soil = Soil(v, np.ones(1), 1.0)", "k"),
    "an object's array": ("soil = Soil(1.0, np.ones(1), v)", "own"),
}


def with_replaced(scene, case, value, body):
    before = f"{FIELDS.format('zeros')}limit = 1.0\nsoil = Soil(1.0, np.ones(99_999), 1.0)" + kernel(body)
    block = f"step.map(y)\nfor t in range(3):\n    v = {value}\n    {REPLACED[case][0]}\n    step.map(y)"
    return program(scene, before, block)


@pytest.mark.parametrize("case", REPLACED)
def test_so_is_what_the_script_gives_its_field_later(scene, case):
    error = scene.fail("--nodes", 2, with_replaced(scene, case, "np.random.rand()", "h += soil.rate"))
    assert f"`soil.{REPLACED[case][1]}`, which step reads, differs" in error


@both_ways
@pytest.mark.parametrize("case", REPLACED)
def test_that_may_be_another_at_each_step(scene, case, way):
    script = with_replaced(scene, case, "t + 2.0", "soil.work[:1] = h + soil.rate\nh[:] = soil.work[0]")
    assert (scene.run(*way.split(), script)["y"] == 22).all()


@both_ways
@pytest.mark.parametrize(
    ("body", "each"),
    [
        ("", "soil.work = np.zeros(50)"),
        ("", "soil.work = np.empty(50)"),
        ("", "soil.work, soil.never = np.zeros(50), soil.work"),
        ("global soil\nsoil = Soil(h[0], -h, 3.0)\n", ""),
    ],
)
def test_its_work_space_may_be_replaced(scene, body, each, way):
    before = f"{FIELDS.format('zeros')}limit = 1.0\nsoil = Soil(1.0, np.ones(1), 1.0)"
    before += kernel(body + "soil.work[:1] = h + soil.rate + 0 * len(soil.never)\nh[:] = soil.work[0]")
    block = f"for t in range(12):\n    step.map(y)\n    {each}"
    assert (scene.run(*way.split(), program(scene, before, block))["y"] == 48).all()


def with_soils(scene, k, body):
    before = f"{FIELDS.format('zeros')}limit = 1.0\nsoils = [Soil({k}, np.ones(1), 1.0) for i in range(30)]"
    before += kernel(body, parameters="h: ll.Update, i")
    return program(scene, before, "for t in range(5):\n    step.map(y, ll.each(range(t, 30, 5)))")


def test_the_last_of_many_compiled_objects_is_compared(scene):
    script = with_soils(scene, "np.random.rand() * (i == 29)", "h += soils[i].rate")
    assert "`soils[...].k`" in scene.fail("--nodes", 2, script)


def test_compiled_objects_in_a_list_are_compared(scene):
    assert "`soils.k`" in scene.fail("--nodes", 2, with_soils(scene, "np.random.rand()", "h += soils[i].rate"))


@both_ways
@pytest.mark.parametrize("body", ["soils[i].step(h)", "soils[i].work[:1] = h + soils[i].rate\nh[:] = soils[i].work[0]"])
def test_each_of_those_may_have_work_space(scene, body, way):
    assert scene.run(*way.split(), with_soils(scene, "i", body))["y"].tolist() == [25 + 25 * n for n in range(6)]


@both_ways
def test_it_may_fill_a_table_when_that_is_first_needed(scene, way):
    before = """
import numba.experimental
@numba.experimental.jitclass([("is_ready", numba.b1), ("table", numba.f8[:])])
class Law:
    def __init__(self): self.table = np.zeros(2)
    def rate(self):
        if not self.is_ready:
            self.table[:], self.is_ready = 3, True
        return self.table[1]
law = Law()
"""
    assert (scene.run(*way.split(), program(scene, before + kernel("h += law.rate()"), STEPS))["y"] == 15).all()


def test_an_attribute_is_not_taken_for_a_global_that_numba_freezes(scene):
    before = "import numba\nf = numba.njit(lambda h: h.mean() + 1)" + kernel("h += f(h)")
    assert scene.run("--nodes", 2, program(scene, before, EACH_ONCE.format("mean")))["y"].tolist() == [1, 0, 0, 0, 0, 1]


@both_ways
@pytest.mark.parametrize(
    "before",
    [
        "@functools.cache\ndef rate(): return os.pread(file.fileno(), 1, 0)[0]",
        "known = {}\ndef rate(): return known.get(0) or known.setdefault(0, os.pread(file.fileno(), 1, 0)[0])",
    ],
    ids=["functools", "dict"],
)
def test_a_cache_may_outlast_the_file_that_filled_it(scene, before, way):
    Path("rate").write_bytes(b"\2")
    before += "\nfile = open('rate', 'rb')" + kernel("h += rate()")
    assert (scene.run(*way.split(), program(scene, before, f"{STEPS}\nfile.close()"))["y"] == 10).all()


MODEL = """
class Model:
    def __init__(self): self.work, self.steps = np.zeros(1), 5
    def step(self, h: ll.Update): h[:] = np.add(h, 1, out=self.work)
args = types.SimpleNamespace(rate=1)
"""
RUN_MODEL = "step = ll.kernel(model.step)\nfor t in range(model.steps):\n    step.map(y)\n"


@both_ways
@pytest.mark.parametrize(
    ("before", "block"),
    [("", f"model = Model()\n{RUN_MODEL}"), ("model = Model()", RUN_MODEL + "flow.report('args', vars(args))")],
    ids=["made in the block", "another object's attributes"],
)
def test_the_script_does_not_read_a_work_array_by_these(scene, before, block, way):
    assert (scene.run(*way.split(), program(scene, MODEL + before, block))["y"] == 5).all()


@pytest.mark.parametrize("read", ["model.work[0]", "vars(model)['work'][0]"])
def test_it_does_by_these(scene, read):
    script = program(scene, MODEL, f"model = Model()\n{RUN_MODEL}flow.report('args', [vars(args), {read}])")
    assert "which the script reads" in scene.fail("--sequential", script)


ARGUMENTS = {
    "a file's slice": ("import xarray\ngiven = xarray.open_dataset('rain.nc').rain.isel(t=1)", "float(x)"),
    "a distribution": ("from scipy import stats\ngiven = stats.uniform(0, 2 * size)", "x.mean()"),
    "a tree": ("from scipy import spatial\ngiven = spatial.KDTree(np.arange(size, 99)[:, None])", "x.query([0])[0]"),
    "a spline": (
        "from scipy import interpolate\n[np.random.rand(n) for n in range(200)]\n"
        "given = interpolate.UnivariateSpline(np.arange(16), np.full(16, size))",
        "x(1)",
    ),
}


def with_argument(scene, case, size):
    before, value = ARGUMENTS[case]
    xarray.Dataset({"rain": ("t", np.arange(3.0) * 3)}).to_netcdf("rain.nc", engine="scipy")
    before = f"size = {size}\n{before}" + kernel(f"h += {value}", parameters="h: ll.Update, x")
    return program(scene, before, "step.map(y, given)")


@pytest.mark.parametrize("case", ARGUMENTS)
def test_a_librarys_object_may_be_an_argument(scene, case):
    assert scene.run("--nodes", 2, with_argument(scene, case, 3))["y"] == pytest.approx(3)
    scene.command("verify", "out", "model.py")


@pytest.mark.parametrize("case", list(ARGUMENTS)[1:])
def test_its_data_is_still_compared(scene, case):
    assert "different lists" in scene.fail("--nodes", 2, with_argument(scene, case, "np.random.rand()"))


def test_one_task_may_draw_from_a_distribution_only_if_it_is_seeded(scene):
    before = "from scipy import stats" + kernel("h += x.rvs()", parameters="h: ll.Update, x")
    assert "has no seed" in scene.fail("--nodes", 2, program(scene, before, "step(y[0], stats.uniform())"))
    script = program(scene, before, "np.random.seed(1)\nstep(y[0], stats.uniform())")
    assert scene.run("--nodes", 2, "--fresh", script)["y"][0] == np.random.RandomState(1).rand()


def test_an_unused_attribute_may_differ_although_a_kernel_reads_another_objects_of_that_name(scene):
    before = "timer = types.SimpleNamespace(start=time.time(), rate=1)" + kernel("h += slice(2, 3).start * timer.rate")
    assert (scene.run("--nodes", 2, program(scene, before, "step.map(y)"))["y"] == 2).all()


TIMED = """
def start_of(it): return it.start
def passing(method): return lambda *args: args[0].start
class Model:
    def __init__(self): self.start, self.k = time.time(), 2
    def fill(self, tile, block): tile[:] = block[0].start * self.rate() + {}
    def rate(it): return it.k
    def age(it): return it.start
    def me(self): return self
    @passing
    def wrapped(self): pass
    began = property(lambda it: it.start)
    kept = functools.cached_property(lambda it: it.start)
model = Model()
twin, box = model, types.SimpleNamespace(model=model)
"""
FILLED = "y = flow.array('z', 6, tile=1, init=model.fill)"


def test_so_may_the_timer_of_a_model_whose_method_takes_a_slices_start(scene):
    assert scene.run("--nodes", 2, program(scene, TIMED.format(0), FILLED))["y"].tolist() == [0, 2, 4, 6, 8, 10]


READS = "self.start self.age() self.me().start self.wrapped() self.began self.kept start_of(self) twin.start"
READS += " box.model.start [it.start\tfor\tit\tin[self]][0] eval('model.start') (lambda:self.start)() Model.age(twin)"


@pytest.mark.parametrize("read", READS.split(" "))
def test_but_not_if_it_is_read_in_any_way(scene, read):
    error = scene.fail("--nodes", 2, program(scene, TIMED.format(read), FILLED))
    assert ".start`" in error and "differs between nodes" in error


MEMBER = """
began = time.time()
class Member:
    def label(self): return str(began)
    def __str__(self): return self.label()
    def __format__(self, _): return str(began)
    def __repr__(self): return str(began)
    def sum(self): return began
    def max(self): return 1
    size = property(lambda self: began)
"""


@pytest.mark.parametrize("read", ["str(x)", "f'{x}'", "repr(x)", "x.sum()", "x.size"])
def test_what_an_arguments_text_form_reads_is_compared(scene, read):
    before = MEMBER + kernel(f"h += float({read})", parameters="h: ll.Update, x")
    assert "`began`, which step reads" in scene.fail("--nodes", 2, program(scene, before, "step.map(y, Member())"))


def test_so_is_an_attribute_that_only_it_takes_from_an_object(scene):
    before = "timer = types.SimpleNamespace(start=time.time(), rate=1)\n"
    before += "class Member:\n    def __str__(self): return str(timer.start)"
    before += kernel("h += float(str(x)) * slice(2, 3).start * timer.rate", parameters="h: ll.Update, x")
    assert "`timer.start`" in scene.fail("--nodes", 2, program(scene, before, "step.map(y, Member())"))


def test_so_is_its_class_attribute_with_an_arrays_name(scene):
    before = "class Soil: base = time.time()" + kernel("h += x.base", parameters="h: ll.Update, x")
    assert "`Soil.base`" in scene.fail("--nodes", 2, program(scene, before, "step.map(y, Soil())"))


@pytest.mark.parametrize(("cache", "given"), [("cache", "n=4"), ("lru_cache(typed=True)", "4")])
def test_a_stale_cache_is_found_however_it_is_called(scene, cache, given):
    before = f"@functools.{cache}\ndef weights(n): return dt / n" + kernel(f"h += weights({given})")
    assert "what `weights`" in scene.fail("--nodes", 2, program(scene, before, EACH_ONCE.format("dt")))


@pytest.mark.parametrize("wet", ["day == 3", "day == 9 and h[0] > 0"])
def test_a_cached_work_array_may_be_used_by_a_few_tasks_only(scene, wet):
    before = "rain = {}\n@functools.cache\ndef forcing(day): return rain[day], np.zeros(1)"
    body = f"rate, work = forcing(day)\nif {wet}:\n    h[:] = np.add(h, rate, out=work)"
    block = "add(y[0])\nfor day in range(10):\n    rain[day] = 1\n    step(y[0], day)\n    step(y[5], day)"
    script = program(scene, before + kernel(body, parameters="h: ll.Update, day"), block)
    assert scene.run("--nodes", 2, script)["y"].tolist() == [2, 0, 0, 0, 0, int(wet == "day == 3")]


@pytest.mark.parametrize("value", ["np.full(1, dt)", "[dt]"])
def test_a_stale_result_that_could_be_work_space_is_found(scene, value):
    before = f"@functools.cache\ndef weights(): return {value}" + kernel("h += weights()")
    assert "what `weights`" in scene.fail("--nodes", 2, program(scene, before, EACH_ONCE.format("dt")))


SOLVER = "from scipy.integrate import ode\nsolver = ode(lambda t, y: 1 + 0 * y).set_integrator({!r})\n"


@both_ways
@pytest.mark.parametrize("method", ["dopri5", "lsoda", "vode"])
def test_a_solver_that_each_task_starts_anew_is_work_space(scene, method, way):
    before = SOLVER.format(method) + kernel("solver.set_initial_value(h.copy(), 0)\nh[:] = solver.integrate(1)")
    assert scene.run(*way.split(), program(scene, before, STEPS))["y"] == pytest.approx(5)


@pytest.mark.parametrize("method", ["dopri5", "lsoda", "vode"])
def test_one_that_goes_on_from_the_last_task_is_not(scene, method):
    before = SOLVER.format(method) + "solver.set_initial_value([0.0], 0)"
    script = program(scene, before + kernel("h[:] = solver.integrate(solver.t + 1)"), STEPS)
    assert "`solver`" in scene.fail("--sequential", script)


NETWORK = """
class Reach:
    def __init__(self, flow, down=None): self.flow, self.down, self.up = flow, down, []
outlet = Reach(1)
middle = Reach(2, outlet)
reaches = [Reach(3, middle), Reach(4, middle), middle, outlet]
"""
ROUTE = "for reach in x[:-1]:\n    reach.down.flow += reach.flow\nh += x[-1].flow"
# What is set up, and a kernel that adds 10.
SHARED = {
    "a network": (NETWORK + "given = reaches", ROUTE),
    "with cycles": (NETWORK + "given = reaches\nfor it in given[:-1]: it.down.up.append(it)", ROUTE),
    "an array": ("given = [np.zeros(1)] * 2", "x[0] += 10\nh += x[1]"),
    "in a library's object": (
        "import collections\ngiven = collections.ChainMap(*[{}] * 2)",
        "x[0] = 10\nh += x.maps[1][0]",
    ),
    "a cycle in one": (
        "import collections\ngiven = collections.UserDict(a=10)\ngiven['me'] = given",
        "h += x['a'] * (x['me'] is x)",
    ),
    "a generator": ("given = [np.random.default_rng(1)] * 2", "h += 10 * (x[0].random() != x[1].random())"),
}


@both_ways
@pytest.mark.parametrize("case", SHARED)
def test_an_object_that_an_argument_holds_twice_is_one_in_the_kernels_copy(scene, case, way):
    before, body = SHARED[case]
    script = program(scene, before + kernel(body, parameters="h: ll.Update, x"), "step(y[5], given)")
    assert scene.run(*way.split(), script)["y"][5] == 10


def test_the_lists_hash_says_whether_it_is(scene):
    hashes = set()
    for given in ("[[0]] * 2", "[[0], [0]]", "[[0], [int('0')]]"):
        script = program(scene, kernel("h += 1", parameters="h: ll.Update, x"), f"step(y[0], {given})")
        hashes.add(scene.run("--sequential", script).report["list_hash"])
    assert len(hashes) == 2


def test_but_only_if_a_task_calls_it(scene):
    before = MEMBER + kernel("h += x.max() * h.size + 0 * float(str(h.sum()))", parameters="h: ll.Update, x")
    assert (scene.run("--nodes", 2, program(scene, before, "print(Member())\nstep.map(y, Member())"))["y"] == 1).all()


TABLE = "import pandas as pd\nlimit = np.random.rand()\ntable = pd.DataFrame({'v': np.zeros(6)})\n"
# What is set up, the kernel, what the block does before each call, and the name in the error.
HIDDEN = {
    "a query": (TABLE, "h += len(table.query('v > @limit'))", "", "limit"),
    "a ufunc": (TABLE + "f = np.frompyfunc(lambda x: x + limit, 1, 1)", "h[:] = f(h)", "", "limit"),
    "a table that is put back": (TABLE, "h += table['v'][0]", "table['v'] = limit * (10 < t < 20)", "table"),
    "an array that is put back": (TABLE + "v = np.zeros(9999)", "h += v[77]", "v[77] = limit * (10 < t < 20)", "v"),
    "a function's late attribute": (
        "def top(h):\n    top.most = max(getattr(top, 'most', 0), h[0])\n    return top.most",
        "h += 1 + (t > 10 and top(h))",
        "",
        "top.most",
    ),
}


@pytest.mark.parametrize("case", HIDDEN)
def test_a_variable_is_followed_into(scene, case):
    before, body, each, name = HIDDEN[case]
    script = program(scene, before + kernel(body), f"for t in range(30):\n    {each}\n    step.map(y)")
    assert f"`{name}`" in scene.fail("--nodes", 2, "--audit", 0, script)


# What is set up, and what gives 1 in a kernel.
LAZY = {
    "a factorization": (
        "from scipy.sparse import csc_array, linalg\nsolve = None\ndef get():\n    global solve\n"
        "    solve = solve or linalg.factorized(csc_array(np.eye(1)))\n    return solve",
        "get()(np.ones(1))",
    ),
    "a closure": (
        "law = None\ndef make(k): return lambda: k\ndef get():\n    global law\n"
        "    law = law or make(1)\n    return law",
        "get()()",
    ),
    "an attribute": ("def get():\n    if not hasattr(get, 'one'): get.one = np.ones(1)\n    return get.one", "get()"),
    "a library's module": ("import scipy", "scipy.constants.g > 9"),
}


@pytest.mark.parametrize("case", LAZY)
def test_nodes_may_first_need_a_lazy_value_at_different_calls(scene, case):
    before, one = LAZY[case]
    before += kernel(f"h += {one} if t >= since else 1", parameters="h: ll.Update, since") + kernel(
        f"h += {one}", "last"
    )
    block = "for t in range(70):\n    step.map(y, ll.each([0, 0, 20, 20, 99, 99]))\nlast.map(y)"
    assert (scene.run("--nodes", 3, program(scene, before, block))["y"] == 71).all()


DRAW = "k = np.random.rand()\n"
SOIL = "class Soil:\n    def __init__(self): self.age = began * 0\n    def __call__(self, h): return h + k\n"
GIVEN = kernel("h[:] = law(h)", parameters="h: ll.Update, law")


@pytest.mark.parametrize(
    ("before", "block", "name"),
    [
        (DRAW + "def law(h): return h + k", "step.map(y, law)", "k"),
        (DRAW + "began = 0\n" + SOIL, "step.map(y, ll.each([Soil()] * 6))", "k"),
        (DRAW + "def law(h): return h + k", "for f in (abs, abs, law, abs):\n    step.map(y, f)", "k"),
        (
            "top = np.zeros(1)\ndef law(h): return np.maximum(top, h, out=top)",
            "add(y[0])\nstep.map(y, functools.partial(law))",
            "top",
        ),
    ],
    ids=["a function", "an object", "at one call", "a maximum"],
)
def test_code_that_is_an_argument_is_checked(scene, before, block, name):
    assert f"`{name}`" in scene.fail("--nodes", 2, "--audit", 0, program(scene, before + GIVEN, block))


@both_ways
def test_what_only_its_constructor_reads_may_differ(scene, way):
    script = program(
        scene, "k, began = 2, time.time()\n" + SOIL + GIVEN, "for t in range(20):\n    step.map(y, Soil())"
    )
    assert (scene.run(*way.split(), script)["y"] == 40).all()


# What is set up, and what gives `k` in a kernel.
SUBCLASSES = {
    "an operator": (
        "from scipy.sparse import linalg\nclass Own(linalg.LinearOperator):\n"
        "    def _matvec(self, v): return k * v\nown = Own(float, (1, 1))",
        "own @ np.ones(1)",
    ),
    "a distribution": (
        "from scipy import stats\nclass Own(stats.rv_continuous):\n    def _pdf(self, x): return k\nown = Own(a=0)",
        "own.cdf(1)",
    ),
    "a dict": ("import collections\nclass Own(collections.UserDict): pass\nown = Own(a=k)", "own['a']"),
    "a spline": (
        "from scipy import interpolate\nclass Own(interpolate.CubicSpline): pass\nown = Own(range(5), [k] * 5)",
        "own(1.5)",
    ),
    "a series": ("import pandas as pd\nclass Own(pd.Series): pass\nown = Own([k, k], ['a', 'b'])", "own.loc['b']"),
}


@pytest.mark.parametrize("case", SUBCLASSES)
def test_what_a_librarys_base_class_reads_is_compared(scene, case):
    before, value = SUBCLASSES[case]
    assert "differs between" in scene.fail("--nodes", 2, program(scene, DRAW + before + kernel(f"h += {value}"), STEPS))
    script = program(scene, f"k = 0.5\n{before}\nown.began = time.time()" + kernel(f"h += {value}"), STEPS + "\nown")
    assert scene.run("--nodes", 2, "--fresh", script)["y"] == pytest.approx(2.5)


def test_loaded_results_refuse_a_later_runs_arrays(scene):
    before = scene.run("--sequential", program(scene, "", "add.map(y)"))
    kept = before["y"]
    assert (scene.run("--sequential", program(scene, "", "add.map(y, 2)"))["y"] == 2).all()
    with pytest.raises(ll.Error, match="has changed since"):
        before["y"]
    assert (kept == 1).all()


@pytest.mark.parametrize("decorator", ["", "@classmethod"])
def test_a_bound_method_that_is_an_argument_is_checked(scene, decorator):
    before = f"{DRAW}class Model:\n    {decorator}\n    def flux(self, h): return h + k\n{GIVEN}"
    assert "`k`" in scene.fail("--nodes", 2, program(scene, before, "step.map(y, Model().flux)"))


STAGED = """
@functools.cache
def staged(day):
    np.save(path := f"{folder()}/{day}.npy", days[day])
    return path
"""


@pytest.mark.parametrize(
    ("before", "value"),
    [
        (
            "def series(k): return functools.cache(lambda t: k * t)\nrain, loss = series(3), series(2)",
            "rain(t) - loss(t)",
        ),
        ("@functools.cache\ndef folder(): return tempfile.mkdtemp(dir='.')" + STAGED, "np.load(staged(t))"),
        (
            "made = []\ndef folder():\n    made or made.append(tempfile.mkdtemp(dir='.'))\n    return made[0]" + STAGED,
            "np.load(staged(t))",
        ),
    ],
    ids=["two of one factory", "in a cached folder", "in a lazy folder"],
)
def test_cached_results_that_rightly_differ_are_not_compared(scene, before, value):
    block = "for t in range(5):\n    days[t] = t\n    step.map(y)"
    assert (
        scene.run("--nodes", 2, program(scene, f"days = {{}}\n{before}" + kernel(f"h += {value}"), block))["y"] == 10
    ).all()


def test_an_argument_that_is_defined_anew_for_each_call_starts_no_new_search(monkeypatch):
    searches, search = [], Watcher._discover
    monkeypatch.setattr(Watcher, "_discover", lambda self, compare: searches.append(search(self, compare)))

    @ll.kernel
    def step(h: ll.Update, law):
        h[:] = law(h)

    with ll.Flow() as flow:
        y = flow.tile("y", 1)
        for _ in range(8):
            monkeypatch.setitem(globals(), "plus_one", types.FunctionType(plus_one.__code__, globals()))
            step(y, plus_one)
        assert flow.read(y) == 8 and len(searches) == 1


def plus_one(h):
    return h + 1


def test_kernels_that_close_over_one_large_array_share_its_copy(monkeypatch):
    copies, copy = [], LargeCopy.__init__
    monkeypatch.setattr(LargeCopy, "__init__", lambda self, array: copies.append(copy(self, array)))

    def make(big):
        @ll.kernel
        def step(h: ll.Update):
            h += big[5]

        return step

    big = np.zeros(9 << 20)
    with ll.Flow() as flow:
        y = flow.tile("y", 1)
        for value in (1, 1, 1, 2):
            big[5] = value
            make(big)(y)
        assert flow.read(y) == 5 and len(copies) == 2


@pytest.mark.parametrize("read", ["file.readline()", "os.read(descriptor, 2)"])
def test_no_check_calls_a_cached_function_before_the_lists_end(scene, read):
    Path("rain").write_text("0\n" * 20 + "1\n" * 99)
    before = "file, descriptor = open('rain'), os.open('rain', 0)\n"
    before += f"@functools.cache\ndef rain(t): return float({read})" + kernel("h += rain(t)")
    # Nothing is left to try at the end, where a file's position would be refused.
    block = "for t in range(25):\n    step.map(y)\nrain.cache_clear()"
    assert (scene.run("--nodes", 2, program(scene, before, block))["y"] == 5).all()


UNUSED = "began = time.time()\nclass Rate:\n    k = 1\n    def {}(self): return str(began)\ngiven = Rate()"
# What is set up, and a kernel that adds 1 to `h`.
NOT_READ = {
    "a text form": (UNUSED.format("__str__"), "h += x.k"),
    "a method with an array's name": (UNUSED.format("copy"), "h[:] = h.copy() + x.k"),
    "a seeded draw": (
        "from scipy import stats\nclass Own(stats.rv_continuous):\n    def _ppf(self, q): return q\n"
        "own, given = Own(a=0, b=1), 0",
        "np.random.seed(t)\nh += own.rvs() < 1",
    ),
    "a call back from Numba": (
        "import numba\ndef now(): return t\n@numba.njit\ndef get():\n    with numba.objmode(r='i8'):\n"
        "        r = now()\n    return r\ngiven = ll.each(range(6))",
        "h += 1 if t < x else get() == t",
    ),
}


@pytest.mark.parametrize("case", NOT_READ)
def test_what_no_task_reads_or_freezes_is_not_compared(scene, case):
    before, body = NOT_READ[case]
    before += kernel(body, parameters="h: ll.Update, x")
    assert (
        scene.run("--nodes", 2, program(scene, before, "for t in range(5):\n    step.map(y, given)"))["y"] == 5
    ).all()


def with_frames(scene, body):
    """The second node's tasks push the first frame out of its cache, so only the first node passes that twice."""
    before = "@functools.lru_cache(2)\ndef frame(k): return np.full(1, k + 1.0)\nfirst = frame(0)"
    before += kernel(f"{body}\nif h[0] > 50: h += frame(3) + frame(4)", parameters="h: ll.Update, pair")
    block = "add.map(y, ll.each([0, 0, 0, 99, 99, 99]))\nfor t in range(4):\n    step.map(y, (first, frame(t % 2)))"
    return program(scene, before, block)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="which parts are one object is in a call's hash")
def test_known_issue_an_argument_whose_equal_parts_are_one_object_on_some_nodes_only(scene):
    script = with_frames(scene, "h += pair[1] - pair[0]")
    assert list(scene.run("--nodes", 2, script)["y"]) == [2, 2, 2, 137, 137, 137]


@pytest.mark.parametrize("body", ["pair[0][:] += 1\nh += pair[1]", "h += np.shares_memory(*pair)"])
def test_such_an_argument_is_refused_where_a_kernel_can_tell(scene, body):
    assert "different lists" in scene.fail("--nodes", 2, with_frames(scene, body))
