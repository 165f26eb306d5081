"""What tasks read outside their tiles is the same on every node, or the run fails and names it."""

import random
import textwrap
from pathlib import Path

import numpy as np
import pytest
from ledgerline._native import Slot, Trail
from test_program_order import both_ways, kernel, program

NODES = "--nodes", 3
STEPS = "for t in range(30):\n    step.map(y)"
RAIN = (
    "class Rain:\n    def __init__(self): self.amount = time.time()\n    def fall(self, h: ll.Update): h += self.amount"
)
# True on the first node to get there.
FIRST = "(lambda f: (f.write(b'.'), f.tell())[1] == 1)(open('count', 'ab', 0))"

# What is set up, what the block does before each call, how the kernel reads the value, and the name in the error.
DIFFERENT = {
    "an array": ("noise = np.random.default_rng().random(8)", "", "noise[0]", "noise"),
    "a large array": ("noise = np.zeros(1 << 20)\nnoise[-7] = os.getpid()", "", "noise.sum()", "noise"),
    "an array beside work space": (
        "kit = {'noise': np.random.rand(1), 'work': np.zeros(1)}",
        "",
        "np.add(h, kit['noise'], out=kit['work'])",
        "kit['noise']",
    ),
    "an array that a helper gets": (
        "noise = np.zeros(1) + np.random.rand()\ndef stir(to, by):\n    to += by\n    return 0",
        "",
        "stir(h, noise)",
        "noise",
    ),
    "a draw in the block": ("", "shift = 2 * np.random.rand()", "shift", "shift"),
    "a clock": ("began = time.time_ns()", "", "began % 7", "began"),
    "a dict": ("rates = {'a': [os.getpid()]}", "", "rates['a'][0]", "rates"),
    "text": ("import uuid\nhost = uuid.uuid1().hex", "", "ord(host[5])", "host"),
    "text like a path": ("key = f'/run/{os.getpid()}'", "", "int(key[5:])", "key"),
    "a path": (
        "import pathlib\npath = pathlib.Path(tempfile.mkdtemp(dir='.')).absolute()",
        "",
        "len(path.name)",
        "path",
    ),
    "a path at one call": ("", "key = f'/{os.getpid() * (t == 21)}'", "int(key[1:])", "key"),
    "a number like an address": ("n = (1 << 22) + 8 * (os.getpid() % 9999)", "", "n", "n"),
    "a number that was an address": ("one = np.ones(1)", "n = os.getpid() if t else one.ctypes.data", "n % 8", "n"),
    "a deep value": (
        "chain = [os.getpid()]\nfor _ in range(50_000): chain = [chain]\n"
        "def last(link):\n    while isinstance(link, list): link = link[0]\n    return link",
        "",
        "last(chain) if h[0] == 0 else 0",
        "chain",
    ),
    "a choice of function": (f"way = (lambda n: n + 1) if {FIRST} else (lambda n: n - 1)", "", "way(1)", "way"),
    "an array's order": (f"a = np.tri(2).T if {FIRST} else np.tri(2)", "", "a[0, 1]", "a"),
    "a generator's copy": ("import copy\nrng = np.random.default_rng()", "", "copy.deepcopy(rng).random()", "rng"),
    "a read-only dict": ("rates = types.MappingProxyType({'a': os.getpid()})", "", "rates['a']", "rates"),
    "a dict's values": ("rates = {'a': os.getpid()}.values()", "", "sum(rates)", "rates"),
    "a view of memory": ("noise = memoryview(os.urandom(8))", "", "noise[0]", "noise"),
    "data after a handle of its class": (
        "import collections\nboth = [collections.UserList([sys.stderr]), collections.UserList([os.getpid()])]",
        "",
        "both[1][0]",
        "both",
    ),
    "an attribute": ("c = types.SimpleNamespace(n=os.getpid(), rate=1)", "", "c.n", "c.n"),
    "a class": ("class Setup:\n    seed = os.getpid()", "", "Setup().seed", "Setup.seed"),
    "objects in a list": (f"{RAIN}\nrains = [Rain()]", "", "rains[0].amount", "rains"),
    "a closure": ("def make(at): return lambda: at\nwhen = make(time.time())", "", "when()", "at"),
    "a default": ("def when(at=time.time()): return at", "", "when()", "at"),
    "a partial": ("when = functools.partial(max, time.time())", "", "when(0)", "when"),
    "a function in a dict": ("at = time.time()\nways = {'a': lambda: at}", "", "ways['a']()", "at"),
    "another module": ("import settings", "", "settings.pid", "settings.pid"),
    "its function": ("from settings import get", "", "get()", "settings.pid"),
    "a library's object": ("import datetime\nnow = datetime.datetime.now()", "", "now.microsecond", "now"),
    "a name in text": ("pid = os.getpid()", "", "eval('pid + 1')", "pid"),
    "the first of two closures": (
        "def make(at): return lambda: at\nfirst, second = make(time.time()), make(0)",
        "",
        "first() + second()",
        "at",
    ),
    "the environment": ("os.environ['RATE'] = str(os.getpid())", "", "int(os.environ['RATE'])", "os.environ['RATE']"),
    "a shuffle": ("order = list(range(99))\nrandom.shuffle(order)", "", "order[0]", "order"),
    "the order of a set": (
        "class Site:\n    def __init__(self, n): self.n = n\n"
        "    def __hash__(self): return hash((self.n, os.getpid()))\nsites = {Site(n) for n in range(30)}",
        "",
        "next(iter(sites)).n",
        "sites",
    ),
    "one call only": ("", "rate = os.getpid() if t == 21 else 0", "rate", "rate"),
    "one call only, in place": ("rates = np.zeros(4)", "rates[2] = os.getpid() * (t == 21)", "rates[2]", "rates"),
}


@pytest.mark.parametrize("case", DIFFERENT)
def test_a_variable_that_differs_between_nodes_is_named(scene, case):
    before, block, value, name = DIFFERENT[case]
    Path("settings.py").write_text("import os\npid = os.getpid()\ndef get(): return pid")
    script = program(scene, before + kernel(f"h += {value}"), f"for t in range(30):\n    {block}\n    step.map(y)")
    error = scene.fail(*NODES, script)
    assert f"the variable `{name}" in error and "differs between nodes" in error


@pytest.mark.parametrize(
    ("before", "block", "name"),
    [
        (RAIN, "ll.kernel(Rain().fall).map(y)", "self.amount"),
        ("pid = os.getpid()", "flow.array('z', 6, tile=1, init=lambda z, at: z.fill(pid * at[0].start))", "pid"),
        ("pid = os.getpid()", "flow.grid('z', (4, 4), block=2, boundary=lambda row, col: pid * (row > 3))", "pid"),
        ("pid = os.getpid()\n@ll.kernel(pure=True)\ndef step(h: ll.Update): h += pid", "step.map(y)", "pid"),
        ("", "flow.report('took', time.time())", "took"),
        ("", "flow.write_file('log.txt', str(time.time()))", "log.txt"),
        ("", "flow.write_file('log.txt', str(time.time()))\nadd.map(y)", "log.txt"),
    ],
)
def test_so_is_one_of_another_kind_of_task_or_result(scene, before, block, name):
    error = scene.fail(*NODES, program(scene, before, block))
    assert f"`{name}`" in error and "differs between nodes" in error


def test_so_is_one_in_a_module_that_the_kernel_imports(scene):
    Path("settings.py").write_text("import os\npid = os.getpid()")
    script = program(scene, kernel("from settings import pid\nh += pid"), "step.map(y)")
    assert "`settings.pid` differs between nodes" in scene.fail(*NODES, script)


LATE = "h += 1\nif h[0] > 20:\n    "
FLAG = "if h[0] > 99:\n    {set}\nh += 2 if {get} else 1"
ONE_TRIPS = f"add(y[0], 80)\n{STEPS}"

# What is set up, the kernel, the block, and the name in the error.
LEFT = {
    "a count for the report": ("n = [0]", LATE + "n[0] += 1", STEPS + "\nflow.report('n', n[0])", "n"),
    "a global for the report": ("n = 0", "global n\n" + LATE + "n += 1", STEPS + "\nflow.report('n', n)", "n"),
    "a large array for a file": (
        "bins = np.zeros(1 << 18)",
        LATE + "bins[-1] += 1\ntime.sleep(0)",
        "for t in range(60):\n    step.map(y)\nflow.write_file('sum', str(bins.sum()))",
        "bins",
    ),
    "a module's list, through its function": (
        "import settings",
        LATE + "settings.note()",
        STEPS + "\nflow.report('n', settings.count())",
        "settings.seen",
    ),
    "a flag that ends the loop": (
        "c = types.SimpleNamespace(done=False)",
        LATE + "c.done = True",
        "while not c.done:\n    step.map(y)",
        "c.done",
    ),
    "a count that no node gets far with": ("n = 0", "global n\nn += 1\nh += n == 150", STEPS, "n"),
    "a count in an array": ("n = np.zeros(1)", "n[0] += 1\nh += n[0] == 999", STEPS, "n"),
    "the process": ("", "h += os.getpid()", STEPS, "os.getpid"),
    "a view": ("sums = np.zeros(2)\nn = sums[:1]", LATE + "n[0] += 1", STEPS + "\nflow.report('n', sums[0])", "n"),
    "a flag": ("wet = {'now': False}", FLAG.format(set="wet['now'] = True", get="wet['now']"), ONE_TRIPS, "wet"),
    "a flag in an array": ("wet = np.zeros(1)", FLAG.format(set="wet[0] = 1", get="wet[0]"), ONE_TRIPS, "wet"),
    "a flag in a set": ("wet = set()", FLAG.format(set="wet.add(1)", get="wet"), ONE_TRIPS, "wet"),
    "a flag that was None": ("wet = None", "global wet\n" + FLAG.format(set="wet = 1", get="wet"), ONE_TRIPS, "wet"),
    "a flag that was 0": ("wet = 0", "global wet\n" + FLAG.format(set="wet = True", get="wet"), ONE_TRIPS, "wet"),
    "a flag that is set and cleared": ("on = [0]", LATE + "on[0] = 1 - on[0]\n    h += on[0]", STEPS, "on"),
    "a default": ("def bump(n=[0]):\n    n[0] += 1\n    return n[0]", LATE + "h += bump()", STEPS, "n"),
    "a late draw": ("rng = np.random.default_rng(1)", LATE + "h += rng.random()", STEPS, "rng"),
    "a late draw from NumPy's own": ("np.random.seed(1)", LATE + "h += np.random.rand()", STEPS, "numpy.random"),
    "a late item": ("items = (i for i in range(999))", LATE + "h += next(items)", STEPS, "items"),
    "a cache of a tile": ("first = {}", "h += 1 + first.setdefault('h', h[0])", ONE_TRIPS, "first"),
    "a cache of a draw": ("@functools.cache\ndef draw(): return time.time()", "h += draw()", STEPS, "draw"),
}


@both_ways
@pytest.mark.parametrize("case", LEFT)
def test_what_a_task_leaves_for_later_is_named(scene, case, way):
    before, body, block, name = LEFT[case]
    Path("settings.py").write_text("seen = []\ndef note(): seen.append(1)\ndef count(): return len(seen)")
    assert f"`{name}`" in scene.fail(*way.split(), "--audit", 0, program(scene, before + kernel(body), block))


@both_ways
@pytest.mark.parametrize("reader", ["step.map(y)", "step(y[5])"])
@pytest.mark.parametrize(
    ("peak", "change"), [("[0]", "peak[0] = 5"), ("np.zeros(1)", "peak[0] = 5"), ("(0,)", "global peak\npeak = (5,)")]
)
def test_a_kernel_may_not_read_what_another_leaves(scene, way, peak, change, reader):
    before = f"peak = {peak}" + kernel(f"{change}\nh += 1", "find") + kernel("h += peak[0]")
    error = scene.fail(*way.split(), program(scene, before, f"find(y[0])\n{reader}"))
    assert "step" in error and "`peak`" in error


def test_a_closures_count_may_not_reach_the_script(scene):
    script = scene.script(
        """
        def main():
            count = 0
            @ll.kernel
            def step(h: ll.Update):
                nonlocal count
                h += 1
                count += int(h[0] > 20)
            with ll.Flow() as flow:
                y = flow.array("y", 6, tile=1)
                for _ in range(30):
                    step.map(y)
                flow.report("count", count)
        main()
        """
    )
    assert "changes `count` (in main), which the script reads" in scene.fail(*NODES, script)


# What is set up, and a kernel that adds 1.
LEGAL = {
    "a seeded draw": ("noise = np.random.default_rng(1).random(8)", "h += noise[0] < 1"),
    "an unset work array": ("work = np.random.rand(1)", "np.add(h, 1, out=work)\nh[:] = work"),
    "a large one": ("work = np.random.rand(1 << 18)", "work[:] = h + 1\nh[:] = work[-1]"),
    "one that is first used late": (
        "work = np.random.rand(1)",
        "if h[0] > 20:\n    work[:] = h\n    h[:] = work\nh += 1",
    ),
    "one with a fixed rim": ("pad = np.ones(2)", "pad[0] = h[0]\nh[:] = pad.sum()"),
    "one that is made when needed": (
        "work = None",
        "global work\nif work is None:\n    work = np.empty(1)\nwork[:] = h + 1\nh[:] = work",
    ),
    "an object's": (
        "class Solver:\n    began = time.time()\n    def solve(self, h):\n"
        "        self.tmp = h + 1\n        h[:] = self.tmp\nsolver = Solver()",
        "solver.solve(h)",
    ),
    "a list of floats": ("work = [0.0]", "work[0] = h[0] + 1\nh[0] = work[0]"),
    "an unused field": (
        "import dataclasses\n@dataclasses.dataclass(frozen=True, slots=True)\nclass Setup:\n"
        "    rate: float\n    began: float\nsetup = Setup(1, time.time())",
        "h += setup.rate",
    ),
    "a function of Numba's": ("import numba\n@numba.njit\ndef bump(h): h += 1", "bump(h)"),
    "a cache": ("known = {}", "h[:] = known.setdefault(h[0], h[0] + 1)"),
    "a remembering function": ("@functools.cache\ndef after(n): return n + 1", "h[:] = after(h[0])"),
    "counts and logs that nothing reads": (
        "calls, spent, log = 0, {'s': 0}, []",
        "global calls\ncalls += 1\nspent['s'] += time.time()\nlog.append(os.getpid())\nh += 1",
    ),
    "the script's own path": ("here = os.path.abspath(__file__)", "h += os.path.exists(here)"),
    "a temporary folder from a remembering function": (
        "import pathlib\n@functools.cache\ndef scratch(): return pathlib.Path(tempfile.mkdtemp(dir='.')).absolute()",
        "(scratch() / 'one').write_text('1')\nh += int((scratch() / 'one').read_text())",
    ),
    "a number like an address": ("n = 5_000_000", "h += n > 0"),
    "a long ring": (
        "ring = [types.SimpleNamespace(rate=1) for _ in range(99)]\n"
        "for a, b in zip(ring, ring[1:] + ring): a.next = b\nring = ring[:1]",
        "h += ring[0].rate",
    ),
    "the process's generators, unused": ("kit = [1, np.random.rand.__self__, random.random.__self__]", "h += kit[0]"),
    "an address": (
        "import ctypes\none = np.ones(1)\nat = one.ctypes.data",
        "h += ctypes.c_double.from_address(at).value",
    ),
    "a logger and a lock": (
        "import logging, threading\nlog, lock = logging.getLogger('a'), threading.Lock()",
        "with lock:\n    log.debug('step')\n    h += 1",
    ),
    "a generator that is seeded in the kernel": ("", "np.random.seed(int(h[0]))\nh += np.random.rand() < 1"),
}


@both_ways
@pytest.mark.parametrize("case", LEGAL)
def test_work_space_caches_and_handles_may_differ(scene, case, way):
    before, body = LEGAL[case]
    script = program(scene, before + kernel(body), f"add(y[0], 5)\n{STEPS}")
    assert scene.run(*way.split(), script)["y"].tolist() == [35] + [30] * 5


def test_kernels_may_share_a_cache_that_a_helper_assigns(scene):
    before = "known = None\ndef rate():\n    global known\n    known = known or 2\n    return known"
    script = program(scene, before + kernel("h += rate()", "a") + kernel("h *= rate()", "b"), "a.map(y)\nb.map(y)")
    assert scene.run(*NODES, script)["y"].tolist() == [4] * 6


def test_a_task_that_is_run_again_gets_its_block_with_the_same_strides(scene):
    body = "work[:] = h.strides[0] // 8\nassert work[0] == grid.strides[0] or os._exit(1)\nh += 1"
    block = "y = grid = flow.grid('z', (3, 3))\nfor _ in range(3):\n    grid.sweep(step)"
    assert (scene.run("--sequential", program(scene, "work = np.zeros(1)" + kernel(body), block))["y"] == 3).all()


def test_a_work_array_survives_a_lost_node(scene):
    before = "work = np.random.rand(1)" + kernel("time.sleep(0.002)\nwork[:] = h + 1\nh[:] = work")
    results = scene.run_and_lose_a_node(program(scene, before, "for _ in range(300):\n    step.map(y)"))
    assert (results["y"] == 300).all() and results.report["recoveries"] >= 1


def test_a_variable_that_differs_after_a_restart_is_named(scene):
    # The process ends once, and finds the mark when it starts again.
    mark = str(scene.folder / "mark")
    before = f"rate = 1 + os.path.exists({mark!r})" + kernel("time.sleep(0.002)\nh += rate")
    block = f"""
        for t in range(99):
            step.map(y)
            if t == 50 and rate == 1:
                open({mark!r}, "w")
                os._exit(9)
    """
    error = scene.fail("--nodes", 1, "--save-every", 0.02, program(scene, before, block))
    assert "`rate` differs between two starts of node 0" in error


@pytest.mark.parametrize(("value", "refused"), [("np.exp(h - h)", True), ("np.sqrt(h - h + 1)", False)])
def test_processors_that_round_differently_are_refused_if_kernels_can_tell(scene, value, refused):
    # The first node to start stands for a machine whose `exp` differs in the last bit.
    other = f"""
        try:
            os.mkdir({str(scene.folder / "first")!r})
            exp = np.exp
            np.exp = lambda x: np.nextafter(exp(x), 9)
            np.exp.nin = 1
        except FileExistsError:
            pass
    """
    script = program(scene, textwrap.dedent(other) + kernel(f"h += {value}"), "step.map(y)")
    if refused:
        assert "what `exp` computes" in scene.fail(*NODES, script)
    else:
        np.testing.assert_array_equal(scene.run(*NODES, script)["y"], 1)


def test_the_saves_of_0_3_0_still_match():
    deep = eval("[" * 30 + "]" * 30)
    values = ["/a", ["/b", 1.5, "c"], random.Random(1), {1: 2}.keys(), deep, 1_800_000_000]
    saved = [5, 8366554603996613573, 4, 7324775334623920752, 18070870375487512050, 0]
    assert [Slot(value, [], Trail()).digests_for_saves()[1] for value in values] == saved
