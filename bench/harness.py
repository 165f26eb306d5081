"""Runs Ledgerline and its peers, checks their answers, and prints tables."""

import contextlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
RELEASE = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).absolute() / "release"
MIB = 1 << 20

Words = Sequence[str | int | Path]
Status = dict[str, Any]
Tiles = list[tuple[str, int, str, str]]


@dataclass(frozen=True)
class Result:
    """One run that completed."""

    report: dict[str, Any]
    tiles: Tiles
    resident_bytes: int

    @property
    def seconds(self) -> float:
        return float(self.report["run_seconds"])

    def checked(self, reference: "Result") -> "Result":
        if self.tiles != reference.tiles:
            raise RuntimeError(f"a run's tiles differ from the reference's. Its report: {self.report}")
        return self


@dataclass(frozen=True)
class Bench:
    """What all measurements share."""

    command: Path
    scratch: Path
    cores: tuple[int, ...]
    repeats: int
    seeds: random.Random
    only: str = ""
    peers: Path | None = None
    rivals: Sequence[str] = ()
    terrain: Path | None = None
    env: Mapping[str, str] = field(default_factory=dict)

    @property
    def out(self) -> Path:
        return self.scratch / "out"

    def seed(self) -> int:
        return self.seeds.getrandbits(31)

    def call(self, words: Words, started: Callable[[int], None] = lambda _: None) -> str:
        """Runs a command on the chosen cores, and returns its output. `started` is given its process id."""
        line = ["taskset", "--cpu-list", ",".join(map(str, self.cores)), *map(str, words)]
        with tempfile.TemporaryFile("w+") as errors:
            env = {**os.environ, **self.env}
            with subprocess.Popen(line, env=env, stdout=subprocess.PIPE, stderr=errors, text=True) as process:
                started(process.pid)
                output, _ = process.communicate()
            if process.returncode:
                errors.seek(0)
                raise RuntimeError(f"{' '.join(line)} ended with {process.returncode}:\n{errors.read()[-2000:]}")
        return output

    def run(self, options: str, what: Words, watch_memory: bool = False) -> Result:
        """Runs `ledgerline run`."""
        words: Words = [self.command, "run", "--out", self.out, *options.split(), *what]
        with contextlib.closing(MemoryWatch()) as watch:
            self.call(words, watch.start if watch_memory else lambda _: None)
        return Result(*self.results(), resident_bytes=sum(watch.peaks.values()))

    def run_peer(self, options: str, tasks: Path, nodes: int) -> Result:
        assert self.peers
        peer, *flags = options.split()
        self.call([sys.executable, self.peers / "run.py", peer, tasks, "--nodes", nodes, "--out", self.out, *flags])
        report, tiles = self.results()
        return Result(report, tiles, report["peak_rss_bytes"])

    def status_after(self, options: str, what: Words) -> tuple[Result, dict[str, Any]]:
        """Runs `ledgerline run`, and also returns its last status, which has each node's counters."""
        state = self.scratch / "state"
        result = self.run(f"{options} --state {state}", what)
        status = json.loads(self.call([self.command, "status", "--state", state, "--json"]))
        shutil.rmtree(state)
        return result, status

    def watch(self, options: str, what: Words, look: Callable[[Status], None]) -> Result:
        """Runs `ledgerline run`, and shows `look` its status ten times a second."""
        state = self.scratch / "state"
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(self.run, f"{options} --state {state}", what)
            while not running.done():
                time.sleep(0.1)
                words: Words = [self.command, "status", "--state", state, "--json"]
                asked = subprocess.run(list(map(str, words)), capture_output=True, check=False)
                if asked.returncode == 0:
                    look(json.loads(asked.stdout))
        shutil.rmtree(state)
        return running.result()

    def destroy(self, node: Status) -> None:
        """Kills a node, and deletes its disk."""
        # The disk must be gone before the death is noticed, or the node would restart on it.
        os.kill(node["pid"], signal.SIGSTOP)
        gone = Path(node["dir"]).rename(self.scratch / "gone")
        os.kill(node["pid"], signal.SIGKILL)
        shutil.rmtree(gone, ignore_errors=True)

    def alternate(self, contenders: Mapping[str, Callable[[], Result]]) -> dict[str, list[Result]]:
        """Runs the contenders in turn, again and again, so that a change in the machine's load hits them all."""
        rounds = [{name: run() for name, run in contenders.items()} for _ in range(self.repeats)]
        return {name: [results[name] for results in rounds] for name in contenders}

    def results(self) -> tuple[dict[str, Any], Tiles]:
        with (self.out / "tiles.jsonl").open(encoding="utf-8") as file:
            tiles = [(line["tile"], line["version"], line["stamp"], line["xxh3"]) for line in map(json.loads, file)]
        return json.loads((self.out / "report.json").read_text(encoding="utf-8")), tiles


class MemoryWatch:
    """Reads the resident high-water mark of each child of a launcher, 50 times a second."""

    def __init__(self) -> None:
        self.peaks: dict[str, int] = {}
        self._closed = threading.Event()
        self._threads: list[threading.Thread] = []

    def start(self, launcher: int) -> None:
        self._threads.append(threading.Thread(target=self._watch, args=[launcher]))
        self._threads[-1].start()

    def close(self) -> None:
        self._closed.set()
        for thread in self._threads:
            thread.join()

    def _watch(self, launcher: int) -> None:
        while not self._closed.wait(0.02):
            # A process may end between any two of these reads.
            with contextlib.suppress(OSError):
                for pid in nodes_of(launcher):
                    self.peaks[pid] = peak_resident_bytes(pid) or self.peaks.get(pid, 0)


def nodes_of(launcher: int) -> Iterator[str]:
    for supervisor in children(launcher):
        yield from children(int(supervisor))


def children(parent: int) -> Iterator[str]:
    for listing in Path(f"/proc/{parent}/task").glob("*/children"):
        yield from listing.read_text().split()


def peak_resident_bytes(pid: str) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM:"))


def figure(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def spread(values: Sequence[float]) -> str:
    """The median, and the range."""
    middle = figure(statistics.median(values))
    return f"{middle} ({figure(min(values))}-{figure(max(values))})" if len(values) > 1 else middle


def header(title: str, *columns: str) -> None:
    print(f"\n{title}\n")
    row(*columns)
    row(*["---"] * len(columns))


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)
