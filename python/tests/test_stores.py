"""Outside stores, and what an earlier release has left."""

import contextlib
import json
import shutil
import subprocess
import time
from pathlib import Path

from conftest import COMMAND, PATIENCE, ROOT, open_bug, started

OF_0_6_0 = ROOT / "crates/cli/tests/fixtures/0.6.0"


@contextlib.contextmanager
def cluster(monkeypatch, folder):
    up = "cluster", "up", "--dir", folder, "--machines", 2, "--cores", 1, "--memory", "1GiB", "--silence", PATIENCE
    with started(*up) as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", f"{folder}/admin.pem")
        yield


def test_a_store_with_no_work_is_free_once_its_run_is_removed(scene, monkeypatch):
    submit = "submit", "--nodes", "1", "--store", scene.folder / "store", "--wait"
    with cluster(monkeypatch, "cluster"):
        scene.command(*submit, scene.script("raise SystemExit(2)"), code=1)
        scene.command("rm", 1)
        mended = scene.script("with ll.Flow() as flow:\n    flow.export(flow.tile('total', 1))")
        scene.command(*submit, mended)


# Node 1 stays behind in its first process, so that no walk agrees with node 0's own call.
ODD_CALL = """
import os, time

@ll.kernel
def put(x: ll.Write, value: int):
    x[:] = value

@ll.kernel
def mark(x: ll.Write):
    x[:] = os.system("touch MARKS/$PPID")

with ll.Flow() as flow:
    odd, theirs = flow.tile("odd", 1, group=0), flow.tile("theirs", 1, group=1)
    mark(theirs)
    flow.read(theirs)
    while os.system("test -e MARKS/$PPID") == 0:
        time.sleep(1)
    put(odd, os.getpid())
    flow.export_now(odd, "odd")
    while True:
        put(odd, 0)
        time.sleep(0.02)
"""


def test_an_unconfirmed_early_export_stays_hidden_in_another_cluster(scene, monkeypatch):
    (marks := scene.folder / "marks").mkdir()
    script = scene.script(ODD_CALL.replace("MARKS", str(marks)))
    submit = "submit", "--nodes", 2, "--audit", 0, "--store", scene.folder / "store", "--resume", "--output", marks
    with cluster(monkeypatch, "first"):
        scene.command(*submit, "--save-every", 0.3, "--store-every", 0.3, script)
        deadline = time.monotonic() + PATIENCE
        while ((run := json.loads(scene.command("ps", 1, "--json")))["tasks_stored"] or 0) < 20:
            assert run["error"] is None and time.monotonic() < deadline, run
            time.sleep(0.1)
        scene.command("cancel", 1)
        scene.command("fetch", 1, "--out", "out", code=1)
        assert not [*Path("out").rglob("odd.npy")]
    with cluster(monkeypatch, "second"):
        assert "fetching the work of" in scene.command(*submit, "--out", "out", script, code=1)
    assert not [*Path("out").rglob("odd.npy")]


def test_salvage_warns_of_results_of_the_pure_kernels_of_0_6_0(scene):
    subprocess.run(["tar", "-xzf", OF_0_6_0 / "computed.tar.gz", "--no-same-owner"], check=True)
    words = COMMAND, "cluster", "salvage", "--store", scene.folder / "pure", "--out", "out"
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE)
    assert Path("out/total.npy").exists()
    assert "pure kernels" in done.stderr and done.returncode == 1


@open_bug
def test_known_issue_an_unedited_report_of_0_6_0_is_kept_as_the_users_file(scene):
    shutil.copytree(OF_0_6_0 / "flood-results", "out")
    scene.command("run", "--sequential", "--out", "out", "flood", shutil.copy(OF_0_6_0 / "short.toml", "."))
    assert not Path("out/ledgerline-replaced/report.json").exists(), "known issue"
