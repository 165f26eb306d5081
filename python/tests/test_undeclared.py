"""`--resume` holds a script to the files and variables that it has asked for, wherever they are."""

import json
import subprocess
import sys
import time
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import COMMAND, PATIENCE, open_bug, started
from test_c_on_nodes import program
from test_requirements import has_saved, until

SCRIPT = """
import os, sqlite3, subprocess, time
from pathlib import Path
{prelude}
@ll.kernel
def work(x: ll.Update) -> None:
    if os.path.isdir("brake"):
        time.sleep(0.2)
    x += 1
with ll.Flow() as flow:
    total = flow.tile("total", 1)
    for _ in range(3000):
        work(total)
    flow.export(total)
"""
RUN = [
    "run",
    "--output=brake",
    "--nodes",
    "1",
    "--save-every",
    "0.1",
    "--silence",
    str(PATIENCE),
    "--out",
    "out",
    "--resume",
]


@pytest.fixture(autouse=True)
def work(scene, monkeypatch):
    """The working folder, beside which is `data`."""
    scene.folder /= "work"
    (scene.folder / "brake").mkdir(parents=True)
    Path("data").mkdir()
    Path("data/rate").write_text("1")
    monkeypatch.chdir(scene.folder)
    monkeypatch.setenv("RAIN_RATE", "1")


def kill_after_a_save(meanwhile, state=None):
    def saves():
        asked = subprocess.run([COMMAND, "status", "--json", "--state", state or "out"], capture_output=True)
        return json.loads(asked.stdout)["tasks_saved"] if asked.returncode == 0 else 0

    with subprocess.Popen([COMMAND, *RUN, *(["--state", state] if state else []), "model.py"]) as run:
        try:
            # The first may be an earlier try's.
            seen, deadline = {0}, time.monotonic() + PATIENCE
            for count, then in (3, meanwhile), (5, run.kill):
                while len(seen) < count:
                    assert run.poll() is None and time.monotonic() < deadline
                    seen.add(saves())
                    time.sleep(0.05)
                then()
        finally:
            run.kill()


def killed(scene, prelude, times=1, meanwhile=lambda: None):
    scene.script(SCRIPT.format(prelude=prelude))
    for _ in range(times):
        kill_after_a_save(meanwhile)
    Path("brake").rmdir()


def test_a_change_of_what_it_has_asked_for_is_refused_until_the_user_vouches_for_it(scene, monkeypatch):
    optional = "try: open('override').close()\nexcept OSError: pass"
    killed(scene, f"(Path.cwd().parent / 'data/rate').read_text()\nos.getenv('rain_rate'.upper())\n{optional}")
    Path("../data/rate").write_text("2")
    Path("override").write_text("2")
    monkeypatch.setenv("RAIN_RATE", "2")
    remedy = scene.command(*RUN, "model.py", code=2).split(", add ")[1].split()
    assert remedy == ["--no-env", "RAIN_RATE", "--output", str(Path("../data/rate").resolve()), "--output", "override"]
    assert "going on" in scene.command(*RUN, *remedy, "model.py")


OWN = """
with sqlite3.connect("log.db") as log:
    log.execute("create table if not exists starts(at)")
    log.execute("insert into starts values(1)")
for place in "../data/mine", "mine":
    Path(place).write_text(str(os.getpid()) + os.getenv("SLURM_JOB_ID", ""))
    Path(place).read_text()
for variables in os.environ.copy(), dict(os.environ), {**os.environ}:
    subprocess.run("echo $$ >../data/childs", shell=True, env=variables)
    Path("../data/childs").read_text()
Path("../data/rate").read_text()
Path("rain.txt").read_text()
"""


def test_its_own_files_the_same_bytes_and_a_new_job_stop_no_resume(scene, monkeypatch):
    Path("rain.txt").write_text("1")
    killed(scene, OWN, times=2)
    for name in "../data/mine", "../data/childs", "mine":
        Path(name).unlink()
    Path("../data/rate").write_text("1")
    monkeypatch.setenv("SLURM_JOB_ID", "2")
    for name in "slurm-2.out", "notes.txt", "plot.py":
        Path(name).write_text("new")
    assert "going on" in scene.command(*RUN, "model.py")


@pytest.mark.parametrize("name", ["out/rate", "../work-packages/rate"])
def test_a_file_counts_among_the_results_and_in_a_folder_named_like_pythons(scene, name):
    Path(name).parent.mkdir()
    Path(name).write_text("1")
    killed(scene, f"Path({name!r}).read_text()")
    Path(name).write_text("2")
    assert "/rate. " in scene.command(*RUN, "model.py", code=2)


def test_a_file_that_was_opened_for_update_and_closed_counts_if_it_is_edited_during_the_run(scene):
    Path("rate").write_text("1")
    killed(scene, "open('rate', 'r+').close()", meanwhile=lambda: Path("rate").write_text("2"))
    assert "was read: rate. " in scene.command(*RUN, "model.py", code=2)


def test_an_earlier_result_and_a_log_that_was_never_flushed_stop_no_resume(scene):
    scene.run("--sequential", scene.script("with ll.Flow() as flow:\n    flow.export(flow.tile('first', 1))"))
    Path("gauges.csv").write_text("old")
    killed(scene, "np.load('out/first.npy')\nlog = open('gauges.csv', 'a')")
    Path("gauges.csv").unlink()
    assert "going on" in scene.command(*RUN, "model.py")


@pytest.mark.parametrize("is_undone", [True, False])
@pytest.mark.parametrize("through_a_store", [False, True])
def test_a_resume_on_a_cluster_sees_an_undeclared_file(scene, monkeypatch, through_a_store, is_undone):
    rate, log, brake = (repr(str(Path(name).resolve())) for name in ("../data/rate", "../data/log", "brake"))
    text = SCRIPT.format(prelude=f"Path({log}).write_text(str(os.getpid()))\nPath({log}).read_text()")
    text = text.replace('"brake"', brake).replace("x += 1", f"x += int(Path({rate}).read_text())")
    up = "cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 1, "--memory", "1GiB", "--silence", PATIENCE
    with started(*up) as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        submit = (
            "submit",
            "--output=brake",
            "--nodes",
            2,
            "--save-every",
            0.1,
            *(["--store", Path("store").resolve()] * through_a_store),
        )
        script = scene.script(text)

        def resume(*options, code=0):
            words = (
                (*submit, "--resume", "--out", "out", *options, script)
                if through_a_store
                else ("resume", 1, "--out", "out", *options)
            )
            return scene.command(*words, code=code)

        scene.command(*submit, script)
        until(lambda: has_saved(scene))
        scene.command("cancel", 1)
        Path("new").write_text("2")
        Path("new").replace("../data/rate")
        Path("brake").rmdir()
        for _ in range(2):
            assert "data/rate. Undo the change" in resume(code=1)
        if is_undone:
            Path("../data/rate").write_text("1")
        resume(*([] if is_undone else ["--output", "../data/rate"]))
    assert (ll.load("out")["total"] == 3000) == is_undone


def test_a_new_file_counts_beside_the_script_if_it_has_listed_that_folder(scene):
    for name in "a.csv", "a.txt":
        Path(name).write_text("1")
    killed(scene, "rates = [file.read_text() for file in Path().glob('*.csv')]")
    for name in "b.csv", "b.txt", "plot.py":
        Path(name).write_text("1")
    assert "was read: b.csv, b.txt, plot.py. " in scene.command(*RUN, "model.py", code=2)


def test_a_folder_that_only_another_process_has_listed_may_get_new_files(scene):
    Path("wet").mkdir()
    Path("wet/a.csv").write_text("1")
    killed(scene, "Path('wet/a.csv').read_text()", meanwhile=lambda: list(Path("wet").iterdir()))
    Path("wet/b.csv").write_text("1")
    assert "going on" in scene.command(*RUN, "model.py")


AS_ZARR_WRITES = """
import shutil, threading
shutil.rmtree("store")
os.mkdir("store")
def write(text):
    Path("store/new").write_text(text)
    os.replace("store/new", "store/index")
write("1")
Path("store/index").read_text()
def finish():
    while not os.path.isdir("go"):
        time.sleep(0.02)
    write("done")
threading.Thread(target=finish).start()
"""


def test_an_output_folder_that_is_deleted_and_made_again_stops_no_resume(scene):
    def let_it_write():
        Path("go").mkdir()
        until(lambda: Path("store/index").stat().st_size > 3)

    Path("store").mkdir()
    Path("store/index").write_text("old")
    killed(scene, AS_ZARR_WRITES, meanwhile=let_it_write)
    assert "going on" in scene.command(*RUN, "--output=go", "model.py")


def after_a_flow(scene, line):
    """Runs a wrapper whose second step loads Ledgerline and runs a line, behind a pipe."""
    first = scene.script("with ll.Flow() as flow:\n    flow.export(flow.tile('first', 1))")
    Path("model").write_text(
        f"#!/bin/sh\n{sys.executable} {first}\n{sys.executable} -c 'import os, ledgerline; {line}' | cat"
    )
    Path("model").chmod(0o755)
    words = [COMMAND, "run", "--sequential", "--out", "out", "./model"]
    return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE)


def test_a_wrapper_hides_no_program_that_was_killed_before_its_flow(scene):
    done = after_a_flow(scene, "os.kill(os.getpid(), 9)")
    assert done.returncode == 1 and "was killed before it had opened its flow" in done.stderr
    after_a_flow(scene, "print(1)").check_returncode()


@pytest.mark.parametrize("line", ["os._exit(0)", 'os.execlp("true", "true")', 'os.execvpe("true", ["true"], {})'])
def test_a_last_step_may_skip_its_exit_handlers(scene, line):
    after_a_flow(scene, line).check_returncode()


def test_a_last_step_that_fails_by_a_sudden_exit_fails_the_run(scene):
    assert "or failed by `_exit`" in after_a_flow(scene, "os._exit(3)").stderr


def after_a_flow_in_c(scene, built, statement):
    """The same with a program that opens a flow only if it is given an argument."""
    step = program(
        built, f"int main(int count, char **_) {{ if (count > 1) return ll_close(ll_open()); {statement}; }}"
    )
    words = [COMMAND, "run", "--sequential", "--out", "out", "sh", "-c", f"{step} flow; {step} | cat"]
    return subprocess.run(words, timeout=PATIENCE).returncode


def test_a_compiled_last_step_may_end_by_a_sudden_exit(scene, built):
    assert [after_a_flow_in_c(scene, built, f"_exit({code})") for code in (0, 3)] == [0, 1]


@open_bug
def test_known_issue_a_compiled_last_step_that_calls_exec_counts_as_killed(scene, built):
    assert after_a_flow_in_c(scene, built, 'execlp("true", "true", NULL)') == 0, "known issue"


def test_a_resume_on_a_cluster_sees_a_turned_link_and_files_that_come_or_go(scene, monkeypatch):
    data = Path("../data").resolve()
    for name in "other", "gone":
        (data / name).write_text("2")
    (data / "latest").symlink_to("rate")
    prelude = "for name in 'latest', 'gone', 'new':\n"
    prelude += f"    try: Path({str(data)!r}, name).read_text()\n    except OSError: pass"
    text = SCRIPT.format(prelude=prelude).replace('"brake"', repr(str(Path("brake").resolve())))
    up = "cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 1, "--memory", "1GiB", "--silence", PATIENCE
    with started(*up) as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        scene.command("submit", "--output=brake", "--nodes", 2, "--save-every", 0.1, scene.script(text))
        until(lambda: has_saved(scene))
        scene.command("cancel", 1)
        subprocess.run("ln -sf other latest; mv gone new", shell=True, cwd=data, check=True)
        Path("brake").rmdir()
        assert f"{data}/gone, {data}/latest, {data}/new. " in scene.command("resume", 1, "--out", "out", code=1)


def test_an_old_log_that_is_opened_for_update_must_be_named_as_an_output(scene):
    """No call tells it from an input that the program has read and then changed."""
    Path("log").write_text("old")
    killed(scene, "with open('log', 'r+') as log: log.write('newer')")
    assert "add --output log" in scene.command(*RUN, "model.py", code=2)
    assert "going on" in scene.command(*RUN, "--output", "log", "model.py")


UNDER_A_TIMER = """
import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
assert all(os.path.exists(__file__) for _ in range(10_000))
signal.setitimer(signal.ITIMER_REAL, 0)
with ll.Flow() as flow:
    flow.export(flow.tile("first", 1))
"""


def test_a_file_counts_that_lies_in_the_folder_of_the_saves(scene):
    scene.script(SCRIPT.format(prelude="Path('../data/rate').read_text()"))
    kill_after_a_save(lambda: None, state="../data")
    Path("brake").rmdir()
    resume = *RUN, "--state", "../data", "model.py"
    Path("../data/rate").write_text("2")
    assert "data/rate. Undo the change" in scene.command(*resume, code=2)
    Path("../data/rate").write_text("1")
    assert "going on" in scene.command(*resume)


def test_no_signal_makes_a_watched_call_fail(scene):
    scene.run("--nodes", 1, scene.script(UNDER_A_TIMER))


# Once the signal has arrived, the other thread ends the read, so that nothing hangs.
BREAKS_OFF_A_READ = """
import ctypes, os, signal, threading, time
from pathlib import Path
(source, sink), (arrivals, wakeup) = os.pipe(), os.pipe()
os.set_blocking(wakeup, False)
signal.set_wakeup_fd(wakeup)
signal.signal(signal.SIGALRM, lambda *_: None)
def interrupt():
    while Path("/proc/self/syscall").read_text().split()[1:2] != [hex(source)]:
        time.sleep(0.01)
    signal.pthread_kill(threading.main_thread().ident, signal.SIGALRM)
    os.read(arrivals, 1), os.write(sink, b"x")
thread = threading.Thread(target=interrupt)
thread.start()
count = ctypes.CDLL(None).read(source, ctypes.create_string_buffer(1), 1)
thread.join()
with ll.Flow() as flow:
    flow.report("count", count)
"""


@pytest.mark.parametrize("name", ["SIGALRM", "SIGUSR1", "SIGRTMIN"])
def test_a_signal_breaks_off_a_read_of_a_watched_program(scene, name):
    assert scene.run("--nodes", 1, scene.script(BREAKS_OFF_A_READ.replace("SIGALRM", name))).report["count"] == -1


WAITS_WITH_A_LIMIT = """
import os, signal, subprocess, threading
def late(*_):
    raise TimeoutError
def is_broken_off(wait):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
        wait()
    except TimeoutError:
        signal.setitimer(signal.ITIMER_REAL, 0)
        return True
signal.signal(signal.SIGALRM, late)
os.mkfifo("pipe")
with subprocess.Popen(["sleep", "900"]) as child:
    assert "TracerPid:\\t0" in subprocess.check_output(["cat", "/proc/self/status"], text=True)
    assert is_broken_off(child.wait) and is_broken_off(lambda: open("pipe"))
    if not (fork := os.fork()):
        os._exit(7 if is_broken_off(lambda: os.read(os.pipe()[0], 1)) else 1)
    assert os.waitstatus_to_exitcode(os.waitpid(fork, 0)[1]) == 7
    child.kill()
if not (fork := os.fork()):
    os.kill(os.getpid(), signal.SIGSTOP), os._exit(0)
assert os.WIFSTOPPED(os.waitpid(fork, os.WUNTRACED)[1])
os.kill(fork, signal.SIGCONT)
assert os.waitpid(fork, 0)[1] == 0
with ll.Flow() as flow:
    flow.export(flow.tile("first", 1))
"""


def test_an_alarm_limits_every_wait_and_leaves_children_as_they_were(scene):
    scene.run("--nodes", 1, scene.script(WAITS_WITH_A_LIMIT))
