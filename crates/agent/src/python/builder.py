"""Builds a virtual environment on this Python, with pip. Its first arguments are Ledgerline's release and its command.

With no other, it prints what an environment would take from this Python. The third is the folder of an order, inside
the folder to build in. If the build fails, it leaves the reason there, in the file `error`. Or the third is an
environment's file `ready`, and it prints whether the files that this lists are as they were built.
"""

import fcntl
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
from importlib import metadata, util
from pathlib import Path

# `pip freeze` and `pip-compile` leave these out, even if a package asks for them.
UNLISTED = {"pip", "setuptools", "wheel", "distribute"}

# In seconds. Python's own limit is 24 days.
LONGEST_WAIT = 2_000_000

# The environment's Python imports this as it starts, so that nothing of the machine's comes before what is pinned.
# `commands` has no `python`, since the machine's own tools may look that up.
AT_START = '''\
import os, sys
from importlib.machinery import PathFinder

MACHINES = {*map(os.path.abspath, os.getenv("PYTHONPATH", "").split(":"))} - {os.path.dirname(__file__)}
sys.path.sort(key=MACHINES.__contains__)
os.environ["PATH"] = ":".join(dict.fromkeys([sys.prefix + "/commands", *os.get_exec_path()]))


class Pinned:
    """A package with no `__init__.py` would lose to one that has it, however late that is on the path."""

    @staticmethod
    def find_spec(name, path=None, target=None):
        if not os.path.isdir(os.path.join(os.path.dirname(__file__), *name.split("."))):
            return None
        folders = list(path or sys.path)
        is_machines = lambda folder: folder.removesuffix("".join("/" + it for it in name.split(".")[:-1])) in MACHINES
        pinned = PathFinder.find_spec(name, [it for it in folders if not is_machines(str(it))])
        usual = PathFinder.find_spec(name, folders)
        return pinned if pinned and not pinned.origin and usual.origin else None


sys.meta_path.insert(sys.meta_path.index(PathFinder), Pinned)
'''

# Compiled code may hold the path at which it was built. That has this length on all machines, so that nothing shifts.
SCRATCH_BYTES = 200


class Failure(Exception):
    """Why the environment can't be built."""


def to_lend(release: str) -> dict[str, metadata.Distribution]:
    """This Python's ledgerline package, if it is of that release, and the packages that it requires."""
    ours = next(iter(metadata.distributions(name="ledgerline")), None)
    if ours is None or ours.version != release:
        return {}
    names = ["ledgerline", *(re.split(r"[^\w.-]", need)[0] for need in ours.requires or [])]
    return {name: found for name in names for found in list(metadata.distributions(name=name))[:1]}


def gist(output: str) -> str:
    """The lines of pip's output that say what failed, and with which package."""
    lines = [line for line in output.splitlines() if line.strip()]
    first = next((i for i, line in enumerate(lines) if line.lstrip().lower().startswith("error")), 0)
    said = lines[first:] if len(lines) - first <= 30 else [lines[first], "...", *lines[-28:]]
    # These errors name no package. They concern the last one that pip has mentioned.
    if re.search("subprocess-exited-with-error|Traceback|OSError", output):
        begun = [
            it for it in lines[:first] if re.match(r"\s*(Collecting|Processing|Building wheel for|Installing c)", it)
        ]
        said = begun[-1:] + said
    return "\n".join([line for line in lines[:first] if "Retrying" in line][-1:] + said)


def digest(file: Path) -> str:
    with file.open("rb") as contents:
        return hashlib.file_digest(contents, "sha256").hexdigest()


def is_sound(ready: Path) -> bool:
    try:
        return all(digest(ready.parent / name) == built for name, built in json.loads(ready.read_bytes()).items())
    except (OSError, ValueError):
        return False


class Build:
    """One build, whose processes all hold `lock`, so that no other starts while any of them can still write."""

    def __init__(self, order: Path, lock: int, command: str) -> None:
        self.order, self.lock, self.command = order, lock, command
        self.venv = order.parent / "venv"
        self.scratch = Path(os.fsdecode(bytes(order.parent.resolve() / "scratch").ljust(SCRATCH_BYTES, b"_")))
        self.python = self.venv / "bin/python"
        self.site = Path(sysconfig.get_path("purelib", "venv", {"base": str(self.venv)}))
        self.lines: dict[str, list[str]] = json.loads((order / "lines.json").read_bytes())
        self.env = {**os.environ, "TMPDIR": str(self.scratch), "LEDGERLINE_ARCHIVES": order.as_uri()}
        # Builds must not differ by their time, or by the order of a set. Zip files know no year before 1980.
        self.env |= {"SOURCE_DATE_EPOCH": "946684800", "PYTHONHASHSEED": "0"}
        for name in "PYTHONPATH", "PIP_USER", "PIP_TARGET", "PIP_PREFIX", "PIP_QUIET":
            self.env.pop(name, None)
        self.has_pip = util.find_spec("pip") is not None
        self.pip: list[str | Path] = [self.python, "-m", "pip"]
        if self.has_pip:
            self.pip = [sys.executable, "-m", "pip", "--python", self.python]
        self.pip += ["--no-input", "--no-cache-dir", "--disable-pip-version-check"]
        if "--no-index" in self.lines["options"]:
            # The machine's own settings could offer other files with the same names.
            self.env = {name: value for name, value in self.env.items() if not name.startswith("PIP_")}
            self.env["PIP_CONFIG_FILE"] = os.devnull

    def run(self, *words: str | Path, must_work: bool = True) -> str:
        limit = os.environ.get("LEDGERLINE_BUILD_SECONDS") or "3600"
        if not limit.isdecimal():
            raise Failure(f"LEDGERLINE_BUILD_SECONDS is {limit!r}: give a whole number")
        try:
            done = subprocess.run(
                words,
                cwd=self.order,
                env=self.env,
                pass_fds=[self.lock],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                timeout=min(int(limit), LONGEST_WAIT),
            )
        except subprocess.TimeoutExpired as late:
            last = b"\n".join((late.output or b"").splitlines()[-3:]).decode(errors="replace")
            raise Failure(
                f"it has not ended after {limit} s. Give wheels, or set LEDGERLINE_BUILD_SECONDS higher on that "
                f"machine. Its last words were:\n{last}"
            ) from None
        # `pip --python` exits with its child's negative code.
        if -done.returncode % 256 in (signal.SIGKILL, signal.SIGTERM):
            signal.raise_signal(signal.SIGKILL)
        output = done.stdout.decode(errors="replace")
        if done.returncode and must_work:
            raise Failure(gist(output))
        return output

    def version_of(self, name: str) -> str | None:
        return next((found.version for found in metadata.distributions(name=name, path=[str(self.site)])), None)

    def install(self, lines: list[str]) -> None:
        if lines:
            (self.order / "packages.txt").write_text("\n".join(self.lines["options"] + lines), "utf-8-sig")
            self.run(*self.pip, "install", "--no-deps", "--progress-bar=off", "--report=report", "-r", "packages.txt")
            sources = {}
            for package in json.loads((self.order / "report").read_bytes())["install"]:
                source = package["download_info"]
                known_by = source.get("archive_info", {}).get("hash") or source.get("vcs_info", {}).get("commit_id")
                name, is_built = package["metadata"]["name"], not source["url"].endswith(".whl")
                sources[name] = str(known_by).split("=")[-1][:12] + (self.as_compiled(name) if is_built else "")
            (self.venv / "ledgerline-sources.json").write_text(json.dumps(sources))

    def as_compiled(self, name: str) -> str:
        """Words that tell this build of a package from one with other machine code, if it has any."""
        listed = (file for it in metadata.distributions(name=name, path=[str(self.site)]) for file in it.files or [])
        parts = [part for file in sorted(listed) for part in self.loaded_parts(Path(str(file.locate())))]
        # The folders that pip and the build make there have random names.
        temporary = re.compile(re.escape(bytes(self.scratch)) + rb"[\w./-]*")
        hashes = b"".join(hashlib.sha256(temporary.sub(b"", part)).digest() for part in parts)
        return f" compiled to {hashlib.sha256(hashes).hexdigest()[:12]}" if parts else ""

    def loaded_parts(self, file: Path) -> list[bytes]:
        """Those of a compiled file that are the same in equal builds."""
        data = file.read_bytes() if file.is_file() else b""
        listed = self.run(self.command, "loaded-sections", file) if data.startswith(b"\x7fELF") else ""
        return [data[int(at) : int(at) + int(size)] for at, size in re.findall(r"(?m)^(\d+) (\d+)$", listed)]

    def put_first(self, not_pinned: set[Path]) -> None:
        (self.site / "_ledgerline_first.py").write_text(AT_START)
        (self.site / "ledgerline-first.pth").write_text("import _ledgerline_first\n")
        (self.venv / "commands").mkdir()
        for command in set(self.python.parent.iterdir()) - not_pinned:
            (self.venv / "commands" / command.name).symlink_to(Path("../bin", command.name))

    def lend(self, package: metadata.Distribution) -> None:
        for top in {file.parts[0] for file in package.files or []} - {"..", "/", "__pycache__"}:
            if not (self.site / top).exists():
                (self.site / top).symlink_to(Path(str(package.locate_file(top))).absolute())

    def check(self, release: str) -> None:
        if self.version_of("ledgerline") != release:
            raise Failure(
                f"{sys.executable} has no ledgerline {release}. Install it there, or add its wheel to the requirements"
            )
        said = self.run(*self.pip, "check", must_work=False)
        needs = re.findall(r"^(\S+) \S+ requires (\S+), which is not installed", said, re.MULTILINE)
        if missing := [f"{package} needs {need}" for package, need in needs if need not in UNLISTED]:
            raise Failure(
                f"{', '.join(missing)}. Only what is listed is installed, so list every package: write the file with "
                "`pip list --format=freeze` or `pip-compile`, or fill the folder with `pip wheel`"
            )

    def fill(self, release: str) -> None:
        self.scratch.mkdir(exist_ok=True)
        self.run(sys.executable, "-m", "venv", "--clear", *["--without-pip"] * self.has_pip, self.venv)
        lent, not_pinned = to_lend(release), set(self.python.parent.iterdir())
        self.install(self.lines["packages"] + ([] if lent else self.lines["ledgerline"]))
        for name, package in lent.items():
            if not self.version_of(name):
                self.lend(package)
        self.check(release)
        self.put_first(not_pinned)
        self.run("sync", "-f", self.venv)
        shutil.rmtree(self.scratch, ignore_errors=True)


def main(release: str, command: str, order: str | None = None) -> None:
    if order is None:
        lent = [(name, package.version, package.locate_file("")) for name, package in to_lend(release).items()]
        print(release, sys.executable, sys.version, lent)
        return
    ready = Path(order).with_name("ready")
    if Path(order) == ready:
        print(is_sound(ready))
        return
    try:
        with ready.with_name("lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not ready.exists():
                Build(Path(order), lock.fileno(), command).fill(release)
                files = (it for it in ready.with_name("venv").rglob("*") if it.is_file() and not it.is_symlink())
                listed = Path(order, "ready")
                listed.write_text(json.dumps({str(file.relative_to(ready.parent)): digest(file) for file in files}))
                listed.rename(ready)
    except (Failure, OSError) as error:
        Path(order, "error").write_text(str(error), "utf-8")
        sys.exit(1)


main(*sys.argv[1:])
