"""What saves and lost nodes cost, with replay and with roll-back."""

import contextlib
import statistics
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from flood_tables import generated, scenario
from harness import MIB, Bench, Result, Status, Words, header, row
from runtime_tables import generate

NODES = "--nodes 8 --workers 1"
NEVER = f"{NODES} --save-every never"
REPLAY = f"{NODES} --save-every 2"
ROLL_BACK = f"{REPLAY} --recovery roll-back"
LOSSES = 10
EXTRAS = "peak disk, MiB", "fewest saves"

# At length 1 each takes about 13 s, and so spans five saves 2 s apart even if a loss interrupts one.
WORKLOADS: dict[str, Callable[[Bench, int], Words]] = {
    "flood": lambda bench, length: scenario(bench, "flood", generated(bench, 4096, 4096), 1300 + 2200 * length),
    "basin": lambda bench, length: listed(bench, f"basin cols=20 rows=16 sweeps={126 * length} work=150000"),
    "cholesky": lambda bench, length: listed(bench, f"cholesky n=24 work={8_500_000 * length}"),
    "ensemble": lambda bench, length: listed(bench, f"ensemble steps={190 * length} work=500000"),
    "transpose": lambda bench, length: listed(bench, f"transpose rounds={320 * length} work=50000"),
}


def listed(bench: Bench, shape: str) -> Words:
    return ["tasks", generate(bench, shape)]


def workloads(bench: Bench, length: int) -> Iterator[tuple[str, Words]]:
    return ((name, make(bench, length)) for name, make in WORKLOADS.items() if bench.only in name)


def summary(values: Sequence[float]) -> str:
    """The median and the range of figures that may be negative."""
    return f"{statistics.median(values):.1f} ({min(values):.1f} to {max(values):.1f})"


def fewest_saves(runs: Iterable[Result]) -> int:
    return min(int(run.report["saves"]) for run in runs)


@dataclass
class Watch:
    """Follows one run, and destroys a node and its disk whenever `victim` names one."""

    bench: Bench
    victim: Callable[[Status, int], int | None] = lambda _status, _losses: None
    losses: int = 0
    roll_backs: int = 0
    # From the last loss until all nodes ran again and every save had two copies.
    safe_again: float | None = None
    peak_disk: int = 0
    _lost_at: float = 0

    def run(self, options: str, what: Words, reference: Result | None = None) -> Result:
        result = self.bench.watch(options, what, self._look)
        return result.checked(reference or result)

    def _look(self, status: Status) -> None:
        self.roll_backs = status["roll_backs"]
        with contextlib.suppress(FileNotFoundError):
            files = self.bench.scratch.glob("state/**/saves/*")
            self.peak_disk = max(self.peak_disk, sum(file.stat().st_blocks * 512 for file in files))
        if status["state"] != "running" or status["recoveries"] < self.losses:
            return
        if self.losses and not status["short_of_copies"]:
            self.safe_again = self.safe_again or time.monotonic() - self._lost_at
        if (victim := self.victim(status, self.losses)) is not None:
            self.losses, self.safe_again, self._lost_at = self.losses + 1, None, time.monotonic()
            self.bench.destroy(status["nodes"][victim % len(status["nodes"])])


def compare(bench: Bench, length: int, settings: Sequence[str]) -> None:
    """Prints how much longer each setting takes than the run without saves just before it."""
    for name, what in workloads(bench, length):
        runs = bench.alternate({options: partial(bench.run, options, what) for options in (NEVER, *settings)})
        never = runs.pop(NEVER)
        longer = [
            [100 * (run.checked(base).seconds / base.seconds - 1) for run, base in zip(results, never, strict=True)]
            for results in runs.values()
        ]
        last = runs[settings[0]][-1].report
        sent = last["backup_bytes"] / max(last["saves"], 1) / MIB
        saves = fewest_saves(run for results in runs.values() for run in results)
        row(name, summary([run.seconds for run in never]), *map(summary, longer), saves, f"{sent:.0f}")


def saving(bench: Bench) -> None:
    header("Default saves", "workload", "without saves, s", "% longer", "fewest saves", "MiB sent a save")
    compare(bench, 11, [NODES])


def saving_often(bench: Bench) -> None:
    columns = "without saves, s", "replay, % longer", "roll-back, % longer", "fewest saves", "MiB sent a save"
    header("A save every 2 s", "workload", *columns)
    compare(bench, 1, [REPLAY, ROLL_BACK])


def lose_one(bench: Bench, options: str, what: Words, sound: Result, index: int) -> tuple[Result, Watch]:
    # A loss at exactly 80% would meet the same phase of the saves every time.
    at_task = (0.7 + 0.2 * (index + 0.5) / LOSSES) * sound.report["tasks"]
    watch = Watch(bench, lambda status, losses: index if not losses and status["tasks_done"] >= at_task else None)
    result = watch.run(options, what, sound)
    if not watch.losses:
        raise RuntimeError("the run ended before a node could be lost")
    return result, watch


def loss(bench: Bench) -> None:
    columns = "recovery", "s added", "% of tasks redone", "rolled back", "two copies again, s"
    header("A node and its disk lost at 70 to 90%, with a save every 2 s", "workload", *columns, *EXTRAS)
    for name, what in workloads(bench, 1):
        sound: list[Result] = []
        lost: dict[str, list[tuple[Result, Watch]]] = {"replay": [], "roll-back": []}
        for index in range(LOSSES):
            if index % 3 == 0:
                sound.append(Watch(bench).run(REPLAY, what))
            lost["replay"].append(lose_one(bench, REPLAY, what, sound[0], index))
            if index % 3 == 1:
                lost["roll-back"].append(lose_one(bench, ROLL_BACK, what, sound[0], index))
        usual = statistics.median(run.seconds for run in sound)
        for recovery, runs in lost.items():
            added = summary([run.seconds - usual for run, _ in runs])
            redone = summary([100 * (run.report["tasks_executed"] / run.report["tasks"] - 1) for run, _ in runs])
            rolled_back = f"{sum(watch.roll_backs > 0 for _, watch in runs)} of {len(runs)}"
            safe_again = summary([watch.safe_again or float("inf") for _, watch in runs])
            disk = max(watch.peak_disk for _, watch in runs) // MIB
            row(name, recovery, added, redone, rolled_back, safe_again, disk, fewest_saves(run for run, _ in runs))


def churn(bench: Bench) -> None:
    columns = "without saves or losses, s", "with them, s", "losses", "ratio"
    header("A node and its disk lost every 10 s, with a save every 2 s", "workload", *columns, *EXTRAS)
    for name, what in workloads(bench, 3):
        watch = Watch(bench, lambda status, losses: 3 * losses if status["run_seconds"] >= 10 * (losses + 1) else None)
        calm = bench.run(NEVER, what)
        rough = watch.run(REPLAY, what, calm)
        times, ratio = [f"{run.seconds:.1f}" for run in (calm, rough)], f"{rough.seconds / calm.seconds:.2f}"
        row(name, *times, watch.losses, ratio, watch.peak_disk // MIB, rough.report["saves"])


TABLES: dict[str, Callable[[Bench], None]] = {"saving": saving, "often": saving_often, "loss": loss, "churn": churn}
