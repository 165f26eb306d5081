"""A trial's confinement gets no sound kernel blamed, hides no unsound one, and reaches no file of the user's."""

import contextlib
import os
import socket
import sqlite3
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from conftest import COMMAND, PATIENCE, open_bug
from test_no_trace import ADDS_ONE, SERVER, STEPS, WORK, needs_namespaces
from test_program_order import kernel, program

pytestmark = needs_namespaces
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")


@pytest.fixture
def run_beside_a_disk(scene):
    """Runs a script that has the folder `disk` at `data`, which leads to a mount. No trial covers the one at `/mnt`."""

    def run(script, point="/mnt"):
        Path("data").symlink_to(point)
        mount = "unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c", f'mount --bind disk {point} && exec "$@"'
        words = *mount, "sh", COMMAND, "run", "--sequential", "--audit", "0", "--out", "out", script
        return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE)

    Path("disk").mkdir()
    return run


@pytest.fixture
def port():
    """That of a server which says 2 to each caller."""

    def serve():
        with contextlib.suppress(OSError):
            while True:
                with server.accept()[0] as caller:
                    caller.sendall(b"2")

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, daemon=True).start()
        yield server.getsockname()[1]
        server.shutdown(socket.SHUT_RDWR)


# Each returns 2, or fails in its own way under a confinement.
LOOK_UPS = {
    "a database": "with contextlib.closing(sqlite3.connect('data/soils.db')) as db:\n"
    "    return db.execute('select k from soils').fetchone()[0]",
    "a server": "try: return int(socket.create_connection(('127.0.0.1', PORT)).recv(1))\n"
    "except OSError: raise LookupError from None",
    "a server or a default": "try: return int(socket.create_connection(('127.0.0.1', PORT)).recv(1))\n"
    "except OSError: return 0",
    "a tool that hides its failure": "return len(os.popen('echo 1 >data/deck && echo 1; true').read())",
    "a deck that stays open": "deck().seek(0), deck().write(f'{key:9}'), deck().flush()\n"
    "return 2 + float(subprocess.check_output(['cat', deck().name])) - key",
    "the same without a tool": "deck().seek(0), deck().write(f'{key:9}'), deck().flush()\n"
    "return 2 + float(open(deck().name).read()) - key",
}
CACHES = {
    "a dict": "known = {}\ndef rate(key):\n    if key not in known: known[key] = look_up(key)\n    return known[key]",
    "functools": "rate = functools.cache(look_up)",
}


@pytest.mark.parametrize("cache", CACHES)
@pytest.mark.parametrize("source", LOOK_UPS)
def test_no_cache_is_blamed_for_what_its_look_up_meets_in_a_trial(scene, run_beside_a_disk, port, source, cache):
    with contextlib.closing(sqlite3.connect("disk/soils.db")) as db:
        db.executescript("pragma journal_mode=wal; create table soils(k); insert into soils values(2)")
    before = f"{WORK}import contextlib\nPORT = {port}\ndeck = ll.local(lambda: tempfile.NamedTemporaryFile('w+'))"
    before += kernel(LOOK_UPS[source], "look_up", "key").replace("@ll.kernel", "") + CACHES[cache]
    done = run_beside_a_disk(program(scene, before + kernel("h += rate(int(h[0]) % 3)"), STEPS))
    assert done.returncode == 0, done.stderr


@open_bug
def test_known_issue_a_sound_cache_is_blamed_if_only_later_tasks_lack_an_overlay(scene, run_beside_a_disk):
    look_up = f"if key == 0: return 2\n{LOOK_UPS['a tool that hides its failure']}"
    before = WORK + kernel(look_up, "look_up", "key").replace("@ll.kernel", "") + CACHES["a dict"]
    step = kernel("h += rate(number // 10)", parameters="h: ll.Update, number")
    done = run_beside_a_disk(program(scene, before + step, TWELVE_STEPS.replace("12", "20")))
    assert "step depends on `known`" not in done.stderr, "known issue"
    assert done.returncode == 0, done.stderr


LEAVES_STATE = "h += work[0]\nwork[0] = number * (number > 3)"
TWELVE_STEPS = "for number in range(12):\n    step(y[0], number)"


def with_state(scene, before, line):
    return program(scene, before + kernel(f"{line}\n{LEAVES_STATE}", parameters="h: ll.Update, number"), TWELVE_STEPS)


@pytest.mark.parametrize(
    "line",
    [
        "open('../logs/steps', 'a').write('.')",
        "subprocess.run(['grep', '-q', 'flood', '/dev/null'])",
        "with ThreadPool(2) as pool: pool.map(int, [1])",
    ],
)
def test_a_kernel_that_leaves_state_is_refused_whatever_else_it_does(scene, monkeypatch, line):
    for folder in "logs", "project", "project/tmp":
        Path(folder).mkdir()
    monkeypatch.chdir("project")
    monkeypatch.setenv("TMPDIR", str(Path("tmp").resolve()))
    script = with_state(scene, f"{WORK}from multiprocessing.pool import ThreadPool", line)
    assert "step depends on `work`" in scene.fail("--sequential", "--audit", 0, script)


@open_bug
def test_known_issue_a_kernel_that_leaves_state_passes_if_its_trial_has_no_answer(scene):
    script = with_state(scene, WORK + SERVER, "asked().put(done := threading.Event()), done.wait()")
    assert not scene.completes("--sequential", "--audit", 0, script), "known issue"


def test_a_run_says_so_if_a_trial_has_no_answer(scene):
    script = program(scene, WORK + SERVER + kernel(f"{ADDS_ONE}asked().put(it := threading.Event()), it.wait()"), STEPS)
    assert scene.command("run", "--nodes", 1, "--out", "out", script).count("step reads `work`, which step") == 1


def test_a_cached_clock_is_refused_in_a_kernel_that_keeps_a_log(scene):
    before = "@functools.cache\ndef began(): return time.time_ns() % 10**6"
    script = program(scene, before + kernel("open('log', 'a').write('.')\nh += began()"), STEPS)
    assert "what `began` has remembered" in scene.fail("--sequential", "--audit", 0, script)


def test_a_missing_item_shows_that_a_kernel_needs_anothers(scene):
    before = "left = {}" + kernel("open('log', 'a').write('.')\nleft['level'] = h[0]", "store")
    script = program(scene, before + kernel("open('log', 'a').write('.')\nh += left['level']"), "store(y[1])\n" + STEPS)
    assert "step depends on `left`" in scene.fail("--sequential", "--audit", 0, script)


def test_a_trial_writes_to_no_large_open_file_by_its_descriptors_name(scene, run_beside_a_disk):
    with Path("disk/restart").open("wb") as file:
        file.truncate(20 << 20)
    before = f"{WORK}restart = ll.local(lambda: open('data/restart', 'r+b'))"
    writes = "os.close(os.open('log', os.O_CREAT))\nopen(f'/dev/fd/{restart().fileno()}', 'ab').write(b'.')"
    run_beside_a_disk(program(scene, before + kernel(ADDS_ONE + writes), STEPS)).check_returncode()
    assert Path("disk/restart").stat().st_size == (20 << 20) + 20


@pytest.mark.parametrize("point", ["/mnt", "inside"])
def test_a_trial_writes_to_no_named_pipe(scene, run_beside_a_disk, point):
    os.mkfifo("disk/pipe")
    Path("inside").mkdir()
    with Path("disk/pipe").open("r+b", 0) as pipe:
        writes = "os.write(os.open('data/pipe', os.O_WRONLY | os.O_NONBLOCK), b'.')"
        run_beside_a_disk(program(scene, WORK + kernel(ADDS_ONE + writes), STEPS), point).check_returncode()
        assert pipe.read(1000) == b"." * 20


def test_a_trial_copies_no_large_file_into_memory(scene):
    Path("soils").write_bytes(b"1" * (80 << 20))
    line = "from ledgerline._apart import Forks; print(Forks().run(lambda: open('soils', 'r+b').read(1)))"
    assert subprocess.check_output([sys.executable, "-c", line], text=True) == "None\n"


def test_a_trial_before_a_functions_first_task_has_no_more_time_than_any_other(scene):
    before = f"{WORK}{SERVER}ll._apart._PATIENCE_S = 0.5" + kernel(ADDS_ONE, "first")
    waits = "asked().put(done := threading.Event()), done.wait(3600)\n"
    script = program(scene, before + kernel(waits + ADDS_ONE), "first(y[0])\nstep(y[0])")
    assert scene.run("--sequential", script)["y"][0] == 2


def test_a_traceback_that_a_library_stores_keeps_no_view(scene):
    Path("site-packages").mkdir()
    Path("site-packages/gauges.py").write_text("try: import absent\nexcept ImportError as error: kept = error")
    script = program(scene, "sys.path.append('site-packages')" + kernel("__import__('gauges')\nh += 1"), STEPS)
    assert scene.run("--sequential", script)["y"][0] == 20


AWAITS_A_SHARE = """
while not os.path.exists("../auto/share/case"):
    time.sleep(0.02)
os.chdir("../auto/share/case")
for change in lambda: os.chmod("summary", 0o600), lambda: open("summary", "w").close():
    try: change()
    except OSError: pass
os.chdir("/")
"""
# It stands in for an automounter. A user's view can't cover the share's folder, which is another group's.
MOUNTS_LATE = """
set -e
mount -t tmpfs auto auto && mkdir auto/share && mount --make-rshared / && mount --bind server auto/share && cd project
"$@" run --sequential --out out ../model.py
umount ../auto/share && echo results >../server/case/summary && chmod 664 ../server/case/summary
unshare --map-user=1000 --map-group=1000 "$@" verify out ../model.py 2>&1 |
    { until test -e ../gate; do sleep 0.02; done; mount --bind ../server ../auto/share; cat; }
"""


@needs_root
def test_verify_changes_nothing_on_a_share_that_is_mounted_late(scene):
    for folder in "project", "auto", "server/case":
        Path(folder).mkdir(parents=True)
    Path("server/case/summary").touch()
    for path in "server", "server/case":
        os.chown(path, 0, 100)
    with socket.create_server(("127.0.0.1", 0)) as gate:
        calls = f"import socket\nsocket.create_connection({gate.getsockname()!r})"
        program(scene, calls + AWAITS_A_SHARE)
        gate.settimeout(PATIENCE)
        with subprocess.Popen(["unshare", "-m", "sh", "-c", MOUNTS_LATE, "sh", COMMAND], stdout=-1, text=True) as both:
            try:
                gate.accept()[0].close()
                gate.accept()[0].close()
            finally:
                Path("gate").touch()
            assert "verified 6 tiles" in both.communicate(timeout=PATIENCE)[0]
    assert (Path("server/case/summary").read_text(), Path("server/case/summary").stat().st_mode) == (
        "results\n",
        0o100664,
    )


def test_verify_reaches_the_reader_of_a_named_pipe(scene):
    os.mkfifo("pipe")
    script = program(scene, "os.write(os.open('pipe', os.O_WRONLY | os.O_NONBLOCK), b'.')")
    with Path("pipe").open("r+b", 0):
        scene.run("--sequential", script)
        scene.command("verify", "out", script)


@pytest.mark.parametrize("then", ["os.remove('pipe')", "os.rename('pipe', 'old')", "os.rename('spare', 'pipe')"])
def test_verify_lets_a_program_clear_away_a_named_pipe_that_it_has_opened(scene, then):
    script = program(scene, f"os.open('pipe', os.O_RDWR), open('spare', 'w')\n{then}")
    for words in ["run", "--sequential", "--out"], ["verify"]:
        Path("pipe").unlink(missing_ok=True)
        os.mkfifo("pipe")
        scene.command(*words, "out", script)
    assert Path("pipe").is_fifo()


@needs_root
@pytest.mark.parametrize("number", [1000, 65534])
def test_verify_lets_a_program_write_a_file_of_the_users_other_group(scene, number):
    script = program(scene, "open('log', 'a').write('.')")
    scene.run("--sequential", script)
    os.chown("log", 0, 100)
    Path("log").chmod(0o666)
    user = "unshare", f"--map-user={number}", f"--map-group={number}"
    subprocess.run([*user, COMMAND, "verify", "out", script], timeout=PATIENCE, check=True)
    assert Path("log").read_text() == "."


def test_verify_prints_no_control_character_of_a_runs(scene):
    scene.run("--sequential", script := program(scene), "label\x1b[2J")
    assert "label\\u{1b}[2J" in scene.command("verify", "out", script, "other", code=1)
