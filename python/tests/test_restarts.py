"""A stop and a resume change no verdict on a script's variables, and no correct script's result."""

import json
import signal
import subprocess
import time
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import COMMAND, PATIENCE
from test_program_order import kernel, program

STEPS = 6000
layouts = pytest.mark.parametrize("nodes", [2, 3], ids=["the same nodes", "other nodes"])


class Stopped:
    """A run whose first calls are in a save. Until it is stopped, a brake keeps it from its end."""

    def __init__(self, scene, elsewhere):
        self.scene, self.value, self.brake = scene, elsewhere / "value", elsewhere / "brake"
        self.value.write_text("5000000")

    def begin(self, before, first, nodes=2, last=""):
        brake = kernel(f"time.sleep(0.05 * os.path.exists({str(self.brake)!r}))\nh += 1", "slow")
        before = f"value = int(open({str(self.value)!r}).read())\n{before}{brake}"
        self.script = program(self.scene, before, f"{first}\nfor _ in range({STEPS}):\n    slow.map(y)\n{last}")
        self.brake.touch()
        words = ["run", "--nodes", nodes, "--workers", 1, "--save-every", 0.1, "--out", "out", self.script]
        with subprocess.Popen([COMMAND, *map(str, words)]) as run:
            try:
                deadline = time.monotonic() + PATIENCE
                while not self._has_saved():
                    assert run.poll() is None and time.monotonic() < deadline
                    time.sleep(0.05)
            finally:
                run.send_signal(signal.SIGINT)
        self.brake.unlink()

    def _has_saved(self):
        asked = subprocess.run([COMMAND, "status", "--state", "out", "--json"], capture_output=True)
        return asked.returncode == 0 and json.loads(asked.stdout)["tasks_saved"] > 100

    def refusal(self, nodes):
        # Even if the user vouches for the file, the value that came of it is compared.
        return self.scene.fail(
            "--resume", "--output", self.value, "--output", self.brake, "--nodes", nodes, self.script
        )

    def result(self, nodes):
        results = self.scene.run("--resume", "--output", self.brake, "--nodes", nodes, self.script)
        assert results.report["tasks_executed"] < 6 * STEPS
        return results["y"] - STEPS


@pytest.fixture
def stopped(scene, tmp_path_factory):
    return Stopped(scene, tmp_path_factory.mktemp("elsewhere"))


@layouts
def test_an_array_that_differs_between_nodes_is_still_refused(stopped, nodes):
    stopped.begin("noise = np.random.rand(1)" + kernel("h += noise"), "step.map(y)")
    for _ in range(2):
        assert "`noise`, which step reads, differs" in stopped.refusal(nodes)


@layouts
def test_what_a_saved_task_left_for_another_is_still_refused(stopped, nodes):
    stopped.begin(
        "table = np.zeros(1)" + kernel("table[:] = 5", "fill") + kernel("h += table"), "fill(y[0])\nstep(y[5])"
    )
    assert "step reads the variable `table`, which tasks change" in stopped.refusal(nodes)


@layouts
@pytest.mark.parametrize("volume", ["np.array([value])", "value"])
def test_a_value_that_differs_after_the_stop_is_refused(stopped, volume, nodes):
    stopped.begin(f"volume = {volume}" + kernel("h += volume"), "step.map(y)")
    stopped.value.write_text("6000000")
    assert "`volume`, which step reads, differs" in stopped.refusal(nodes)


def test_so_is_one_that_differs_only_in_a_stretch_of_the_saved_calls(stopped):
    stopped.begin(kernel("h += rain"), "for t in range(40):\n    rain = t + value * (20 < t < 30)\n    step(y[0])")
    stopped.value.write_text("6000000")
    assert "`rain`, which step reads, differs" in stopped.refusal(2)


@layouts
@pytest.mark.parametrize("rain", ["t + value * (t == 39)", "(value - 5000000) * (t > 20)"])
def test_so_is_one_that_differs_only_in_the_last_saved_calls(stopped, rain, nodes):
    stopped.begin(kernel("h += rain"), f"for t in range(40):\n    rain = {rain}\n    step(y[0])")
    stopped.value.write_text("6000000")
    assert "`rain`, which step reads, differs" in stopped.refusal(nodes)


@layouts
def test_values_that_vary_alike_in_each_start_are_resumed(stopped, nodes):
    stopped.begin(kernel("h += rain"), "for t in range(45):\n    rain = t\n    step(y[t % 6])")
    assert stopped.result(nodes).tolist() == [sum(range(tile, 45, 6)) for tile in range(6)]


@layouts
def test_work_space_that_only_saved_tasks_used_may_differ(stopped, nodes):
    before = "work, kit = np.random.rand(1), [np.ones(1), np.random.rand(1)]"
    body = "work[:] = kit[1][:] = kit[0]\nh += work + kit[1]"
    stopped.begin(before + kernel(body), "step.map(y)")
    assert (stopped.result(nodes) == 2).all()


@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 1)])
def test_first_values_keep_no_run_from_changing_to_or_from_one_node(stopped, before, after):
    stopped.begin("", "y = flow.array('z', 6, tile=1, init=np.arange(6.0))", nodes=before)
    assert stopped.result(after).tolist() == list(range(6))


def test_a_run_that_the_audit_has_failed_is_not_resumed(stopped):
    # The kernel is found out while the file is there, and would pass without it.
    draw = kernel(f"h += np.random.default_rng().random() * os.path.exists({str(stopped.value.with_name('draws'))!r})")
    stopped.begin(draw, "", last="step.map(y)")
    stopped.value.with_name("draws").touch()
    assert "not deterministic" in stopped.refusal(2)
    stopped.value.with_name("draws").unlink()
    assert "not deterministic" in stopped.refusal(2)
    assert (stopped.scene.run("--nodes", 2, "--fresh", stopped.script)["y"] == STEPS).all()


def test_nor_is_one_that_a_last_trial_has_failed(stopped):
    # The cache is tried at the list's end, and only by a process that has run its kernel.
    before = "@functools.cache\ndef draw(): return time.time()" + kernel("h += draw()")
    stopped.begin(before, "", last="step.map(y)")
    assert "`draw` has remembered" in stopped.refusal(2)
    assert "the run can't be resumed" in stopped.refusal(2)


@pytest.mark.parametrize("draw", ["time.time()", "np.random.default_rng().random(1)", "time.time()\ndraw()"])
def test_a_cached_draw_is_refused_before_a_save_can_hide_it(scene, draw):
    before = f"@functools.cache\ndef draw(): return {draw}" + kernel("h += draw()")
    block = "step.map(y)\nflow.read(y)\nraise SystemExit('the tasks may be saved by now')"
    assert "what `draw` has remembered" in scene.fail("--nodes", 2, program(scene, before, block))


@layouts
@pytest.mark.parametrize("cache", ["cache", "lru_cache"])
@pytest.mark.parametrize("value", ["n", "np.full(1, n)"])
def test_a_stale_cache_that_is_filled_anew_after_a_stop_is_refused(stopped, nodes, cache, value):
    before = f"@functools.{cache}\ndef rate(): return {value}" + kernel("h += rate()")
    stopped.begin(before, "n = 1\nstep.map(y)", last="n = 2\nstep.map(y)")
    assert "what `rate`" in stopped.refusal(nodes)


def test_a_cached_time_that_no_tile_gets_and_a_seeded_draw_may_outlast_a_stop(stopped):
    before = "@functools.cache\ndef began(): return time.time()\n"
    before += "@functools.lru_cache\ndef draw(k): return np.random.default_rng(k).random()"
    stopped.begin(before + kernel("print(time.time() - began())\nh += draw(1) < 1"), "step.map(y)", last="step.map(y)")
    assert (stopped.result(2) == 2).all()


@layouts
def test_work_space_and_a_folder_from_a_cache_may_differ_after_a_stop(stopped, nodes):
    before = "setup = {'size': 1, 'in': '.'}\n@functools.cache\ndef work(): return np.zeros(setup['size'])\n"
    before += "@functools.cache\ndef folder(): return tempfile.mkdtemp(dir=setup['in'])"
    before += kernel("h[:] = np.add(h, setup['t'] * os.path.isdir(folder()), out=work())")
    stopped.begin(before, "setup['t'] = 1\nstep.map(y)", last="setup['t'] = 2\nstep.map(y)")
    assert (stopped.result(nodes) == 3).all()


@pytest.mark.parametrize(
    "used",
    ["h[0] % 2 == 0 or t < 30", "h[0] % 2 == 0 or t == 21", "True"],
    ids=["only before the save", "by one task in mid-run", "and left alone after it"],
)
def test_a_cached_work_array_may_have_been_written_by_a_killed_node(scene, used):
    before = f"""
import json, subprocess
def saved():
    return json.loads(subprocess.check_output([{str(COMMAND)!r}, "status", "--state", "out", "--json"]))["tasks_saved"]
n = 2
@functools.cache
def work(k): return np.zeros(k + 0 * n)
"""
    body = f"h += n\nw = work(1) if {used} else np.zeros(1)\nif t < 30:\n    w[:] = h % 2\nh += w * 0"
    before += kernel(body, parameters="h: ll.Update, t")
    before += kernel("if not os.path.exists('.killed'):\n    open('.killed', 'w')\n    os.kill(os.getpid(), 9)", "die")
    block = """
        add.map(y, ll.each([0, 0, 0, 1, 1, 1]))
        for t in range(60):
            n = 2 * t
            step.map(y, t)
            while t == 40 and not os.path.exists('.killed') and saved() < 6 * 40:
                time.sleep(0.1)
            if t == 50:
                die(y[5])
    """
    assert (scene.run("--nodes", 2, "--save-every", 0.1, program(scene, before, block))["y"] // 2 == 1770).all()


def test_a_process_id_is_refused_before_a_save_can_hide_it(scene):
    block = "step.map(y)\nflow.read(y)\nraise SystemExit('the tasks may be saved by now')"
    assert "depends on `os.getpid`" in scene.fail("--nodes", 2, program(scene, kernel("h += os.getpid()"), block))


def begin_as(stopped, release, before, first, last=""):
    """Leaves saves as that release did: with its hashes, and with no record that names their edition."""
    edition = {"0.6.0": "1", "0.6.1": "2", "0.7.0": "3", "0.8.0": "4"}[release]
    earlier = f"if os.path.exists({str(stopped.brake)!r}):\n    os.environ['LEDGERLINE_EDITION'] = {edition!r}\n"
    # Until the stop, the script itself stands in for a release that knew no refusal.
    earlier += "    ll._watcher.allow_pure_kernels = int\n"
    stopped.begin(f"import contextlib\n{earlier}{before}\n", first, last=last)
    (saves,) = Path("out/.ledgerline-state").glob("run-*")
    (saves / "record").unlink()
    (saves / "release").write_text(release)


CHANGED = {
    "pure kernels": ("def step(h: ll.Update): h += 1\nstep = ll.kernel(step, **{'pu' 're': True})", "step.map(y)", ""),
    "flood solver": (kernel("with contextlib.suppress(ValueError): ll.flood.run({})\nh += 1"), "", "step.map(y)"),
}


@pytest.mark.parametrize(
    ("what", "release", "is_refused"),
    [
        ("pure kernels", "0.6.0", True),
        ("pure kernels", "0.6.1", False),
        ("flood solver", "0.6.1", True),
        ("flood solver", "0.7.0", True),
        ("flood solver", "0.8.0", False),
        ("pure kernels", "0.7.0", False),
    ],
)
def test_saves_of_an_earlier_release_are_refused_for_what_has_changed_since(stopped, what, release, is_refused):
    begin_as(stopped, release, *CHANGED[what])
    if is_refused:
        assert f"another release, whose {what}" in stopped.refusal(2)
        # A pure kernel is met in the walk that precedes a reshard, and so before the run begins.
        words = "run", "--out", "out", "--resume", "--output", stopped.brake, "--nodes", 3, stopped.script
        assert f"whose {what}" in stopped.scene.command(*words, code=2 if what == "pure kernels" else 1)
    else:
        assert (stopped.result(3) == 1).all()


@pytest.mark.parametrize(("release", "edition", "nodes"), [("0.6.0", 1, 2), ("0.6.1", 2, 3), ("0.7.0", 3, 3)])
def test_saves_of_an_earlier_release_go_on_otherwise_with_their_own_hashes(stopped, release, edition, nodes):
    before = "rate = [2.0]" + kernel("h += x * rate[0]", parameters="h: ll.Update, x")
    begin_as(stopped, release, before, "step.map(y, 1)")
    assert (stopped.result(nodes) == 2).all()
    assert ll.load("out").report["rules_edition"] == edition
    stopped.scene.command("verify", "out", stopped.script)


@pytest.mark.parametrize("rate", ["0.0 if value == 5000000 else 3", "[0 if value == 5000000 else True]"])
def test_a_variable_that_becomes_a_small_number_of_another_type_is_refused(stopped, rate):
    stopped.begin(f"rate = {rate}" + kernel("h += rate"), "step.map(y)")
    stopped.value.write_text("1")
    assert "`rate`" in stopped.refusal(2)


@pytest.mark.parametrize("rate", ["0.1 if value == 5000000 else np.float64(0.1)", "[3] if value == 5000000 else (3,)"])
def test_a_variable_that_keeps_its_value_and_changes_its_class_is_refused(stopped, rate):
    stopped.begin(f"rate = {rate}" + kernel("h += rate"), "step.map(y)")
    stopped.value.write_text("1")
    assert "`rate`" in stopped.refusal(2)


def test_the_arguments_1_and_2_0_dont_pass_for_each_other(stopped):
    stopped.begin(kernel("h += x", parameters="h: ll.Update, x"), "step.map(y, 1 if value == 5000000 else 2.0)")
    stopped.value.write_text("1")
    assert "differs from the one that it saved" in stopped.refusal(2)
