"""`--requirements`, with packages that the tests make. Nothing here uses the network."""

import contextlib
import http.server
import io
import json
import os
import shutil
import signal
import subprocess
import tarfile
import threading
import time
import venv
import zipfile
from hashlib import sha256
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import COMMAND, PATIENCE, assert_same_bits, started

SCRIPT = """
    import os
    import time

    import friction

    @ll.kernel
    def add(x: ll.Update):
        time.sleep(0.2 * os.path.exists({brake!r}))
        x += friction.FACTOR

    with ll.Flow() as flow:
        y = flow.array("y", 3, tile=1)
        for _ in range(2000):
            add.map(y)
        flow.export(y)
"""

BACKEND = """
import os, shutil, time

def build_wheel(folder, *_):
    open(os.path.join({gate!r}, str(os.getpid())), "w").close()
    while not os.path.exists(os.path.join({gate!r}, "open")):
        time.sleep(0.05)
    return os.path.basename(shutil.copy({wheel!r}, folder))
"""


def wheel(name, code, needs=(), folder="wheels", version="1.0", more=None):
    path = Path(folder, f"{name}-{version}-py3-none-any.whl").absolute()
    path.parent.mkdir(parents=True, exist_ok=True)
    about, requires = f"{name}-{version}.dist-info", "".join(f"Requires-Dist: {need}\n" for need in needs)
    files = {
        f"{name}.py": code,
        **(more or {}),
        f"{about}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n{requires}",
        f"{about}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    with zipfile.ZipFile(path, "w") as archive:
        for file, text in {**files, f"{about}/RECORD": "".join(f"{file},,\n" for file in files)}.items():
            archive.writestr(zipfile.ZipInfo(file), text)
    return path


def wheels(factor=2, folder="wheels"):
    friction = wheel("friction", "from drag import FACTOR", ["drag", "numpy", "ledgerline"], folder)
    return friction, wheel("drag", f"FACTOR = {factor}", folder=folder)


def source_of_friction(backend):
    """Writes requirements whose one package pip must build, by calling `backend`."""
    project = '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
    with tarfile.open("friction-1.0.tar.gz", "w:gz") as archive:
        for name, text in {"pyproject.toml": project, "backend.py": backend}.items():
            entry = tarfile.TarInfo(f"friction-1.0/{name}")
            entry.size = len(text)
            archive.addfile(entry, io.BytesIO(text.encode()))
    Path("requirements.txt").write_text("--no-index\n--find-links .\nfriction==1.0\n")


@pytest.fixture
def gate(scene):
    """A folder in which each build of requirements.txt leaves its process id, and then waits for the file `open`."""
    (gate := scene.folder / "gate").mkdir()
    source_of_friction(BACKEND.format(gate=str(gate), wheel=str(wheel("friction", "FACTOR = 2"))))
    return gate


@pytest.fixture
def script(scene, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(scene.folder / "cache"))
    monkeypatch.setenv("PIP_NO_INDEX", "1")
    return scene.script(SCRIPT.format(brake=str(scene.folder / ".brake")))


@pytest.fixture
def cluster(script, monkeypatch):
    """Starts a cluster with some options, and gives its machines."""
    with contextlib.ExitStack() as stack:

        def up(*options):
            export = stack.enter_context(started("cluster", "up", "--dir", "cluster", "--memory", "1GiB", *options))
            monkeypatch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
            monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "cluster/admin.pem")
            return json.loads(Path("cluster/machines.json").read_text())["machines"]

        yield up


def until(condition):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def environments():
    return sorted(Path("cluster").glob("*/environments/*"))


def lose_an_environment():
    """It goes in one step, since its agent would join in deleting a folder that is half gone."""
    environments()[0].rename("lost-environment")


def factor(out="out"):
    (total,) = set(ll.load(out)["y"].tolist())
    return total / 2000


def has_saved(scene):
    said = scene.command("ps", 1, "--json").replace(" ", "")
    return '"tasks_saved"' in said and '"tasks_saved":0' not in said


def test_each_machine_builds_a_folder_of_wheels_once_for_each_hash(scene, script, cluster):
    cluster("--machines", 2, "--cores", 2)
    submit = ["submit", "--nodes", 4, "--out", "out", "--requirements"]
    for run, (folder, value, builds) in enumerate([("wheels", 2, 1), ("elsewhere", 2, 0), ("wheels", 3, 1)], 1):
        wheels(value, folder)
        scene.command(*submit, folder, script)
        log = scene.command("logs", run)
        assert (factor(), log.count("m0 is building"), log.count("m1 has built")) == (value, builds, builds)
    assert len(environments()) == 4

    assert_same_bits(ll.load("out"), scene.run("--sequential", "--requirements", "wheels", script, out="alone"))
    assert "is building" not in scene.command("verify", "--recompute", "--requirements", "wheels", "out", script)
    assert "the run had --requirements" in scene.command("verify", "--recompute", "out", script, code=1)


def test_a_lock_file_is_held_to_its_hashes_and_gets_the_machines_ledgerline(scene, script):
    def lock():
        pins = [
            f"{it.name.split('-')[0]}==1.0 \\\n    --hash=sha256:{sha256(it.read_bytes()).hexdigest()}" for it in made
        ]
        lines = ["# autogenerated", "--find-links wheels", *pins, "    # via friction", f"ledgerline=={ll.__version__}"]
        Path("env/lock.txt").write_text("\n".join(lines))

    made, words = wheels(2, "env/wheels"), ["--nodes", 2, "--requirements", "env/lock.txt", script]
    wheel("ledgerline", "raise ImportError", folder="env/wheels", version=ll.__version__)
    lock()
    scene.run(*words)
    assert factor() == 2
    wheels(3, "env/wheels")
    error = scene.command("run", "--out", "out", *words, code=1)
    assert "DO NOT MATCH THE HASHES" in error and "drag==1.0" in error


def test_a_python_without_ledgerline_takes_it_from_the_requirements(scene, monkeypatch):
    venv.create("bare", symlinks=True)
    monkeypatch.setenv("LEDGERLINE_PYTHON", str(scene.folder / "bare/bin/python"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(scene.folder / "cache"))
    Path("model.py").write_text("import ledgerline")
    run = ["run", "--sequential", "--out", "out", "--requirements", "wheels", "model.py"]
    wheel("drag", "")
    assert f"has no ledgerline {ll.__version__}" in scene.command(*run, code=1)
    wheel("ledgerline", "raise SystemExit('from the wheel')", version=ll.__version__)
    assert "from the wheel" in scene.command(*run, code=1)


def test_a_failed_build_names_the_machine_and_the_package(scene, script, cluster):
    def error(requirements, code=1):
        said = scene.command("submit", "--wait", "--requirements", requirements, script, code=code)
        assert code == 2 or "m0 can't build" in said or "m1 can't build" in said
        return said

    cluster("--machines", 2, "--cores", 1)
    _, drag = wheels()
    drag = drag.rename(drag.with_name("drag-1.0-cp27-cp27m-win32.whl"))
    assert "No matching distribution found for drag==1.0" in error("wheels")
    drag.unlink()
    assert "friction needs drag. Only what is listed" in error("wheels")
    source_of_friction("def build_wheel(*_): raise SystemExit('no Fortran compiler')")
    said = error("requirements.txt")
    assert "friction-1.0" in said and "no Fortran compiler" in said
    Path("loose.txt").write_text("drag==1.0\nfriction>=1\n")
    assert "line 2: `friction>=1` has no exact version" in error("loose.txt", code=2)
    until(lambda: not environments())


def test_a_slow_build_is_no_stall_and_a_killed_one_is_not_used(scene, script, cluster, gate):
    cluster("--machines", 2, "--cores", 1)
    scene.command("submit", "--stall-timeout", 1, "--requirements", "requirements.txt", script)
    until(lambda: len([*gate.iterdir()]) == 2)
    time.sleep(2)
    log = scene.command("logs", 1)
    assert "m0 is building the Python environment of" in log and "stalled" not in log
    for environment in environments():
        (next(environment.glob("venv/lib/*/site-packages")) / "sitecustomize.py").write_text("import os; os._exit(9)")
    scene.command("cancel", 1)
    until(lambda: not any(Path("/proc", pid.name).exists() for pid in gate.iterdir()))
    (gate / "open").touch()
    scene.command("resume", 1, "--out", "out")
    assert factor() == 2


def test_two_runs_at_once_share_one_build(scene, script, cluster, gate):
    cluster("--machines", 2, "--cores", 2)
    for run in 1, 2:
        scene.command("submit", "--nodes", 2, "--requirements", "requirements.txt", script)
        until(lambda run=run: scene.command("logs", run).count("is building") == 2)
    (gate / "open").touch()
    scene.command("wait", 1, 2, "--out", "out")
    assert (factor("out/1"), factor("out/2"), len([*gate.glob("[0-9]*")])) == (2, 2, 2)


def test_a_build_dies_with_its_command_and_is_begun_afresh(scene, script, gate):
    words = ["--sequential", "--requirements", "requirements.txt", script]
    with subprocess.Popen([COMMAND, "run", "--out", "killed", *words]) as run:
        until(lambda: any(gate.iterdir()))
        run.kill()
    until(lambda: not any(Path("/proc", pid.name).exists() for pid in gate.iterdir()))
    (site,) = Path("cache").glob("*/*/*/venv/lib/*/site-packages")
    (site / "sitecustomize.py").write_text("import os; os._exit(9)")
    (gate / "open").touch()
    scene.run(*words)
    assert factor() == 2


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_machine_that_takes_over_a_node_builds_and_unused_environments_expire(scene, script, cluster, gate, is_lost):
    machines = cluster("--machines", 3, "--cores", 1, "--keep-files", 0)
    Path(".brake").touch()
    (gate / "open").touch()
    options = ["--nodes", 2, "--save-every", 0.05, "--stall-timeout", 2, "--requirements", "requirements.txt"]
    scene.command("submit", *options, script)
    until(lambda: has_saved(scene))
    used = [machine for machine in machines if list(Path(machine["dir"]).glob("environments/*/ready"))]
    assert len(used) == 2
    shutil.rmtree(gate)
    gate.mkdir()
    if is_lost:
        os.kill(used[0]["pid"], signal.SIGKILL)
        shutil.rmtree(Path(used[0]["dir"], "environments"), ignore_errors=True)
    else:
        mover = subprocess.Popen([COMMAND, "move", "1", "1"])
    until(lambda: any(gate.iterdir()))
    time.sleep(4)
    (gate / "open").touch()
    Path(".brake").unlink()
    scene.command("wait", 1, "--out", "out")
    assert factor() == 2 and "stalled" not in scene.command("logs", 1)
    assert is_lost or mover.wait(PATIENCE) == 0
    until(lambda: not environments())


def test_a_store_is_not_resumed_under_other_requirements(scene, script, cluster):
    cluster("--machines", 2, "--cores", 1)
    submit = [
        "submit",
        "--output=.brake",
        "--store",
        scene.folder / "store",
        "--resume",
        "--out",
        "out",
        "--requirements",
        "wheels",
    ]
    wheels()
    for run in 1, 2:
        scene.command(*submit, script)
        assert factor() == 2
        scene.command("rm", run)
    wheel("unused", "")
    assert "--fresh" in scene.command(*submit, script, code=2)


def run_here(scene, script, requirements="wheels"):
    return scene.command("run", "--nodes", 1, "--fresh", "--out", "out", "--requirements", requirements, script)


def test_pinned_packages_and_their_commands_come_before_the_machines(scene, script, monkeypatch, tmp_path_factory):
    entry = {"friction-1.0.dist-info/entry_points.txt": "[console_scripts]\ntool = friction:main\n"}
    wheel("friction", "FACTOR = 2\ndef main(): print(FACTOR)", more=entry)
    machine = tmp_path_factory.mktemp("machine")
    for name, text in {"friction.py": "FACTOR = 1", "local.py": "", "tool": "echo 1", "python3": "echo own"}.items():
        (machine / name).write_text(text)
        (machine / name).chmod(0o755)
    monkeypatch.setenv("PYTHONPATH", str(machine))
    monkeypatch.setenv("PATH", str(machine), prepend=":")
    found = "[friction.FACTOR, *os.popen('tool; python3').read().split()]"
    run_here(scene, scene.script(f"import os, friction, local\nwith ll.Flow() as flow: flow.report('found', {found})"))
    assert ll.load("out").report["found"] == [2, "2", "own"]


def test_a_pinned_namespace_package_comes_before_the_machines(scene, monkeypatch, tmp_path_factory):
    wheel("friction", "", more={"hydro/rain.py": "FACTOR = 2"})
    machine = tmp_path_factory.mktemp("machine")
    (machine / "hydro").mkdir()
    for name in "__init__.py", "rain.py":
        (machine / "hydro" / name).write_text("FACTOR = 1")
    monkeypatch.setenv("PYTHONPATH", str(machine))
    run_here(scene, scene.script("import hydro.rain\nwith ll.Flow() as flow: flow.report('found', hydro.rain.FACTOR)"))
    assert ll.load("out").report["found"] == 2


def test_a_damaged_environment_is_built_again(scene, script):
    wheels()
    run_here(scene, script)
    next(Path("cache").rglob("drag.py")).write_text("FACTOR = 30")
    assert "is building" in run_here(scene, script) and factor() == 2
    assert len(list(Path("cache").glob("*/environments/*"))) == 1


def test_a_wheel_that_changes_during_a_build_does_not_get_into_the_cache(scene, script, gate):
    first = (drag := wheel("drag", "FACTOR = 2", folder=".")).read_bytes()
    Path("requirements.txt").write_text(Path("requirements.txt").read_text() + "drag==1.0\n")
    with subprocess.Popen([COMMAND, "run", "--sequential", "--out=out", "--requirements=requirements.txt", script]):
        until(lambda: any(gate.iterdir()))
        wheel("drag", "FACTOR = 3", folder="new").replace(drag)
        (gate / "open").touch()
    drag.write_bytes(first)
    assert {file.read_text() for file in Path("cache").rglob("drag.py")} == {"FACTOR = 2"}


# Its module holds the time and the folder of its build, and debugging data. The file `flags` stands for the machine.
COMPILES = """
import os, shutil, subprocess, zipfile

def build_wheel(folder, *_):
    with open("fast.c", "w") as source:
        source.write("const char *built = __FILE__ \\" \\" __TIME__; int factor(void) {{ return FACTOR; }}")
    with zipfile.ZipFile(made := shutil.copy({wheel!r}, folder), "a") as archive:
        if flags := open({flags!r}).read().split():
            subprocess.run(["cc", "-g", "-shared", "-fPIC", *flags, "-ofast.so", os.path.abspath("fast.c")], check=True)
            archive.write("fast.so")
    return os.path.basename(made)
"""


@pytest.mark.parametrize("named", ["./friction-1.0.tar.gz", "--find-links .\nfriction==1.0"])
@pytest.mark.parametrize("other", ["-DFACTOR=3", ""])
def test_only_like_builds_of_one_source_share_a_run(scene, script, cluster, named, other):
    source_of_friction(COMPILES.format(wheel=str(wheel("friction", "FACTOR = 2")), flags=str(scene.folder / "flags")))
    Path("flags").write_text("-DFACTOR=2")
    Path("requirements.txt").write_text(f"--no-index\n{named}\n")
    cluster("--machines", 2, "--cores", 1, "--silence", PATIENCE)
    submit = "submit", "--nodes", 2, "--out", "out", "--requirements", "requirements.txt", script
    scene.command(*submit)
    assert factor() == 2
    lose_an_environment()
    Path("flags").write_text(other)
    said = scene.command(*submit, code=1)
    assert "friction from the file" in said and "pip wheel" in said


def test_two_uploads_of_one_version_are_not_mixed(scene, script, cluster, monkeypatch):
    scene.script("with ll.Flow(): pass  # A kernel might start the package's command.")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    cluster("--machines", 2, "--cores", 1)
    submit = "submit", "--nodes", 2, "--out", "out", "--requirements", "requirements.txt", script
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), http.server.SimpleHTTPRequestHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        links = f"http://127.0.0.1:{server.server_port}/wheels/"
        Path("requirements.txt").write_text(f"--no-index\n--find-links {links}\nfriction==1.0\n")
        wheel("friction", "FACTOR = 2")
        scene.command(*submit)
        lose_an_environment()
        wheel("friction", "FACTOR = 2", more={"friction.csv": "3"})
        assert "friction from the file" in scene.command(*submit, code=1)
        server.shutdown()


@pytest.mark.parametrize(("variable", "line"), [("SHELF", "--find-links /${SHELF}"), ("PIP_FIND_LINKS", "")])
def test_an_environment_from_another_source_is_not_reused(scene, script, monkeypatch, variable, line):
    Path("requirements.txt").write_text(f"{line}\nfriction==1.0\n")
    for given in 2, 3:
        monkeypatch.setenv(variable, str(wheel("friction", f"FACTOR = {given}", folder=f"shelf{given}").parent))
        run_here(scene, script, "requirements.txt")
        assert factor() == given
