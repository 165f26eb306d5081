"""Outside stores, and what an earlier release has left."""

import shutil
import subprocess
from pathlib import Path

from conftest import COMMAND, PATIENCE, ROOT, open_bug, started

OF_0_6_0 = ROOT / "crates/cli/tests/fixtures/0.6.0"


def test_a_store_with_no_work_is_free_once_its_run_is_removed(scene, monkeypatch):
    up = "cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 1, "--memory", "1GiB", "--silence", PATIENCE
    submit = "submit", "--nodes", "1", "--store", scene.folder / "store", "--wait"
    with started(*up) as export:
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
        scene.command(*submit, scene.script("raise SystemExit(2)"), code=1)
        scene.command("rm", 1)
        mended = scene.script("with ll.Flow() as flow:\n    flow.export(flow.tile('total', 1))")
        scene.command(*submit, mended)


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
