"""Resumes that are wrongly refused or wrongly allowed."""

import json
import signal
import subprocess
import sys
import sysconfig
import time
from pathlib import Path

import numpy as np
import pytest

SCRIPT = """
import os, sqlite3, time
import ledgerline as ll
@ll.kernel
def work(x: ll.Update) -> None:
    time.sleep(0.04)
    x += 1
{prelude}
with ll.Flow() as flow:
    a = flow.array("a", 2, tile=1, init=0.0)
    for step in range(150):
        work.map(a)
    flow.export(a)
"""
ARRIVAL = """
os.makedirs("../waiting", exist_ok=True)
while not os.path.exists("rain.txt"):
    time.sleep(0.05)
open("rain.txt").read()
"""
LOG = """
log = sqlite3.connect("log.db", timeout=20)
log.execute("create table if not exists starts(at)")
log.execute("insert into starts values(1)")
log.commit()
log.close()
"""
COMMAND = Path(sysconfig.get_path("scripts")) / "ledgerline"
RUN = [COMMAND, "run", "--nodes", "1", "--workers", "1", "--save-every", "0.3", "--out", "out", "model.py"]


class RefusedError(Exception):
    """The same command did not go on."""


known_issue = pytest.mark.xfail(strict=True, raises=RefusedError, reason="known issue")


def folder_with(root, prelude):
    folder = root / "work"
    folder.mkdir()
    (folder / "model.py").write_text(SCRIPT.format(prelude=prelude))
    return folder


def stop_after_a_save(folder, meanwhile=lambda: None, words=RUN, by=signal.SIGTERM):
    run = subprocess.Popen(words, cwd=folder)
    try:
        while run.poll() is None:
            meanwhile()
            said = subprocess.run([COMMAND, "status", "--json", "--state", "out"], cwd=folder, capture_output=True)
            now = json.loads(said.stdout or "{}")
            if now.get("state") == "running" and now["saves"] and now["tasks_saved"]:
                break
            time.sleep(0.05)
        assert run.poll() is None
    finally:
        run.send_signal(by)
        run.wait()


def finish(folder, changed):
    again = subprocess.run(RUN, cwd=folder, capture_output=True, text=True)
    if again.returncode and changed in again.stderr and "--resume" in again.stderr:
        raise RefusedError(again.stderr)
    assert again.returncode == 0, again.stderr
    assert np.load(folder / "out/a.npy").tolist() == [150, 150]


def rewrite_an_arrival(tmp_path, by):
    folder = folder_with(tmp_path, ARRIVAL)

    def deliver():
        if (tmp_path / "waiting").exists() and not (folder / "rain.txt").exists():
            (tmp_path / "rain.txt").write_text("1")
            (tmp_path / "rain.txt").rename(folder / "rain.txt")

    stop_after_a_save(folder, deliver, by=by)
    (folder / "rain.txt").write_text("1")
    finish(folder, "rain.txt")


def test_a_file_that_arrived_can_be_rewritten_with_the_same_bytes(tmp_path):
    rewrite_an_arrival(tmp_path, signal.SIGTERM)


@known_issue
def test_known_issue_a_file_that_arrived_can_be_rewritten_with_the_same_bytes_after_a_kill(tmp_path):
    rewrite_an_arrival(tmp_path, signal.SIGKILL)


@known_issue
def test_known_issue_a_script_with_a_database_of_its_own_resumes_twice(tmp_path):
    folder = folder_with(tmp_path, LOG)
    stop_after_a_save(folder)
    stop_after_a_save(folder)
    finish(folder, "log.db")


WRAPPER = """
#include <string.h>
#include <unistd.h>
extern char **environ;
int main(int count, char **words, char **variables) {
    char *value = "0";
    for (char **it = LIST; *it; it++)
        if (IS_IT) value = *it + 5;
    return execl(PYTHON, PYTHON, "model.py", value, (char *)0);
}
"""


class MixedError(Exception):
    """The result is that of the earlier value."""


def change_temp(tmp_path, monkeypatch, is_it, variables="environ", level="-O0"):
    folder = folder_with(tmp_path, "import sys")
    script = folder / "model.py"
    script.write_text(script.read_text().replace("x += 1", "x += float(sys.argv[1])"))
    (folder / "tool.c").write_text(WRAPPER.replace("LIST", variables).replace("IS_IT", is_it))
    subprocess.run(["cc", level, f'-DPYTHON="{sys.executable}"', "tool.c", "-o", "tool"], cwd=folder, check=True)
    words = [*RUN[:-1], "./tool"]
    monkeypatch.setenv("TEMP", "1")
    stop_after_a_save(folder, words=words)
    monkeypatch.setenv("TEMP", "2")
    again = subprocess.run(words, cwd=folder, capture_output=True, text=True)
    if again.returncode:
        assert "TEMP" in again.stderr
    elif (result := np.load(folder / "out/a.npy").tolist()) != [300, 300]:
        raise MixedError(result)


@pytest.mark.parametrize(
    "way", [['!strncmp(*it, "TEMP=", 5)'], ['!memcmp(*it, "TEMP=", 5)', "variables", "-O2"]], ids=["plain", "inlined"]
)
def test_a_sessions_variable_that_is_read_through_environ_is_compared(tmp_path, monkeypatch, way):
    change_temp(tmp_path, monkeypatch, *way)


@pytest.mark.xfail(strict=True, raises=MixedError, reason="known issue")
def test_known_issue_a_sessions_variable_whose_name_runs_into_another_is_compared(tmp_path, monkeypatch):
    # Rust and Fortran pack their strings like this.
    change_temp(tmp_path, monkeypatch, """!strncmp(*it, "TEMPRAIN", 4) && it[0][4] == '='""")
