"""A trial changes no file or variable, and still finds what tasks leave. The script gets nothing that they leave."""

import os
import socket
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

import pytest
from conftest import COMMAND, PATIENCE, Scene
from test_program_order import both_ways, kernel, program

WORK = "import mmap, socket, sqlite3, subprocess, threading\nwork = np.zeros(1)\n"
ADDS_ONE = "np.add(h, 1, out=work)\nh[:] = work\n"
STEPS = "for _ in range(20):\n    step(y[0])"
MAXIMUM = "add.map(y, ll.each(range(1, 7)))\nfind.map(y)\nstep.map(y)"
# A process may forbid itself namespaces, as containers do.
NO_NAMESPACES = """
import ctypes, struct
unshare = {"x86_64": 272, "aarch64": 97}[os.uname().machine]
code = struct.pack("HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, unshare, 6, 0, 0, 0x50001, 6, 0, 0, 0x7FFF0000)
prctl = lambda *args: ctypes.CDLL(None).prctl(*map(ctypes.c_void_p, args))
address = lambda data: ctypes.cast(data, ctypes.c_void_p).value
assert not prctl(38, 1, 0, 0, 0) and not prctl(22, 2, address(header := struct.pack("HP", 4, address(code))))
"""

# What is set up, and how a task adds one byte to the file `log`.
WAYS_TO_WRITE = {
    "by Python": ("", "open(log, 'a').write('.')"),
    "by a shell": ("", "os.system(f'printf . >>{log}')"),
    "by C": (
        "import ctypes\nlibc = ctypes.CDLL(None)",
        "libc.write(libc.open(log.encode(), os.O_WRONLY | os.O_APPEND), b'.', 1)",
    ),
    "by its size": ("", "os.truncate(log, os.path.getsize(log) + 1)"),
    "left open": ("file = open(log, 'a')", "file.write('.'), file.flush()"),
    "left open to read too": ("file = open(log, 'r+b', 0)", "file.write(b'.')"),
    "through a pipe": (
        "cat = subprocess.Popen(f'tee /dev/fd/3 3>&1 >>{log}', shell=True, stdin=-1, stdout=-1, bufsize=0)\n"
        "cat = ll.local(lambda it=cat: it)",
        "cat().stdin.write(b'.'), cat().stdout.read(1)",
    ),
}


@pytest.mark.parametrize("place", ["nearby", "far away", "without namespaces"])
@pytest.mark.parametrize("way", WAYS_TO_WRITE)
def test_a_trial_adds_nothing_to_a_file(scene, way, place, tmp_path_factory, monkeypatch):
    log = (tmp_path_factory.mktemp("far") if place == "far away" else scene.folder) / "log"
    log.touch()
    monkeypatch.setenv("TMPDIR", str(scene.folder))
    before, writes = WAYS_TO_WRITE[way]
    before = f"{WORK}{NO_NAMESPACES * (place == 'without namespaces')}log = {str(log)!r}\n{before}"
    script = program(scene, before + kernel(ADDS_ONE + writes), STEPS)
    assert scene.run("--sequential", "--audit", 0, script)["y"][0] == 20
    assert log.stat().st_size == 20


def test_a_trial_moves_no_open_file_on_and_changes_no_mapped_one(scene):
    Path("data").write_bytes(bytes(range(99)))
    before = "data = ll.local(lambda: open('data', 'rb', 0))\n"
    before += "last = ll.local(lambda: np.memmap('last', 'u1', 'w+', shape=1))"
    before = WORK + before + kernel(ADDS_ONE + "data().read(1)\nlast()[0] = h[0]")
    before += "import atexit\natexit.register(lambda: Path('at').write_text(str(data().tell())))"
    scene.run("--sequential", "--audit", 0, program(scene, "from pathlib import Path\n" + before, STEPS))
    assert Path("at").read_text() == "20" and Path("last").read_bytes() == bytes([20])


def has_namespaces():
    return not subprocess.run(["unshare", "-m" if os.geteuid() == 0 else "-rm", "true"]).returncode


@pytest.mark.parametrize(
    "writes",
    [
        "np.savetxt('scratch', h); h[:] = np.loadtxt('scratch')",
        "with tempfile.TemporaryDirectory() as folder: subprocess.run(['touch', 'input'], cwd=folder, check=True)",
        "print(h, file=log, flush=True)",
        "pool.submit(int).result()",
    ],
)
def test_a_kernel_with_files_or_an_executor_of_its_own_is_still_tried(scene, writes):
    if not has_namespaces():
        pytest.skip("it needs namespaces")
    before = (
        "from concurrent.futures import ThreadPoolExecutor\npool = ThreadPoolExecutor(1)\npool.submit(int).result()\n"
    )
    before += f"{WORK}log = open('log', 'w')" + kernel("work[0] = max(work[0], h[0])", "find")
    script = program(scene, before + kernel(f"{writes}\nh /= work[0]"), MAXIMUM)
    assert "step depends on `work`" in scene.fail("--sequential", "--audit", 0, script)


AS_NOBODY = """
import ctypes
os.mkdir("own"), os.chown("own", 65534, 65534), os.chdir("own")
os.setgroups([]), os.setgid(65534), os.setuid(65534), ctypes.CDLL(None).prctl(4, 1, 0, 0, 0)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_so_is_one_of_a_user_whose_folder_lies_in_anothers():
    before = WORK + AS_NOBODY + kernel("work[0] = max(work[0], h[0])", "find")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        script = program(Scene(Path(folder)), before + kernel("open('log', 'w').close()\nh /= work[0]"), MAXIMUM)
        done = subprocess.run([sys.executable, script], cwd=folder, capture_output=True, text=True)
    assert "step depends on `work`" in done.stderr


SERVER = """
import queue
def start():
    asked = queue.Queue()
    threading.Thread(target=lambda: [asked.get().set() for _ in iter(int, 1)], daemon=True).start()
    return asked
asked = ll.local(start)
"""


@both_ways
@pytest.mark.parametrize(
    ("patience", "waits"),
    [(PATIENCE, "done.wait()"), (0.1, "while not done.wait(0.01): pass")],
    ids=["locked", "polling"],
)
def test_a_trial_that_waits_for_another_thread_holds_nothing_up(scene, way, patience, waits):
    before = f"{WORK}{SERVER}ll._apart._PATIENCE_S = {patience}"
    script = program(scene, before + kernel(f"{ADDS_ONE}asked().put(done := threading.Event())\n{waits}"), STEPS)
    assert scene.run(*way.split(), script)["y"][0] == 20


def test_a_node_outlives_sigterm_after_a_trial(scene):
    block = f"{STEPS}\nflow.read(y)\nos.kill(os.getpid(), 15)"
    assert not scene.run("--nodes", 1, program(scene, WORK + kernel(ADDS_ONE), block)).report["recoveries"]


FILLS = """
    import atexit, contextlib, pandas
    peaks = {new}

    @ll.kernel
    def member(peak: ll.Fill, number):
        peak[0] = number
        {fills}

    def main():
        with ll.Flow() as flow:
            member.map(flow.array("x", 6, tile=1), ll.each(range(6)))

    def save():
        open("sum", "w").write(str(int(np.array(peaks).sum())))
"""
HOLDERS = {
    "a list": ("[]", "peaks.append(number + 1)"),
    "an array": ("np.zeros(1)", "peaks[0] += number + 1"),
    "a count": ("0", "global peaks; peaks += number + 1"),
    "a table": ("pandas.Series(np.zeros(6))", "peaks[number] = number + 1"),
}
READS = {
    "in a finally": "try: main()\nfinally: save()",
    "in a loop": "for _ in [0]:\n    main()\n    save()",
    "at exit": "atexit.register(save)\nmain()",
    "at exit, by a decorator": "@atexit.register\ndef last(): save()\nmain()",
    "as a block ends": "@contextlib.contextmanager\ndef saving():\n    yield\n    save()\nwith saving(): main()",
}


def filling(scene, holder, rest):
    new, fills = HOLDERS[holder]
    text = textwrap.dedent(FILLS).format(new=new, fills=fills)
    return scene.script(text.replace(", pandas", ", pandas" * ("pandas" in new)) + rest)


@pytest.mark.parametrize("holder", HOLDERS)
def test_plain_python_leaves_the_script_what_each_task_has_left_once(scene, holder):
    subprocess.run([sys.executable, filling(scene, holder, "main()\nsave()")], check=True)
    assert Path("sum").read_text() == "21"


@pytest.mark.parametrize(
    ("holder", "reads"), [*(("a list", it) for it in READS), *((it, "in a loop") for it in [*HOLDERS][1:])]
)
def test_under_the_command_the_script_may_not_read_that_after_its_block(scene, holder, reads):
    assert "member changes `peaks`, which the script reads" in scene.fail(
        "--nodes", 2, filling(scene, holder, READS[reads])
    )


@pytest.mark.parametrize(
    "rest",
    [
        "main()\nsave()",
        "main()\nprint(peaks)",
        "try: main()\nfinally: peaks.clear()",
        "try: main()\nexcept ValueError: print(peaks)\nfinally: print('done')",
        "for _ in [0]:\n    main()\n    peaks = [1]\n    print(peaks)",
    ],
    ids=["skipped", "not printed", "emptied", "after a failure", "another value"],
)
def test_a_line_that_learns_nothing_of_it_is_fine(scene, rest):
    scene.run("--nodes", 2, filling(scene, "a list", rest))


def test_a_failure_of_the_audits_second_run_says_so(scene):
    script = program(scene, kernel("os.mkdir('member')"), "step(y[0])")
    assert "failed when the audit ran it a second time" in scene.fail("--sequential", script)


def test_the_audit_runs_no_long_member_twice(scene):
    # A member takes longer than the audit's head start, and its share pays for no second run.
    member = kernel("time.sleep(0.6)\nopen('calls', 'a').write('.')\nh[:] = 1", parameters="h: ll.Fill")
    scene.run("--nodes", 3, program(scene, member, "y = flow.array('z', 6, tile=1)\nstep.map(y)"))
    assert Path("calls").stat().st_size == 6


def test_the_audit_checks_the_second_call_of_a_kernel_that_began_slowly(scene):
    body = (
        "if not os.path.exists('compiled'):\n    os.mkdir('compiled'), time.sleep(0.6)\nh[:] = time.time_ns() % 10**6"
    )
    script = program(scene, kernel(body, parameters="h: ll.Fill"), "y = flow.array('z', 2, tile=1)\nstep.map(y)")
    assert "task 2 (step) is not deterministic" in scene.fail("--sequential", script)


needs_namespaces = pytest.mark.skipif(not has_namespaces(), reason="it needs mount namespaces")
CACHED_TOOL = """
@functools.cache
def tool(number):
    os.system(f"echo {number} >far/answer")
    return float(open("far/answer").read())
"""


@pytest.fixture
def far(scene, tmp_path_factory, monkeypatch):
    """A link to a folder that is in neither the working folder nor `TMPDIR`."""
    Path("far").symlink_to(tmp_path_factory.mktemp("far"))
    monkeypatch.setenv("TMPDIR", str(scene.folder))


@needs_namespaces
@pytest.mark.usefixtures("far")
@pytest.mark.parametrize("call", ["system(", "subprocess.run(shell=True, args="])
def test_no_cache_is_blamed_for_a_child_that_could_not_write_in_a_trial(scene, call):
    tool = "import subprocess\nfrom os import system\n" + CACHED_TOOL.replace("os.system(", call)
    scene.run("--sequential", program(scene, tool + kernel("h += tool(h[0] % 3 + 1)"), STEPS))


WRITES_ALL_OVER = """
import shutil, socket
from pathlib import Path
for folder in map(Path, [".", "far", "far/deep", "mounted"]):
    with open(folder / "log", "a") as log:
        log.write(".")
    if (folder / "frames").is_dir():
        shutil.rmtree(folder / "earlier", ignore_errors=True)
        (folder / "frames").rename(folder / "earlier")
        assert (folder / "earlier/link").read_text() == "1"
    os.system(f"cd {folder} && mkdir -p frames/a && printf 1 >frames/a/1 && ln -s a/1 frames/link") and exit(1)
Path("far/draft").write_text(str(os.getpid()))
os.replace("far/draft", "far/deep/summary")
socket.socket(socket.AF_UNIX).connect("far/server")
"""


@needs_namespaces
@pytest.mark.usefixtures("far")
@pytest.mark.parametrize("as_a_user", [False, True])
def test_verify_changes_nothing_wherever_a_program_writes(scene, tmp_path_factory, as_a_user):
    def files():
        paths = [path for top in (Path(), Path("far"), disk) for path in top.rglob("*")]
        return {path: path.read_bytes() if path.is_file() else None for path in paths}

    disk, words = tmp_path_factory.mktemp("disk"), [COMMAND, "verify", "out"]
    Path("far/deep").mkdir()
    Path("mounted").mkdir()
    # A user can't cover a folder that holds a mount, so that one takes no changes.
    script = program(scene, WRITES_ALL_OVER.replace('".", ', "") if as_a_user else WRITES_ALL_OVER)
    line = f'mount --bind {disk} mounted && exec "$@"'
    mount = "unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c", line, "sh"
    user = ["unshare", "--map-user=1000", "--map-group=1000"] * as_a_user
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(os.path.realpath("far/server"))
        server.listen()
        subprocess.run([*mount, COMMAND, "run", "--sequential", "--out", "out", script], timeout=PATIENCE, check=True)
        before = files()
        subprocess.run([*mount, *user, *words, script], timeout=PATIENCE, check=True)
    assert files() == before and (disk / "log").read_text() == "."
