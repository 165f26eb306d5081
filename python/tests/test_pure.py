"""A pure kernel's tasks run after their call. They see what they would have seen at it, or the run fails."""

from pathlib import Path

import pytest
from conftest import assert_same_bits
from test_program_order import STATE, both_ways, program

# `hold` keeps the next kernel's tasks waiting until the script lets them go.
HOLD = """
import threading
go = threading.Event()

@ll.kernel(pure=True)
def hold(h: ll.Update):
    go.wait(100)
"""
NODES = "--nodes", 3, "--workers", 2


def pure(body):
    return f"\n@ll.kernel(pure=True)\ndef step(h: ll.Update):\n    {body}\n"


CHANGES = {
    **{name: STATE[name] for name in ("global", "module", "class", "dict with a file", "array", "method")},
    **{name: STATE[name] for name in ("name in text", "environment", "working folder")},
    "local": ("model = ll.local(types.SimpleNamespace)", "model().load = t", "model().load"),
    "a new object": ("clock = types.SimpleNamespace(dt=0)", "clock = types.SimpleNamespace(dt=t)", "clock.dt"),
    "object": ("clock = types.SimpleNamespace()", "clock.dt = t", "clock.dt"),
    "through a function": ("def tick(t):\n    global dt\n    dt = t", "tick(t)", "dt"),
    "function": ("", "rate = [np.floor, np.sqrt, lambda it: it][t]", "rate(2.5)"),
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("calls", ["step.map(y)", "if t == 1: step(y[4])"], ids=["each round", "once"])
def test_a_task_sees_no_later_value_of_a_variable_that_the_script_changes(scene, change, calls):
    setup, store, load = CHANGES[change]
    Path("settings.py").write_text("dt = -1")
    block = f"for t in range(3):\n    {store}\n    {calls}"
    script = program(scene, setup + pure(f"time.sleep(0.02); h += {load}"), block)
    assert_same_bits(scene.run(*NODES, script), scene.run("--sequential", script, out="alone"))


def test_a_task_sees_no_later_state_of_a_local_that_it_is_given(scene):
    before = "@ll.kernel(pure=True)\ndef step(h: ll.Update, model):\n    time.sleep(0.02); h += len(model())"
    block = "model = ll.local(list)\nfor t in range(4):\n    model().append(t)\n    step.map(y, model)"
    assert (scene.run(*NODES, program(scene, before, block))["y"] == 10).all()


def test_a_script_may_delete_what_a_pure_kernel_has_read(scene):
    script = program(scene, "dt = 2" + pure("time.sleep(0.2); h += dt"), "step.map(y)\ndel dt")
    assert (scene.run(*NODES, script)["y"] == 2).all()


def test_a_change_that_no_source_shows_fails_the_run(scene):
    block = "hold.map(y)\nstep.map(y)\nvars(clock).update(dt=2)\ngo.set()"
    before = HOLD + "clock = types.SimpleNamespace(dt=1)" + pure("h += clock.dt")
    error = scene.fail(*NODES, program(scene, before, block))
    assert "changed after a call of step, which reads it" in error


SETTINGS = "config = {'solver': {'dt': 0}}\nsolver = config['solver']"
TICKS = "def ticks():\n    while True:\n        state[0] += 1\n        yield\nclock = ticks()"
UNDER_ANOTHER_NAME = {
    "set by its section": (SETTINGS, "solver['dt'] = t", "config['solver']['dt']"),
    "read by its section": (SETTINGS, "config['solver']['dt'] = t", "solver['dt']"),
    "a library's object": ("rain = np.zeros(2)\nheld = types.MappingProxyType({0: rain})", "rain[:] = t", "held[0][1]"),
    "a buffer": (
        "raw = bytearray(1)\nview = np.frombuffer(raw, 'u1')\nview.flags.writeable = False",
        "raw[0] = t",
        "view[0]",
    ),
    "a generator": (f"state = [0]\n{TICKS}", "next(clock)", "state[0]"),
    "a large array": (f"state = np.zeros(1 << 17)\n{TICKS}", "next(clock)", "state[0]"),
    "a cached object": ("@functools.cache\ndef settings(): return {}", "settings()['dt'] = t", "settings()['dt']"),
    "a pointer": ("import ctypes\ndt = ctypes.c_int()\nat = ctypes.pointer(dt)", "dt.value = t", "at[0]"),
    "an older view": (
        "rain = np.zeros(1 << 17)\nview = rain[:9]\nrain.flags.writeable = False",
        "view[:] = t",
        "rain[7]",
    ),
    "a new large array": ("", "rates = np.full(1 << 17, t)", "rates[77]"),
    "a name that tasks assign": ("", "dt = t", "0; global dt; h += (dt := dt)"),
}


@pytest.mark.parametrize("change", UNDER_ANOTHER_NAME)
def test_a_task_sees_the_value_of_its_call_under_any_name(scene, change):
    setup, store, load = UNDER_ANOTHER_NAME[change]
    block = f"for t in range(1, 5):\n    {store}\n    step.map(y)\n    step(y[4])"
    script = program(scene, setup + pure(f"time.sleep(0.02); h += {load}"), block)
    assert scene.run(*NODES, script)["y"].tolist() == [10, 10, 10, 10, 20, 10]


def test_a_call_that_waits_for_its_tasks_still_has_all_workers(scene):
    before = "import threading\nboth, rates = threading.Barrier(2), np.ones(1)" + pure("both.wait(100); h += rates")
    assert (
        scene.run("--nodes", 1, "--workers", 2, "--audit", 0, program(scene, before, "step.map(y)"))["y"] == 1
    ).all()


@pytest.mark.parametrize("items", [100_000, 1 << 21])
@pytest.mark.parametrize("calls", ["step.map(y)", "for tile in y: step(tile)"], ids=["map", "single calls"])
def test_a_task_sees_a_large_array_as_it_was_at_the_call_however_briefly(scene, items, calls):
    block = f"for t in range(20):\n    rain[77] = t == 8\n    {calls}\n    rain[77] = 0"
    before = f"import time\nrain = np.zeros({items})" + pure("time.sleep(0.002); h += rain[77]")
    assert (scene.run(*NODES, program(scene, before, block))["y"] == 1).all()


def test_so_it_does_an_array_that_becomes_large(scene):
    block = "step.map(y)\nflow.read(y)\nrain = np.zeros(1 << 21)\nstep.map(y)\nrain[77] = 1\nflow.read(y)"
    before = "rain = np.zeros(100)" + pure("time.sleep(0.02); h += rain[77]")
    assert not scene.run(*NODES, program(scene, before, block))["y"].any()


def test_a_task_has_the_decimal_precision_of_its_call(scene):
    block = "hold.map(y)\nfor t in range(1, 4):\n    decimal.getcontext().prec = t\n    step.map(y)\ngo.set()"
    assert (scene.run(*NODES, program(scene, HOLD + pure("h += decimal.getcontext().prec"), block))["y"] == 6).all()


@both_ways
@pytest.mark.parametrize("change", ["global", "array", "object"])
def test_a_change_after_the_tasks_have_ended_is_fine(scene, change, way):
    setup, store, load = CHANGES[change]
    block = f"for t in range(4):\n    {store}\n    step.map(y)\n    flow.read(y)"
    assert (scene.run(*way.split(), program(scene, setup + pure(f"h += {load}"), block))["y"] == 6).all()


@pytest.mark.parametrize(
    ("setup", "body", "meanwhile"),
    [
        ("dt = 2.0", "h += dt", "dt = 1.0 + t / t"),
        ("dt = 1.0\ndef twice(it): return 2 * it", "h += twice(dt)", "other = dt"),
        ("known = {}", "h += known.setdefault(h[0], 2)", "pass"),
        ("table = None", "global table; table = table or [2]; h += table[0]", "pass"),
        ("rates = np.full(1 << 20, 2.0)", "h += rates[77]", "pass"),
    ],
    ids=["an equal value", "constants", "a cache", "a table made at first use", "a large array that only tasks name"],
)
def test_what_changes_no_result_is_fine(scene, setup, body, meanwhile):
    # Only tasks that read nothing but constants outlast their call, so no others can be held.
    block = (
        "hold.map(y)\n" * (meanwhile == "other = dt")
        + f"for t in range(1, 4):\n    step.map(y)\n    {meanwhile}\ngo.set()"
    )
    assert (scene.run(*NODES, program(scene, HOLD + setup + pure(body), block))["y"] == 6).all()


@both_ways
def test_a_task_has_the_error_state_and_the_context_of_its_call(scene, way):
    before = """
        @ll.kernel(pure=True)
        def invert(h: ll.Update):
            try:
                h += 1 / np.zeros(1) > 0
            except FloatingPointError:
                h += 10 * decimal.getcontext().prec
    """
    block = """
        np.seterr(all="ignore")
        invert.map(y)
        with np.errstate(divide="raise"), decimal.localcontext(prec=5):
            invert.map(y)
            invert(y[0])
        invert.map(y)
    """
    assert scene.run(*way.split(), program(scene, before, block))["y"].tolist() == [102] + [52] * 5


@pytest.mark.parametrize("change", CHANGES)
def test_a_task_sees_no_change_that_is_undone_while_it_runs(scene, change):
    setup, store, load = CHANGES[change]
    Path("settings.py").write_text("dt = -1")
    before = f"import threading\nat = ll.local(lambda: [threading.Event() for _ in range(4)])\n{setup}"
    before += pure(f"at()[0].set(); at()[1].wait(1); h += {load}; at()[2].set(); at()[3].wait(1)")
    block = f"t = 1\n{store}\nstep(y[0])\nfor t, turn in (2, 0), (1, 2):\n"
    block += f"    at()[turn].wait()\n    {store}\n    at()[turn + 1].set()\nstep(y[1])"
    first, second, *_ = scene.run("--nodes", 1, "--audit", 0, program(scene, before, block))["y"]
    assert first == second
