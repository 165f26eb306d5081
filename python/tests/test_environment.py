"""A script's variables and packages, which may change between two commands and differ between machines."""

import json
import os
import subprocess
import sys
import time
from base64 import urlsafe_b64encode
from hashlib import sha256
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import COMMAND, PATIENCE, started

SCRIPT = """
    import os
    import time

    import friction

    rate = float(os.environ.get("BYPASS_RATE", "1")) * friction.FACTOR

    @ll.kernel
    def add(x: ll.Update):
        time.sleep(0.2 * os.path.exists({brake!r}))
        x += rate

    with ll.Flow() as flow:
        y = flow.array("y", 2, tile=1)
        for _ in range(2000):
            add.map(y)
        flow.export(y)
"""
RUN = ["run", "--output=.brake", "--out", "out", "--state", "state", "--nodes", "2", "--save-every", "0.05", "--resume"]


def install(site, factor, version):
    """Writes the package `friction`, as pip would if it has a version."""
    site.mkdir(exist_ok=True)
    (site / "friction.py").write_text(f"FACTOR = {factor}\n")
    if version:
        about = site / "friction-0.dist-info"
        about.mkdir(exist_ok=True)
        (about / "METADATA").write_text(f"Name: friction\nVersion: {version}\n")
        (about / "RECORD").write_text("friction.py,,\n")


@pytest.fixture
def script(scene, monkeypatch, tmp_path_factory):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path_factory.mktemp("site")))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    install(Path(os.environ["PYTHONPATH"]), 1, None)
    return scene.script(SCRIPT.format(brake=str(scene.folder / ".brake")))


def interrupt(scene, start, status):
    """Holds a run back until it has saved, and ends the command that started it."""
    (scene.folder / ".brake").mkdir()
    with subprocess.Popen([COMMAND, *map(str, start)]) as run:
        try:
            deadline = time.monotonic() + PATIENCE
            while True:
                said = subprocess.run([COMMAND, *status, "--json"], capture_output=True, text=True).stdout
                if '"tasks_saved"' in said and '"tasks_saved":0' not in said.replace(" ", ""):
                    return
                assert run.poll() is None and time.monotonic() < deadline
                time.sleep(0.05)
        finally:
            run.terminate()


def interrupt_locally(scene, *words):
    interrupt(scene, [*RUN, *words], ["status", "--state", "state"])
    (scene.folder / ".brake").rmdir()


def test_a_resume_does_not_mix_two_values_of_a_named_variable(scene, script, monkeypatch):
    run = ["--env", "BYPASS_RATE", script]
    monkeypatch.setenv("BYPASS_RATE", "1000")
    interrupt_locally(scene, *run)
    monkeypatch.setenv("BYPASS_RATE", "2")
    assert "another value of an --env" in scene.command(*RUN, *run, code=2)
    monkeypatch.setenv("BYPASS_RATE", "1000")
    assert "going on from the saves" in scene.command(*RUN, *run)
    assert ll.load("out")["y"].tolist() == [2_000_000] * 2


@pytest.mark.parametrize(("old", "new"), [("1.0", "1.1"), ("1.0", "1.0"), (None, None)])
def test_a_resume_does_not_mix_two_versions_of_a_package(scene, script, old, new):
    site = Path(os.environ["PYTHONPATH"])
    install(site, 1, old)
    interrupt_locally(scene, script)
    install(site, 2, new)
    assert f"has friction {new or 'with hash'}" in scene.command(*RUN, "--output", site, script, code=1)
    install(site, 1, old)
    (site / "unused.py").touch()
    assert "going on from the saves" in scene.command(*RUN, script)
    assert ll.load("out")["y"].tolist() == [2000] * 2


@pytest.mark.parametrize("name", ["table.csv", "_fast.so", "from a wheel"])
def test_a_resume_does_not_mix_a_packages_compiled_code_or_data(scene, script, name):
    site = Path(os.environ["PYTHONPATH"])

    def release(contents):
        install(site, 1, "1.0")
        files = ["friction.py", "_fast.so", "table.csv"]
        for file in files[1:]:
            (site / file).write_text(contents)
        digests = [urlsafe_b64encode(sha256((site / it).read_bytes()).digest()).decode().rstrip("=") for it in files]
        record = "".join(f"{file},sha256={digest},\n" for file, digest in zip(files, digests, strict=True))
        (site / "friction-0.dist-info/RECORD").write_text(record)
        if name == "from a wheel":
            (site / "friction-0.dist-info/direct_url.json").write_text('{"archive_info": {}}')

    release("1")
    interrupt_locally(scene, script)
    if name == "from a wheel":
        release("2")
    else:
        (site / name).write_text("2")
    assert "has friction 1.0 with hash" in scene.command(*RUN, script, code=1)
    release("1")
    assert "going on from the saves" in scene.command(*RUN, script)


def test_a_resume_does_not_mix_two_versions_of_what_a_library_imports(scene, script):
    site = Path(os.environ["PYTHONPATH"])
    (site / "friction.py").write_text("import drag\nFACTOR = 1\n")
    about = site / "drag-0.dist-info"
    about.mkdir()
    (site / "drag.py").touch()
    (about / "RECORD").write_text("drag.py,,\n")
    (about / "METADATA").write_text("Name: drag\nVersion: 1.0\n")
    interrupt_locally(scene, script)
    (about / "METADATA").write_text("Name: drag\nVersion: 1.1\n")
    assert "has drag 1.1" in scene.command(*RUN, script, code=1)


@pytest.mark.parametrize("state", ["state", "my state"])
def test_a_kernel_may_read_a_copy_of_the_environment(scene, script, state, monkeypatch):
    monkeypatch.setenv("HOME", str(scene.folder))
    source = script.read_text().replace("@ll.kernel", "ENV = dict(os.environ)\n\n@ll.kernel")
    script.write_text(source.replace("x += rate", "x += 'PATH' in ENV"))
    run = [*RUN[:5], state, *RUN[6:], script]
    interrupt(scene, run, ["status", "--state", state])
    (scene.folder / ".brake").rmdir()
    assert "going on from the saves" in scene.command(*run)
    assert ll.load("out")["y"].tolist() == [2000] * 2


def test_a_resume_without_its_record_does_not_mix_two_versions_of_a_package(scene, script):
    site = Path(os.environ["PYTHONPATH"])
    install(site, 1, "1.0")
    interrupt_locally(scene, script)
    next(scene.folder.glob("state/*/record")).unlink()
    install(site, 2, "1.1")
    assert "has friction 1.1" in scene.command(*RUN, "--output", os.environ["PYTHONPATH"], script, code=1)
    install(site, 1, "1.0")
    assert "resuming from a save" in scene.command(*RUN, script)
    assert ll.load("out")["y"].tolist() == [2000] * 2


@pytest.fixture
def cluster(scene, script, monkeypatch):
    with started("cluster", "up", "--dir", "cluster", "--machines", 2, "--cores", 1):
        deadline = time.monotonic() + PATIENCE
        while not (exports := scene.folder / "cluster/env").exists():
            assert time.monotonic() < deadline
            time.sleep(0.05)
        show = f". '{exports}'; echo $LEDGERLINE_CLUSTER; echo $LEDGERLINE_CREDENTIALS"
        values = subprocess.check_output(["sh", "-c", show], text=True).splitlines()
        for name, value in zip(["LEDGERLINE_CLUSTER", "LEDGERLINE_CREDENTIALS"], values, strict=True):
            monkeypatch.setenv(name, value)
        yield


def test_a_clusters_resume_keeps_the_submitted_values_and_packages(scene, script, cluster, monkeypatch):
    site = Path(os.environ["PYTHONPATH"])
    monkeypatch.setenv("BYPASS_RATE", "1000")
    assert "--env BYPASS_RATE" in scene.command("submit", script, code=2)
    submit = ["submit", "--output=.brake", "--env", "BYPASS_RATE", "--nodes", 2, "--save-every", 0.05, "--wait", script]
    interrupt(scene, submit, ["ps", "1"])
    scene.command("cancel", 1)
    (scene.folder / ".brake").rmdir()
    monkeypatch.setenv("BYPASS_RATE", "2")
    install(site, 2, None)
    assert "the run began with friction" in scene.command("resume", 1, "--wait", code=1)
    install(site, 1, None)
    scene.command("resume", 1, "--out", "out")
    assert ll.load("out")["y"].tolist() == [2_000_000] * 2


def test_neither_a_stored_save_nor_stored_results_pass_under_other_packages(scene, script, cluster):
    site = Path(os.environ["PYTHONPATH"])
    submit = [
        "submit",
        "--output=.brake",
        "--store",
        "store",
        "--resume",
        "--nodes",
        2,
        "--save-every",
        0.05,
        "--out",
        "out",
        script,
    ]
    interrupt(scene, submit, ["ps", "1"])
    scene.command("cancel", 1)
    deadline = time.monotonic() + PATIENCE
    while not json.loads(scene.command("ps", 1, "--json"))["tasks_stored"]:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    (scene.folder / ".brake").rmdir()
    for refusal in ["the run began with friction", "They differ in friction"]:
        install(site, 2, None)
        assert refusal in scene.command(*submit, code=1)
        install(site, 1, None)
        assert "fetching the work" in scene.command(*submit)
        assert ll.load("out")["y"].tolist() == [2000] * 2
    assert json.loads(Path("out/report.json").read_text())["tasks_executed"] == 0


def test_a_clusters_early_exports_hold_it_to_its_packages_before_any_save(scene, script, cluster):
    wait = f"while not os.path.exists({str(scene.folder / 'go')!r}): time.sleep(0.05)"
    failing = "\n    ".join(["flow.export_now(y, 'first')", "flow.read(y[0])", wait, "1 / (friction.FACTOR - 1)"])
    script.write_text(script.read_text().replace("flow.export(y)", failing).replace("2000", "1"))
    scene.command("submit", "--nodes", 1, "--save-every", 1000, script)
    deadline = time.monotonic() + PATIENCE
    while not json.loads(scene.command("ps", 1, "--json"))["early_parts"]:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    (scene.folder / "go").mkdir()
    assert "ZeroDivisionError" in scene.command("wait", 1, code=1)
    install(Path(os.environ["PYTHONPATH"]), 2, None)
    assert "the run began with friction" in scene.command("resume", 1, "--wait", code=1)


def test_machines_with_different_packages_do_not_share_a_run(scene, script, cluster):
    install(scene.folder / "newer", 2, "2.0")
    python = scene.folder / "python"
    choose = f"case $PWD in {scene.folder}/cluster/m1/*) export PYTHONPATH={scene.folder}/newer;; esac"
    python.write_text(f'#!/bin/sh\n{choose}\nexec {sys.executable} "$@"\n')
    python.chmod(0o755)
    assert "friction 2.0" in scene.command("submit", "--python", python, "--nodes", 2, "--wait", script, code=1)


PATHS = """
    import os, pathlib, sys

    given, here = sys.argv[1], pathlib.Path(__file__).resolve().parent
    names = {{"url": f"file://{{os.getcwd()}}/rate", "for C": os.fsencode(here / "rate")}}
    key = {key}

    @ll.kernel
    def add(x: ll.Update):
        for path in (given, here / "rate", names["url"][7:], names["for C"]):
            x += int(open(path).read())
        x += len(key[-3:])

    with ll.Flow() as flow:
        y = flow.array("y", 2, tile=1)
        add.map(y)
        flow.export(y)
"""


@pytest.fixture
def linked_cluster(scene):
    """Puts the agents' folders behind a link, so that a node's paths have two spellings."""
    (scene.folder / "disks").mkdir()
    (scene.folder / "cluster").symlink_to("disks")


def test_paths_of_a_runs_files_count_as_alike_and_no_others_do(scene, linked_cluster, cluster):
    (scene.folder / "rate").write_text("5")
    submit = ["submit", "--nodes", 2, "--out", "out", scene.folder / "model.py", scene.folder / "rate"]
    scene.script(PATHS.format(key="'/run/1'"))
    scene.command(*submit)
    assert ll.load("out")["y"].tolist() == [23] * 2
    for key in ("f'/run/{os.getpid()}'", "f'{here}/{os.getpid()}'"):
        scene.script(PATHS.format(key=key))
        assert "`key` differs between nodes" in scene.command(*submit, code=1)


@pytest.mark.parametrize("values", [("'/data/monday'", "'/data/sunday'"), (1_800_000_000, 1_800_003_600)])
def test_a_resume_does_not_mix_two_paths_or_times(scene, script, values):
    module = Path(os.environ["PYTHONPATH"]) / "site-packages/day"
    module.parent.mkdir()
    read = f"day = eval(open({str(module)!r}).read())\n\n@ll.kernel"
    script.write_text(script.read_text().replace("@ll.kernel", read).replace("x += rate", "x += len(str(day))"))
    module.write_text(str(values[0]))
    interrupt_locally(scene, script)
    module.write_text(str(values[1]))
    assert "day. Undo the change" in scene.command(*RUN, script, code=2)
    assert "`day`" in scene.command(*RUN, "--output", module, script, code=1)
    module.write_text(str(values[0]))
    assert "going on from the saves" in scene.command(*RUN, script)


@pytest.mark.parametrize("how", ["beside", "lib", "lib/settings.py", "PYTHONPATH"])
def test_a_module_runs_in_place_of_the_bytecode_of_one_with_its_size_and_time(scene, monkeypatch, how):
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    if how == "PYTHONPATH":
        monkeypatch.setenv(how, "lib")
    Path("lib").mkdir()
    module, options = Path("." if how == "beside" else "lib", "settings.py"), ["--input", how] * how.startswith("lib")
    flow = "with ll.Flow() as flow: flow.report('rate', settings.RATE)"
    script = scene.script(f"import sys\nsys.path.append('lib')\nimport settings\n{flow}")
    for rate in 1, 2:
        module.write_text(f"RATE = {rate}")
        os.utime(module, (1e9, 1e9))
        assert scene.run("--nodes", 1, *options, script).report["rate"] == rate


def test_installed_packages_on_the_path_keep_their_bytecode(scene, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", "target")
    for folder in "soil/__pycache__", "soil-1.dist-info":
        Path("target", folder).mkdir(parents=True)
    Path("target/soil/__init__.py").touch()
    (compiled := Path("target/soil/__pycache__/__init__.cpython-399.pyc")).touch()
    os.utime(compiled, (1e9, 1e9))
    scene.run("--sequential", scene.script("import soil\nwith ll.Flow(): pass"))
    assert compiled.exists()


def test_a_resume_does_not_mix_the_data_of_two_builds_of_a_package(scene, script):
    site = Path(os.environ["PYTHONPATH"])

    def build(table):
        install(site, 1, "1.0")
        (site / "table.csv").write_bytes(table)
        digest = urlsafe_b64encode(sha256(table).digest()).decode().rstrip("=")
        (site / "friction-0.dist-info/RECORD").write_text(f"friction.py,,\ntable.csv,sha256={digest},\n")
        (site / "friction-0.dist-info/direct_url.json").write_text('{"dir_info": {}}')

    build(b"1")
    interrupt_locally(scene, script)
    build(b"2")
    assert "has friction 1.0 with hash" in scene.command(*RUN, script, code=1)
