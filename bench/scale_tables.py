"""Runs of full length on one machine, with and without a lost node."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

from harness import MIB, RELEASE, Bench, Result, Status, Words, figure, header, peak_resident_bytes, row
from runtime_tables import generate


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
        result = bench.watch(options, what, lambda status: self._look(status, bench))
        if not result.report["recoveries"]:
            raise RuntimeError("the run ended before a node could be lost")
        return result

    def _look(self, status: Status, bench: Bench) -> None:
        if self._incarnation is not None:
            node = status["nodes"][self.victim]
            if node["incarnation"] > self._incarnation and node["counters"]["tasks_executed"]:
                self.seconds_away = self.seconds_away or time.monotonic() - self._lost_at
        elif status["state"] == "running":
            peak = max(peak_resident_bytes(str(node["pid"])) for node in status["nodes"][:32])
            self.memory.append((status["tasks_done"], peak))
            if status["tasks_done"] >= self.at_task:
                self.lost_at_task = status["tasks_done"]
                node = status["nodes"][self.victim]
                self._incarnation, self._lost_at = node["incarnation"], time.monotonic()
                bench.destroy(node)

    def away(self) -> str:
        return "not seen" if self.seconds_away is None else figure(self.seconds_away)


def redone(report: Status) -> str:
    """Tasks that a node ran after its last report are not counted, so the sum can fall short of the list."""
    extra = max(report["tasks_executed"] - report["tasks"], 0)
    return f"{extra:,} ({extra / report['tasks']:.3%})"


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
            row(nodes, where, *times, result.report["saves"], redone(result.report), away)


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
    row("tasks redone", redone(result.report))


TABLES: dict[str, Callable[[Bench], None]] = {"fennmoor": fennmoor, "billion": billion}
