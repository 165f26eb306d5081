"""Runs of full length on one machine, with and without a lost node."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from harness import MIB, RELEASE, Bench, Result, Words, figure, header, peak_resident_bytes, row
from runtime_tables import generate

Status = dict[str, Any]


@dataclass
class Loss:
    """Watches a run, destroys one node and its disk once `at_task` tasks are done, and times its return."""

    at_task: int
    victim: int
    lost_at_task: int = 0
    seconds_away: float | None = None
    # The tasks done, and the highest resident peak of any node by then.
    memory: list[tuple[int, int]] = field(default_factory=list)
    _lost_at: float = 0
    _incarnation: int | None = None

    def run(self, bench: Bench, options: str, what: Words) -> Result:
        state = bench.scratch / "state"
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(bench.run, f"{options} --state {state}", what)
            while not running.done():
                time.sleep(0.1)
                words: Words = [bench.command, "status", "--state", state, "--json"]
                asked = subprocess.run(list(map(str, words)), capture_output=True, check=False)
                if asked.returncode == 0:
                    self._look(json.loads(asked.stdout), bench.scratch)
        shutil.rmtree(state)
        result = running.result()
        if not result.report["recoveries"]:
            raise RuntimeError("the run ended before a node could be lost")
        return result

    def _look(self, status: Status, scratch: Path) -> None:
        if self._incarnation is not None:
            node = status["nodes"][self.victim]
            if node["incarnation"] > self._incarnation and node["counters"]["tasks_executed"]:
                self.seconds_away = self.seconds_away or time.monotonic() - self._lost_at
        elif status["state"] == "running":
            peak = max(peak_resident_bytes(str(node["pid"])) for node in status["nodes"][:32])
            self.memory.append((status["tasks_done"], peak))
            if status["tasks_done"] >= self.at_task:
                self.lost_at_task = status["tasks_done"]
                self._destroy(status["nodes"][self.victim], scratch)

    def _destroy(self, node: Status, scratch: Path) -> None:
        self._incarnation, self._lost_at = node["incarnation"], time.monotonic()
        # The disk must be gone before the death is noticed, or the node would restart on it.
        os.kill(node["pid"], signal.SIGSTOP)
        gone = Path(node["dir"]).rename(scratch / "gone")
        os.kill(node["pid"], signal.SIGKILL)
        shutil.rmtree(gone, ignore_errors=True)

    def away(self) -> str:
        return "not seen" if self.seconds_away is None else figure(self.seconds_away)


def redone(result: Result) -> str:
    """Tasks that a node ran after its last report are not counted, so the sum can fall short of the list."""
    extra = max(result.report["tasks_executed"] - result.report["tasks"], 0)
    return f"{extra:,} ({extra / result.report['tasks']:.3%})"


def fennmoor(bench: Bench) -> None:
    what: Words = ["tasks", generate(bench, "fennmoor size=16384")]
    reference = bench.run("--sequential", what)
    columns = ("nodes", "node lost at task", "run_seconds", "total_seconds", "saves", "tasks redone", "seconds away")
    header("`fennmoor size=16384` on 20 stand-in machines, saving every 2 s, one run each", *columns)
    for nodes in (600, 1000):
        options, loss = f"--nodes {nodes} --machines 20 --save-every 2", Loss(2_400_000, victim=bench.seed() % nodes)
        for lose in (False, True):
            result = (loss.run(bench, options, what) if lose else bench.run(options, what)).checked(reference)
            times = [figure(result.report[key]) for key in ("run_seconds", "total_seconds")]
            where, away = (f"{loss.lost_at_task:,}", loss.away()) if lose else ("none", "")
            row(nodes, where, *times, result.report["saves"], redone(result), away)


def billion(bench: Bench) -> None:
    what: Words = [RELEASE / "examples" / "long_list"]
    loss = Loss(950_000_000, victim=bench.seed() % 24)
    # The reference takes minutes on its one core, so it runs meanwhile.
    with ThreadPoolExecutor(1) as pool:
        reference = pool.submit(replace(bench, scratch=bench.scratch / "reference").run, "--sequential", what)
        result = loss.run(bench, "--nodes 24 --workers 1", what).checked(reference.result())
    header("A billion tasks on 24 nodes, saving on, one run", "measure", "figure")
    row("run_seconds", figure(result.seconds))
    for tasks in (100_000_000, 500_000_000, 900_000_000):
        peak = next(peak for done, peak in loss.memory if done >= tasks)
        row(f"the most MiB resident in a node, by task {tasks:,}", figure(peak / MIB))
    row("a node and its disk lost at task", f"{loss.lost_at_task:,}")
    row("seconds until it ran tasks again", loss.away())
    row("tasks redone", redone(result))


TABLES: dict[str, Callable[[Bench], None]] = {"fennmoor": fennmoor, "billion": billion}
