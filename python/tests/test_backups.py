"""A cluster of one machine, whose folder is put back from a backup."""

import contextlib
import shutil
import socket
import subprocess
from pathlib import Path

from conftest import COMMAND, PATIENCE, open_bug
from test_no_trace import needs_namespaces
from test_requirements import until

WAITS = "the registry waits, since it has gone back in time"
# As under the systemd unit.
WITH_READ_ONLY_KEYS = "unshare", "-rm", "sh", "-c", 'mount --bind -o ro keys keys && exec "$@"', "sh"


@contextlib.contextmanager
def agent(monkeypatch, *options):
    """It listens, and its log is in the file `log`."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    monkeypatch.setenv("LEDGERLINE_CLUSTER", address)
    words = "agent", "--dir=machine", "--credentials=keys/machine.pem", "--anchor=anchor", "--name=m", *options
    with (
        Path("log").open("w") as log,
        subprocess.Popen(
            [*WITH_READ_ONLY_KEYS, COMMAND, *words, "--cores=1", f"--listen={address}", f"--join={address}"], stderr=log
        ) as process,
    ):
        try:
            until(lambda: process.poll() is not None or address in Path("log").read_text())
            assert process.poll() is None, Path("log").read_text()
            yield
        finally:
            process.kill()


def answers():
    return not subprocess.run([COMMAND, "ps", "--patience=2"], capture_output=True, timeout=PATIENCE).returncode


@needs_namespaces
@open_bug
def test_known_issue_a_leftover_trust_disk_gives_work_up_if_the_keys_are_read_only(scene, monkeypatch):
    scene.command("credentials", "init", "keys")
    scene.command("cluster", "anchor", "anchor")
    monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "keys/admin.pem")
    with agent(monkeypatch):
        scene.command("cluster", "init")
        until(answers)
    shutil.copytree("machine", "backup")
    with agent(monkeypatch, "--trust-disk"):
        until(Path("machine/trusted").exists)
        # The confirmed work, which the backup lacks.
        scene.command("cluster", "quota", "7GB")
    shutil.rmtree("machine")
    shutil.copytree("backup", "machine")
    with agent(monkeypatch, "--trust-disk"):
        until(lambda: WAITS in Path("log").read_text() or answers())
        assert WAITS in Path("log").read_text(), "known issue"
