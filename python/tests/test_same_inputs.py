"""`run`, `submit` and `verify` give a program the same files, links and journals, and hold it to them."""

import contextlib
import json
import sqlite3
import subprocess
import sys
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import COMMAND, PATIENCE, started
from test_requirements import until


@pytest.fixture(scope="module")
def settings(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    with started("cluster", "up", "--dir", folder, "--machines", 2, "--cores", 1, "--silence", PATIENCE) as export:
        yield {"LEDGERLINE_CLUSTER": export.partition("=")[2], "LEDGERLINE_CREDENTIALS": str(folder / "admin.pem")}


@pytest.fixture
def submit(scene, settings, monkeypatch):
    """Gives the field `found` of a submitted run."""
    for name, value in settings.items():
        monkeypatch.setenv(name, value)

    def submit(*words):
        scene.command("submit", "--nodes", 1, "--out", "there", *words)
        return ll.load("there").report["found"]

    return submit


def write(**files):
    for name, text in files.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)


WALKS = """
import os, sys
from pathlib import Path
def about(path):
    return [path.name, path.is_symlink(), path.is_dir(), path.is_file() and path.read_text(), path.resolve().name]
found = [about(Path(top, name)) for top, folders, files in os.walk(sys.argv[1]) for name in folders + files]
with ll.Flow() as flow:
    flow.report("found", [sorted(found), os.readlink(f"{sys.argv[1]}/latest"), open(f"{sys.argv[1]}/far/rain").read()])
"""


@pytest.mark.parametrize("options", ["data", "alias", "{here}/alias", "--shared data data"])
def test_links_in_an_input_and_on_the_way_to_it_stay_links(scene, submit, options):
    write(**{"data/2027/rain": "10", "elsewhere/rain": "3", "elsewhere/other/unused": ""})
    targets = {"latest": "2027", "far": "../elsewhere", "whole": Path("elsewhere/rain").resolve(), "again": "latest"}
    targets |= {"circle": ".", "broken": "absent", "detour": "../out-of-sight/../elsewhere/rain"}
    Path("out-of-sight").mkdir()
    for name, target in targets.items():
        Path("data", name).symlink_to(target)
    Path("alias").symlink_to("data")
    *shared, data = options.format(here=Path.cwd()).split()
    right = scene.run("--nodes", 1, scene.script(WALKS), data).report["found"]
    found = submit(*shared, "model.py", data)
    # A shared file is itself reached by a link.
    assert found[1:] == right[1:] and len(found[0]) == len(right[0]) and (shared or found == right)
    scene.command("verify", "there", "model.py", data)


@pytest.mark.parametrize("beside_the_link", [{}, {"soil.py": "RATE = 6"}])
def test_a_script_that_is_a_link_imports_the_modules_beside_its_target(scene, submit, beside_the_link):
    model = "import ledgerline as ll, soil\nwith ll.Flow() as flow:\n    flow.report('found', soil.RATE)"
    write(**{"source/model.py": model, "source/soil.py": "RATE = 3"}, **beside_the_link)
    Path("model.py").symlink_to("source/model.py")
    assert submit("model.py") == scene.run("--nodes", 1, "model.py").report["found"] == 3


def database(journal, *statements):
    """Its writer dies after these."""
    rows = "with recursive n(i) as (select 1 union all select i + 1 from n limit 2000) select 1, zeroblob(200) from n"
    first = f"pragma journal_mode={journal}", "create table rain(mm, remark)", f"insert into rain {rows}"
    steps = [*first, "pragma wal_checkpoint(truncate)", "pragma cache_size=5", *statements]
    opens = "import os, sqlite3\ndb = sqlite3.connect('gauges.db', isolation_level=None)"
    subprocess.run([sys.executable, "-c", f"{opens}\nfor it in {steps}: db.execute(it)\nos._exit(0)"], check=True)
    Path("latest.db").symlink_to("gauges.db")


def reader(scene, mode="ro", then=""):
    text = f"""
        import os, sqlite3, sys, time
        db = sqlite3.connect(f"file:{{sys.argv[1]}}?mode={mode}", uri=True)
        found = db.execute("select sum(mm) from rain").fetchone()[0]
        db.close()
        {then}
        with ll.Flow() as flow:
            flow.report("found", found)
    """
    return scene.script(text)


def test_a_database_is_shipped_with_the_log_beside_a_links_target(scene, submit):
    database("wal", "update rain set mm = 2")
    assert (
        submit(reader(scene), "latest.db") == scene.run("--nodes", 1, "model.py", "latest.db").report["found"] == 4000
    )
    for folder in "out", "there":
        scene.command("verify", folder, "model.py", "latest.db")


def test_no_half_of_a_transaction_is_shipped(scene, submit):
    database("delete", "begin", "update rain set mm = 2")
    assert "readonly database" in scene.command("submit", "--wait", "--nodes", 1, reader(scene), "gauges.db", code=1)


def commit():
    db = sqlite3.connect("gauges.db", isolation_level=None)
    db.execute("update rain set mm = 3")
    return contextlib.closing(db)


@pytest.mark.parametrize("earlier", [[], ["update rain set mm = 2"]])
def test_a_commit_to_an_input_fails_the_run(scene, earlier):
    database("wal", *earlier)
    waits = "open('begun', 'w'); [time.sleep(0.02) for _ in iter(lambda: os.path.exists('go'), True)]"
    words = [
        COMMAND,
        "run",
        "--nodes",
        "1",
        "--silence",
        str(PATIENCE),
        "--out",
        "out",
        reader(scene, then=waits),
        "latest.db",
    ]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as run:
        until(Path("begun").exists)
        with commit():
            Path("go").touch()
            assert "changed while the run was using it" in run.communicate(timeout=PATIENCE)[1]


@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_the_empty_journals_of_a_mere_reader_change_nothing_and_a_later_commit_fails_verify(scene, mode):
    database("wal")
    for _ in range(2):
        scene.run("--nodes", 2, reader(scene, mode), "gauges.db")
        scene.command("verify", "out", "model.py", "gauges.db")
    with commit():
        assert "gauges.db-wal holds changes" in scene.command("verify", "out", "model.py", "gauges.db", code=1)


def test_a_companion_counts_for_verify_and_one_that_a_library_has_made_since_does_not(scene):
    write(**{"roads.shp": "1", "roads.dbf": "1"})
    script = scene.script("open('roads.shp.aux.xml', 'w')\nwith ll.Flow() as flow:\n    flow.report('found', 1)")
    scene.run("--nodes", 1, script, "roads.shp")
    scene.command("verify", "out", script, "roads.shp")
    write(**{"roads.dbf": "2"})
    assert "roads.dbf is not an input" in scene.command("verify", "out", script, "roads.shp", code=1)


HOLDS = {
    "a thread's child": "threading.Thread(target=subprocess.run, args=[HOG], daemon=True).start()",
    "a daemon": "subprocess.run(['setsid', '-f', *HOG])",
    "a shared mapping": "held = mmap.mmap(-1, 200 << 20)\nheld[::4096] = bytes(len(held) // 4096)",
}


@pytest.mark.parametrize("holder", HOLDS)
def test_a_runs_memory_counts_wherever_it_is(scene, submit, holder):
    hog = [sys.executable, "-c", "import time; held = b'x' * (200 << 20); time.sleep(900)"]
    script = f"import mmap, subprocess, threading, time\nHOG = {hog}\n{HOLDS[holder]}\nwith ll.Flow(): time.sleep(900)"
    run = subprocess.check_output([COMMAND, "submit", "--nodes", "1", scene.script(script)], text=True).strip()
    try:
        until(lambda: json.loads(scene.command("ps", run, "--json"))["memory_bytes"] > 200 << 20)
    finally:
        scene.command("cancel", run)
