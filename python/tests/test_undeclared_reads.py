"""What a script reads without Python's `open`, and what other runs read beside it."""

import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import COMMAND, PATIENCE, started
from test_requirements import until
from test_undeclared import RUN, SCRIPT, kill_after_a_save, killed, work

__all__ = ["work"]

AS_A_LIBRARY = "import ctypes\ndef read(path): os.close(ctypes.CDLL(None).open(os.fsencode(path), os.O_RDONLY))\n"


def is_refused_for(scene, name):
    return f"{name}. Undo the change" in scene.command(*RUN, "model.py", code=2)


def test_a_faraway_file_counts_that_its_settings_name_for_a_library(scene):
    Path("settings").write_text(str(Path("../data/rate").resolve()))
    killed(scene, AS_A_LIBRARY + "read(Path('settings').read_text())")
    Path("../data/rate").write_text("2")
    assert is_refused_for(scene, "data/rate")


def test_such_a_file_that_python_reads_too_counts_if_it_is_edited_during_the_run(scene):
    Path("settings").write_text(str(Path("../data/rate").resolve()))
    prelude = "rate = Path(Path('settings').read_text())\ntime.sleep(0.3)\nrate.read_text()"
    killed(scene, prelude, meanwhile=lambda: Path("../data/rate").write_text("2"))
    assert is_refused_for(scene, "data/rate")


@pytest.mark.parametrize(("changed", "code"), [("b.txt", 0), ("a.txt", 2), ("dem.tif", 2)])
def test_an_unread_file_in_a_catalogue_may_change(scene, changed, code):
    files = [Path("../data", name).resolve() for name in ("a.txt", "b.txt", "dem.tif")]
    for file in files:
        file.write_text("1")
    Path("cases.json").write_text(json.dumps([str(file) for file in files]))
    prelude = "import json\na, b, dem = json.loads(Path('cases.json').read_text())\nPath(a).read_text()\nread(dem)"
    killed(scene, AS_A_LIBRARY + prelude)
    Path("../data", changed).write_text("2")
    scene.command(*RUN, "model.py", code=code)


def test_a_faraway_output_that_its_settings_name_stops_no_resume(scene):
    Path("settings").write_text(str(Path("../data/rate").resolve()))
    prelude = "log = Path(Path('settings').read_text())\ntime.sleep(0.3)\nlog.write_text(str(os.getpid()))"
    killed(scene, prelude, times=2)
    assert "going on" in scene.command(*RUN, "model.py")


def test_a_library_is_heard_in_a_faraway_subfolder_whose_name_the_script_joins_on(scene):
    Path("../data/terrain/fine").mkdir(parents=True)
    Path("../data/terrain/fine/dem").write_text("1")
    killed(scene, f"{AS_A_LIBRARY}read(Path({str(Path('../data').resolve())!r}) / 'terrain' / 'fine/dem')")
    Path("../data/terrain/fine/dem").write_text("2")
    assert is_refused_for(scene, "fine/dem")


def test_a_library_counts_that_ctypes_has_loaded(scene):
    def build(rate):
        words = "cc", "-shared", "-xc", "-", "-o", "../data/rate.so"
        subprocess.run(words, input=f"int rate() {{ return {rate}; }}", text=True, check=True)

    build(1)
    killed(scene, "import ctypes\nctypes.CDLL(Path.cwd().parent / 'data/rate.so')")
    build(2)
    assert is_refused_for(scene, "rate.so")


@pytest.mark.parametrize(
    "test",
    ["os.path.exists('override')", "Path('override').is_file()", "try: np.loadtxt('override')\nexcept OSError: pass"],
)
def test_a_file_counts_that_the_script_has_found_absent(scene, test):
    killed(scene, test)
    Path("override").write_text("2")
    assert is_refused_for(scene, "override")


def test_a_file_counts_that_the_script_has_sought_in_an_absent_folder(scene):
    killed(scene, "os.access('../data/options/override', os.R_OK)")
    Path("../data/options").mkdir()
    Path("../data/options/override").write_text("2")
    assert is_refused_for(scene, "data/options")


def test_a_file_whose_path_was_resolved_has_been_looked_for(scene):
    killed(scene, "Path('summary.csv').resolve()")
    Path("summary.csv").write_text("stopped")
    assert is_refused_for(scene, "summary.csv")
    assert "going on" in scene.command(*RUN, "--output", "summary.csv", "model.py")


def test_a_mapped_file_counts_that_has_grown_during_the_run(scene):
    def append():
        with Path("rain").open("a") as rain:
            rain.write("x")

    Path("rain").write_text("x")
    killed(
        scene, "import mmap\nwith open('rain', 'r+b') as file: mmap.mmap(file.fileno(), 0).close()", meanwhile=append
    )
    assert is_refused_for(scene, "rain")


def resumed():
    return subprocess.run([COMMAND, *RUN, "model.py"], capture_output=True, text=True, timeout=PATIENCE)


@pytest.mark.parametrize(
    "names",
    [
        "glob.glob('*.flag')",
        "Path(__file__).parent.glob('*.flag')",
        "os.path.isdir(here := os.getcwd()) and os.listdir(here)",
        "subprocess.check_output(['ls', os.getcwd()])",
    ],
)
def test_a_resume_sees_a_new_file_in_the_working_folder_that_is_only_counted(scene, names):
    Path("rain.csv").touch()
    killed(scene, f"import glob\nPath('rain.csv').read_text()\nlen(list({names}))")
    Path("b.flag").touch()
    assert is_refused_for(scene, "b.flag")
    Path("b.flag").unlink()
    for log in "slurm-2.out", "try-7.txt":
        Path(log).touch()
    with Path("try-8.txt").open("w") as log:
        subprocess.run([COMMAND, *RUN, "model.py"], stdout=log, timeout=PATIENCE, check=True)


def test_a_new_file_beside_the_script_stops_no_resume_if_only_imports_have_looked_there(scene):
    killed(
        scene, "import importlib.metadata\nimportlib.metadata.entry_points()\nimportlib.invalidate_caches()\nimport csv"
    )
    Path("notes.txt").touch()
    assert "going on" in scene.command(*RUN, "model.py")


COUNTS = "import os; here = os.getcwd(); os.path.isdir(here) and len(os.listdir(here))"


@pytest.mark.parametrize(
    "lister",
    [
        [sys.executable, "-c", COUNTS],
        [sys.executable, "-S", "-c", COUNTS],
        ["sh", "-c", f"echo *; exec {sys.executable} -c pass"],
    ],
    ids=["at Python's start", "without Ledgerline", "before Python's start"],
)
def test_only_what_python_says_is_an_import_passes_for_one(scene, monkeypatch, lister):
    monkeypatch.setenv("PYTHONPATH", str(Path.cwd()))
    killed(scene, f"subprocess.run({lister}, check=True)")
    Path("b.flag").touch()
    assert is_refused_for(scene, "b.flag")


def test_a_resume_sees_a_new_input_that_the_program_would_move_into_place(scene):
    Path("incoming").write_text("1")
    killed(scene, "if os.path.exists('incoming'): os.replace('incoming', 'rate')\nPath('rate').read_text()")
    Path("incoming").write_text("2")
    done = resumed()
    assert done.returncode and "incoming" in done.stderr
    Path("incoming").unlink()
    resumed().check_returncode()


@pytest.mark.parametrize("by_variable", [True, False])
def test_a_new_file_in_a_folder_on_pythons_path_stops_no_resume(scene, monkeypatch, by_variable):
    Path("../data/hydrology").mkdir()
    Path("../data/hydrology/__init__.py").touch()
    if by_variable:
        monkeypatch.setenv("PYTHONPATH", str(Path("../data").resolve()))
    killed(scene, "import sys\nsys.path.append(os.path.abspath('../data'))\n" * (not by_variable) + "import hydrology")
    for name in "slurm-2.out", "notes.txt":
        Path("../data", name).touch()
    resumed().check_returncode()


MAKES_WHAT_IS_ABSENT = """
import pickle, shutil
for folder in "plots", "../data/plots", "scratch":
    if not os.path.exists(folder):
        os.makedirs(folder, exist_ok=True)
absent = [name for name in ("cache", "childs", "../data/cache", "scratch/a") if not Path(name).exists()]
time.sleep(0.3)
subprocess.run(["touch", "lock", *absent], check=True)
shutil.copy2("cache", "copy")
shutil.rmtree("scratch")
class Files:
    stat = pickle.loads(pickle.dumps(os.stat))
Files().stat("cache", follow_symlinks=False)
"""


def test_what_it_makes_after_it_has_found_it_absent_stops_no_resume(scene):
    killed(scene, MAKES_WHAT_IS_ABSENT, times=2)
    assert "going on" in scene.command(*RUN, "model.py")


@pytest.mark.parametrize(("changed", "code"), [("b.txt", 0), ("a.txt", 2)])
def test_a_file_that_only_another_run_of_the_script_has_read_stops_no_resume(scene, changed, code):
    for name in "a.txt", "b.txt":
        Path(name).write_text("1")

    def saves(out):
        asked = subprocess.run([COMMAND, "status", "--json", "--state", out], capture_output=True)
        return json.loads(asked.stdout)["tasks_saved"] if asked.returncode == 0 else 0

    def run_beside():
        with subprocess.Popen([COMMAND, *RUN[:-2], "../other", "model.py", "b"]) as other:
            try:
                until(lambda: saves("../other"))
                seen = set()
                until(lambda: seen.add(saves("out")) or len(seen) > 2)
            finally:
                other.kill()

    killed(scene, "import sys\nPath([*sys.argv[1:], 'a'][0] + '.txt').read_text()", meanwhile=run_beside)
    Path(changed).write_text("2")
    scene.command(*RUN, "model.py", code=code)


@pytest.fixture
def submit(scene, monkeypatch):
    """Submits a script with this prelude to a cluster. `DATA` is a folder that all machines have."""
    up = "cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 2, "--memory", "1GiB", "--silence", PATIENCE

    def submit(prelude, *arguments):
        text = SCRIPT.format(prelude=f"import sys\nDATA = Path({str(Path('../data').resolve())!r})\n{prelude}")
        script = scene.script(text.replace('"brake"', repr(str(Path("brake").resolve()))))
        scene.command("submit", "--nodes", 2, "--save-every", 0.1, "--output", "brake", script, *arguments)

    with started(*up) as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        yield submit


def save_more(run):
    """Waits for a save that has begun after this call."""
    seen = set()

    def has_saved_twice():
        view = json.loads(subprocess.check_output([COMMAND, "ps", str(run), "--json"]))
        assert view["error"] is None
        seen.add(view["tasks_saved"])
        return len(seen - {0}) > 2

    until(has_saved_twice)


def remedy_in(refusal):
    return shlex.split(re.findall(r"add (--output .*?)(?:\. |$)", refusal, re.MULTILINE)[-1])


def test_another_runs_changed_file_fails_no_resumed_script(scene, submit):
    for case in "ab":
        Path(f"../data/{case}.txt").write_text("1")
    prelude = "(DATA / f'{sys.argv[1]}.txt').read_text()"
    for run, case in enumerate("ab", 1):
        submit(prelude, case)
        save_more(run)
    save_more(1)
    scene.command("cancel", 1, 2)
    Path("../data/b.txt").write_text("2")
    scene.command("resume", 1)
    save_more(1)
    submit(prelude, "b")
    for run in 3, 1:
        save_more(run)
    scene.command("cancel", 1)
    Path("../data/a.txt").write_text("2")
    Path("brake").rmdir()
    assert f"was read: {Path('../data/a.txt').resolve()}. " in scene.command("resume", 1, "--wait", code=1)


def test_a_resume_on_a_cluster_sees_a_new_file_of_the_kind_that_was_read(scene, submit):
    Path("../data/a.csv").write_text("1")
    submit("for file in DATA.glob('*.csv'): file.read_text()")
    save_more(1)
    scene.command("cancel", 1)
    Path("../data/slurm-2.out").write_text("1")
    scene.command("resume", 1)
    save_more(1)
    scene.command("cancel", 1)
    Path("../data/b.csv").write_text("1")
    Path("brake").rmdir()
    refusal = scene.command("resume", 1, "--wait", code=1)
    assert f"--output '{Path('../data/*.csv').resolve()}'" in refusal
    scene.command("resume", 1, "--wait", *remedy_in(refusal))


def test_a_cluster_resumes_on_the_users_word_if_it_could_not_keep_track(scene, submit):
    for number in range(300):
        Path(f"../data/{number}").write_text("1")
    submit("for number in range(300): (DATA / str(number)).read_text()")
    save_more(1)
    scene.command("cancel", 1)
    Path("brake").rmdir()
    remedy = scene.command("resume", 1, "--wait", code=1).split("unchanged, add ")[1].split(". ")[0]
    scene.command("resume", 1, "--wait", *remedy.split())


SEES_ITS_INPUTS = """
from pathlib import Path
paths = Path("rain"), *Path("rain").rglob("*"), *Path("gis").iterdir()
seen = {str(it): (it.stat().st_mtime_ns, it.is_file() and it.stat().st_mode) for it in paths}
with ll.Flow() as flow:
    flow.report("seen", {name: str(time) for name, time in sorted(seen.items())})
"""


@pytest.mark.usefixtures("submit")
def test_a_submitted_program_finds_its_inputs_with_their_times_modes_and_companions(scene):
    gis = "dem.tif", "dem.tfw", "dem.tif.aux.xml", "dikes.shp", "dikes.SHX", "dikes.dbf", "dikes.prj"
    for number, name in enumerate(["rain/b/1", "rain/a", *(f"gis/{name}" for name in gis)]):
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text("1")
        os.utime(name, ns=(0, 10**18 + number))
    Path("rain/a").chmod(0o750)
    words = "--nodes", 2, scene.script(SEES_ITS_INPUTS), "rain", "gis/dem.tif", "--dikes=gis/dikes.shp"
    scene.command("run", "--out", "here", *words)
    Path("gis/dem.png").write_text("no companion")
    scene.command("submit", "--out", "there", *words)
    here, there = (json.loads(Path(out, "report.json").read_text())["seen"] for out in ("here", "there"))
    assert here == there and len(here) == 11
    scene.command("verify", "there", *words[2:])


@pytest.mark.parametrize("put", ["os.replace", "os.link"])
def test_a_file_that_is_sought_in_a_new_folder_and_then_moved_there_is_the_runs_own(scene, put):
    """Zarr writes its chunks so."""
    prelude = f"""
import contextlib
os.makedirs('chunks', exist_ok=True)
with contextlib.suppress(FileNotFoundError):
    open('chunks/0').close()
time.sleep(1)
Path(draft := f'chunks/{{os.getpid()}}').touch()
with contextlib.suppress(FileExistsError):
    {put}(draft, 'chunks/0')
"""
    killed(scene, prelude)
    scene.command(*RUN, "model.py")


TRIED_IN_A_VIEW = """
import functools
@functools.cache
def rate(day):
    Path("scratch").write_text("1")
    return 1
@ll.kernel
def rain(x: ll.Update):
    x += rate(x[0] % 2)
"""


def test_the_mounts_of_a_trial_stop_no_resume(scene, monkeypatch):
    # The working folder's overlay is moved on top of that of `TMPDIR`.
    monkeypatch.setenv("TMPDIR", str(scene.folder.parent))
    scene.script(
        SCRIPT.format(prelude=TRIED_IN_A_VIEW).replace("    for _", "    for _ in range(20): rain(total)\n    for _")
    )
    kill_after_a_save(lambda: None)
    Path("brake").rmdir()
    assert "going on" in scene.command(*RUN, "model.py")


@pytest.mark.parametrize(
    ("prelude", "name"),
    [("len(list(DATA.glob('*.flag')))", "b.flag"), ("for log in DATA.glob('*.out'): log.read_text()", "b.out")],
)
def test_a_resume_on_a_cluster_sees_a_name_that_is_only_counted_or_the_first_of_its_kind(scene, submit, prelude, name):
    submit(prelude)
    save_more(1)
    scene.command("cancel", 1)
    (new := Path("../data", name)).touch()
    refusal = scene.command("resume", 1, "--wait", code=1)
    assert f"the list of the files in {Path('../data').resolve()}/" in refusal
    new.unlink()
    scene.command("resume", 1)
    save_more(1)
    scene.command("cancel", 1)
    new.touch()
    Path("brake").rmdir()
    scene.command("resume", 1, "--wait", *remedy_in(refusal))


def test_a_cluster_resumes_past_imports_and_the_programs_own_folders(scene, submit):
    Path("../data/hydrology.py").touch()
    scratch = "import shutil, tempfile\nPath(own := tempfile.mkdtemp(dir=DATA), 'a').touch()\nshutil.rmtree(own)"
    submit(f"sys.path.append(str(DATA))\n__import__('hydro' + 'logy')\n{scratch}")
    save_more(1)
    scene.command("cancel", 1)
    Path("../data/notes.txt").touch()
    Path("brake").rmdir()
    scene.command("resume", 1, "--wait")
