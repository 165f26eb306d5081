"""Disks that work, but take a minute over a save."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

import pytest

from .. import lists
from ..stand_in import StandIn, send, wait_for

TILE, BYTES_A_SECOND = 60 << 20, 1_000_000

pytestmark = pytest.mark.skipif(
    not (shutil.which("nbdfuse") and shutil.which("nbdkit")), reason="this needs nbdfuse and nbdkit"
)


def test_when_all_disks_are_slow_none_is_taken_for_hung_and_a_save_commits(powered: StandIn) -> None:
    cluster, client = powered, powered.client("ana", patience=300)
    cluster.all, cluster.addresses = cluster.all[:3], cluster.addresses[:3]
    # A sync then waits for longer than the 20 s after which a disk that does nothing has hung.
    cluster.options.append("--silence=2")
    lines = lists.ring(3, 10_000, TILE, sleep_us=1_000_000)
    (cluster.folder / "list.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    # A script is shipped in no time.
    program = cluster.folder / "program"
    program.write_text(f'#!/bin/sh\nexec {cluster.build.programs} watched "$1" 30000 {cluster.folder}\n')
    program.chmod(0o755)
    with contextlib.ExitStack() as slowed:
        for machine in cluster.all:
            slowed.enter_context(cluster.volumes.pop(machine).slow(BYTES_A_SECOND))
        slowed.callback(lambda: send(list(cluster.processes(*cluster.all)), signal.SIGKILL))
        cluster.until_whole()
        words = ["--json", "--nodes=3", "--memory=1GiB", "--save-every=5", "./program", "list.jsonl"]
        run = client.ask("submit", *words, cwd=cluster.folder)["reply"]["run"]

        def saved() -> bool:
            logs = "".join(log.read_text() for log in cluster.folder.glob("m?.log"))
            assert "hangs" not in logs and " is lost" not in logs and logs.count("leading the registry") == 1, logs
            # Its sync waits behind the save too.
            assert cluster.client("admin", patience=300).ask("credentials revoke", "dev")["code"] == 0
            view = cluster.client("ana", patience=1).about("ps", run)["reply"]
            assert not view or (view["state"] != "failed" and not view["recoveries"]), view
            return bool(view and view["tasks_saved"])

        wait_for("a save", saved)


def test_a_write_that_waits_for_the_journal_behind_a_save_is_no_hang(powered: StandIn) -> None:
    cluster = powered
    cluster.all, cluster.addresses = cluster.all[:1], cluster.addresses[:1]
    cluster.options.append("--silence=2")
    with contextlib.ExitStack() as slowed:
        slowed.enter_context(cluster.volumes.pop(0).slow(BYTES_A_SECOND))
        slowed.callback(lambda: send(list(cluster.processes(0)), signal.SIGKILL))
        cluster.start(0)
        wait_for("a leader", cluster.status)
        probe = cluster.reach(0) / "probe"

        def until_probed() -> None:
            before = probe.stat().st_mtime_ns
            wait_for("a probe", lambda: probe.stat().st_mtime_ns != before)

        until_probed()
        with probe.open("rb") as probed:
            os.fsync(probed)
            # Before the next probe, a save is queued at the device, and behind it a commit of the probe's inode.
            save = ["dd", "if=/dev/zero", f"of={probe.with_name('save')}", f"bs={TILE}", "count=1", "oflag=direct"]
            with subprocess.Popen(save):
                time.sleep(1)
                os.utime(probed.fileno())
                os.fsync(probed)
        until_probed()
        assert "hangs" not in (cluster.folder / "m0.log").read_text()
