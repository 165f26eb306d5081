"""Random uses of files, and random edits before a resume, against one oracle: whether what was read has changed."""

import contextlib
import os
import random
import re
import shutil
import sqlite3
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest
from conftest import COMMAND, PATIENCE, open_bug, started
from test_requirements import has_saved, until
from test_undeclared import RUN, SCRIPT, killed, work
from test_undeclared_reads import is_refused_for

__all__ = ["work"]

OPENS_IN_ROOT = """
how, folder = struct.pack("QQQ", os.O_RDONLY, 0, 0x10), os.open(os.path.dirname(path), os.O_DIRECTORY)
os.close(ctypes.CDLL(None).syscall(437, folder, os.fsencode("/../" + os.path.basename(path)), how, ctypes.c_size_t(24)))
"""
# Each with what it shows the program: the bytes, the length, or nothing that an edit changes.
USES = {
    "open(path).close()": "bytes",
    "open(path, 'r+').close()": "bytes",
    OPENS_IN_ROOT: "bytes",
    "os.path.getsize(path)": "length",
    "os.access(path, os.R_OK)": None,
    "open(path, 'a').close()": None,
}
LARGE = 65 << 20


def overwrite(path):
    with path.open("r+b") as file:
        file.write(b"2")


def replace(path):
    """With the same length and times, which only a small file's hash can show on a cluster."""
    before = path.stat()
    overwrite(path)
    if before.st_size < LARGE:
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


EDITS = {
    None: set(),
    overwrite: {"bytes"},
    replace: {"bytes"},
    lambda path: os.truncate(path, path.stat().st_size + 1): {"bytes", "length"},
    lambda path: os.truncate(path, LARGE if path.stat().st_size < LARGE else 1): {"bytes", "length"},
}


class Histories:
    """One for each of many files, so that one run tries them all."""

    def __init__(self, seed):
        draw, self.prelude, self.edits = random.Random(seed), "import ctypes, struct\n", {}
        self.changed, self.untouched = set(), set()
        for number in range(60):
            path = Path("../data", f"{number}{draw.choice(['', '.db', ' (deleted)'])}").resolve()
            path.write_text("1")
            os.truncate(path, draw.choice([1, 1, LARGE]))
            uses, edit = draw.choices([*USES], k=draw.randint(1, 3)), draw.choice([*EDITS])
            self.prelude += "\n".join([f"path = {str(path)!r}", *uses, ""])
            shown = {USES[use] for use in uses}
            # A program may ask for the length of its own log.
            shown -= {"length"} if "open(path, 'a').close()" in uses else set()
            shown |= {"length"} if "bytes" in shown else set()
            self.edits[path] = edit
            if shown & EDITS[edit]:
                self.changed.add(str(path))
            elif not edit or not any(USES[use] for use in uses):
                self.untouched.add(str(path))

    def edit(self):
        for path, edit in self.edits.items():
            if edit:
                edit(path)

    def check(self, resume):
        """Vouches for each file that a refusal names, until the run goes on."""
        named = []
        while (
            done := subprocess.run([COMMAND, *resume(named)], capture_output=True, text=True, timeout=PATIENCE)
        ).returncode:
            more = re.search(r"after it was read: (.*?)(, \d+ more)?\. Undo", done.stderr)
            assert more and not {*more[1].split(", ")} & {*named}, done.stderr
            named += more[1].split(", ")
        assert self.changed - {*named} == set() and self.untouched & {*named} == set()
        assert len(self.changed) > 10 and len(self.untouched) > 10


def as_outputs(paths):
    return [f"--output={path}" for path in paths]


@pytest.mark.parametrize("seed", [1, 2])
def test_run_refuses_a_resume_for_just_the_files_whose_use_has_shown_what_has_changed(scene, seed):
    histories = Histories(seed)
    killed(scene, histories.prelude)
    histories.edit()
    histories.check(lambda named: [*RUN, *as_outputs(named), "model.py"])


@contextlib.contextmanager
def cancelled_on_a_cluster(scene, monkeypatch, text):
    """A cluster whose run 1 is the script, and has a save."""
    text = text.replace('"brake"', repr(str(Path("brake").resolve())))
    up = "cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 1, "--memory", "1GiB", "--silence", PATIENCE
    with started(*up) as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        scene.command("submit", "--output=brake", "--nodes", 1, "--save-every", 0.1, scene.script(text))
        until(lambda: has_saved(scene))
        scene.command("cancel", 1)
        Path("brake").rmdir()
        yield


@pytest.mark.parametrize("seed", [1, 2])
def test_so_does_a_cluster(scene, monkeypatch, seed):
    histories = Histories(seed)
    with cancelled_on_a_cluster(scene, monkeypatch, SCRIPT.format(prelude=histories.prelude)):
        histories.edit()
        histories.check(lambda named: ["resume", "1", "--wait", *as_outputs(named)])


def cluster_refuses_for(path):
    done = subprocess.run([COMMAND, "resume", "1", "--wait"], capture_output=True, text=True, timeout=PATIENCE)
    assert not done.returncode or str(path) in done.stderr, done.stderr
    return bool(done.returncode)


@open_bug
def test_known_issue_a_clusters_resume_misses_an_edit_that_keeps_a_large_files_length_and_time(scene, monkeypatch):
    path = Path("../data/rate").resolve()
    os.truncate(path, LARGE)
    with cancelled_on_a_cluster(scene, monkeypatch, SCRIPT.format(prelude=f"open({str(path)!r}).read(1)")):
        before = path.stat()
        overwrite(path)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        assert cluster_refuses_for(path), "known issue"


@open_bug
def test_known_issue_a_clusters_resume_misses_a_changed_file_that_only_saved_tasks_have_read(scene, monkeypatch):
    path = Path("../data/rate").resolve()
    text = SCRIPT.format(prelude=f"@ll.kernel\ndef load(x: ll.Fill): x[:] = float(Path({str(path)!r}).read_text())")
    # Every task follows from this one, so any save has it.
    text = text.replace('total = flow.tile("total", 1)', 'load(total := flow.tile("total", 1))')
    with cancelled_on_a_cluster(scene, monkeypatch, text):
        overwrite(path)
        assert cluster_refuses_for(path), "known issue"


def test_a_folder_that_the_program_has_taken_by_a_rename_must_not_come_again(scene):
    Path("incoming").mkdir()
    killed(scene, "if os.path.exists('incoming'): os.rename('incoming', 'taken')")
    Path("incoming").mkdir()
    assert is_refused_for(scene, "incoming")


def test_a_scripts_interpreter_counts(scene):
    shutil.copy("/bin/true", "interpreter")
    Path("tool").write_text("#! interpreter -x\n")
    Path("tool").chmod(0o755)
    killed(scene, "subprocess.run('./tool', check=True)")
    shutil.copy("/bin/echo", "interpreter")
    assert is_refused_for(scene, "interpreter")


def test_a_large_file_in_memory_counts_by_its_bytes(scene):
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.truncate(LARGE)
        killed(scene, f"open({file.name!r}).close()")
        mapped = np.memmap(file.name, mode="r+")
        mapped[0] += 1
        assert is_refused_for(scene, file.name)


def test_the_folders_that_a_program_has_made_and_removed_are_forgotten(scene):
    passing = "with tempfile.TemporaryDirectory(prefix='case-of-') as it: Path(it, 'deck').write_text('1')"
    killed(scene, f"import tempfile\nfor _ in range(50):\n    {passing}")
    (notes,) = Path("out").rglob("undeclared-2")
    assert b"case-of-" not in notes.read_bytes()


def database():
    db = sqlite3.connect("gauges.db", isolation_level=None)
    db.executescript("pragma journal_mode=wal; create table if not exists rain(mm)")
    return contextlib.closing(db)


@pytest.mark.parametrize("named", [[], ["--input=gauges.db"]])
@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_a_commit_counts_in_a_log_that_the_programs_reading_has_made(scene, monkeypatch, mode, named):
    monkeypatch.setattr("test_undeclared.RUN", RUN + named)
    with database():
        pass
    reads = (
        f"db = sqlite3.connect('file:gauges.db?mode={mode}', uri=True)\ndb.execute('select * from rain')\ndb.close()"
    )
    # The second try shows that the reader's own traces stop no resume, even in a listed folder.
    killed(scene, f"os.listdir()\n{reads}", times=2)
    with database() as db:
        db.execute("insert into rain values (1)")
        assert "gauges.db-wal. Undo" in scene.command(*RUN, *named, "model.py", code=2)
