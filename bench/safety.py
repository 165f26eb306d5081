#!/usr/bin/env python3
"""Measures what saves and lost nodes cost, through the real command: `bench/safety.py --cores 0-7`.

Build first, with `cargo build --release -p ledgerline-cli`. Settings alternate within each round, so that a change in
the machine's load touches them all. Every run's tiles must equal the first run's. It prints Markdown tables.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import shapes

INTERVAL = 2
POLL_SECONDS = 0.05
MIB = 1 << 20

NEVER = ("--save-every", "never")
DEFAULT: tuple[str, ...] = ()
REPLAY = ("--save-every", str(INTERVAL))
ROLL_BACK = (*REPLAY, "--recovery", "roll-back")

FLOOD = """terrain = {{ seed = {seed}, rows = 4096, cols = 4096, cell_m = 30 }}
duration_s = {duration}
manning = 0.05
edges = "free"
rain_mm_h = [[0, 50]]
"""

# Each takes about 12 s on 8 nodes at length 1, and so spans five saves.
LISTS: dict[str, Callable[[int], str]] = {
    "basin": lambda length: f"basin cols=20 rows=16 sweeps={100 * length} work=150000",
    "cholesky": lambda length: f"cholesky n=24 work={8_000_000 * length}",
    "ensemble": lambda length: f"ensemble steps={200 * length} work=500000",
    "transpose": lambda length: f"transpose rounds={300 * length} work=50000",
}
WORKLOADS = ("flood", *LISTS)


@dataclass
class Run:
    """One run's report, and what was seen of it from outside."""

    report: dict[str, Any] = field(default_factory=dict)
    losses: int = 0
    roll_backs: int = 0
    # After the last loss: seconds until all nodes ran again, and until every save had two copies again.
    running_again: float = float("nan")
    copied_again: float = float("nan")
    first_save_disk: int = 0
    peak_disk: int = 0

    @property
    def seconds(self) -> float:
        return float(self.report["run_seconds"])

    @property
    def redone(self) -> float:
        """Tasks run twice, as a percentage of all."""
        return float(100 * (self.report["tasks_executed"] / self.report["tasks"] - 1))


# Given the status, the seconds since the run began and the losses so far, a plan may name a node to lose now.
Plan = Callable[[dict[str, Any], float, int], int | None]


def lose(node: dict[str, Any]) -> None:
    """Kills a node and deletes its disk. It is stopped first, so that its successor can't find the disk whole."""
    os.kill(node["pid"], signal.SIGSTOP)
    doomed = Path(node["dir"] + ".lost")
    Path(node["dir"]).rename(doomed)
    os.kill(node["pid"], signal.SIGKILL)
    shutil.rmtree(doomed)


def saved_bytes(state: Path) -> int:
    total = 0
    with contextlib.suppress(FileNotFoundError):
        for file in state.glob("**/saves/*"):
            total += file.stat().st_blocks * 512
    return total


class Bench:
    """Runs one workload again and again."""

    def __init__(self, args: argparse.Namespace, folder: Path, name: str, length: int = 1) -> None:
        self.args, self.name = args, name
        self.state, self.out = folder / "state", folder / "out"
        self.tiles: bytes | None = None
        if name == "flood":
            self.job = ["flood", str(folder / f"flood{length}.toml")]
            Path(self.job[1]).write_text(FLOOD.format(seed=args.seed, duration=args.flood_seconds * length))
        else:
            self.job = ["tasks", str(folder / f"{name}{length}.jsonl")]
            with Path(self.job[1]).open("w") as file:
                shapes.write_list(file, [*LISTS[name](length).split(), f"seed={args.seed}"])

    def run(self, options: Sequence[str], plan: Plan | None = None) -> Run:
        pin = ["taskset", "-c", self.args.cores] if self.args.cores else []
        common = ["--nodes", self.args.nodes, "--workers", 1, "--state", self.state, "--out", self.out]
        command = list(map(str, [*pin, self.args.binary, "run", *common, *options, *self.job]))
        run = Run()
        with tempfile.TemporaryFile() as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
            try:
                self.watch(process, run, plan)
            finally:
                process.terminate()
            if process.returncode != 0:
                log.seek(0)
                sys.exit(f"{' '.join(command)} failed:\n{log.read().decode()}")
        shutil.rmtree(self.state)
        run.report = json.loads((self.out / "report.json").read_text())
        tiles = (self.out / "tiles.jsonl").read_bytes()
        self.tiles = self.tiles or tiles
        if tiles != self.tiles:
            sys.exit(f"{' '.join(command)} gave other tiles than the first run")
        print(f"{self.name} {' '.join(options)}: {run.seconds:.2f} s, {run.losses} lost", file=sys.stderr)
        return run

    def watch(self, process: subprocess.Popen[bytes], run: Run, plan: Plan | None) -> None:
        lost_at, running_at, copied_at = 0.0, None, None
        while process.poll() is None:
            time.sleep(POLL_SECONDS)
            asked = [self.args.binary, "status", "--state", self.state, "--json"]
            answer = subprocess.run(asked, capture_output=True, check=False)
            if answer.returncode != 0:
                continue
            status, now = json.loads(answer.stdout), time.monotonic()
            run.roll_backs = status["roll_backs"]
            run.peak_disk = max(run.peak_disk, saved_bytes(self.state))
            if status["saves"] and not run.first_save_disk:
                run.first_save_disk = run.peak_disk
            if status["state"] != "running" or status["recoveries"] < run.losses:
                continue
            if run.losses:
                running_at = running_at or now
                copied_at = copied_at or (None if status["short_of_copies"] else now)
                run.running_again, run.copied_again = running_at - lost_at, (copied_at or now) - lost_at
            victim = plan(status, status["run_seconds"], run.losses) if plan else None
            if victim is not None:
                run.losses += 1
                lost_at, running_at, copied_at = now, None, None
                lose(status["nodes"][victim % self.args.nodes])


def median(values: Iterable[float]) -> float:
    return statistics.median(values)


def spread(values: Iterable[float], digits: int = 1) -> str:
    ordered = sorted(values)
    return f"{median(ordered):.{digits}f} ({ordered[0]:.{digits}f} to {ordered[-1]:.{digits}f})"


def saving(bench: Bench) -> list[str]:
    """| workload | `never`, s | default, % longer | saves | every 2 s, % longer | the same without replay | saves \
| MiB sent a save | peak disk, in saves |"""
    settings = (NEVER, DEFAULT, REPLAY, ROLL_BACK)
    rounds = [[bench.run(options) for options in settings] for _ in range(bench.args.repeats)]
    never, default, replay, roll_back = zip(*rounds, strict=True)

    def longer(runs: Sequence[Run]) -> str:
        return spread(100 * (run.seconds / base.seconds - 1) for run, base in zip(runs, never, strict=True))

    return [
        spread(run.seconds for run in never),
        longer(default),
        f"{median(run.report['saves'] for run in default):.0f}",
        longer(replay),
        longer(roll_back),
        f"{median(run.report['saves'] for run in replay):.0f}",
        f"{median(run.report['backup_bytes'] / run.report['saves'] for run in replay) / MIB:.0f}",
        f"{max(run.peak_disk / run.first_save_disk for run in replay):.2f}",
    ]


def loss(bench: Bench) -> list[str]:
    """| workload | replay: s added | % redone | fell back | running again, s | two copies again, s \
| roll-back: s added | % redone |"""
    count, sound, replays, roll_backs = bench.args.losses, [], [], []

    def once(index: int, tasks: int) -> Plan:
        # A loss at exactly 80% would meet the same phase of the saves every time.
        share = 0.7 + 0.2 * (index + 0.5) / count
        return lambda status, _, losses: index if not losses and status["tasks_done"] >= share * tasks else None

    for index in range(count):
        if index % 2 == 0:
            sound.append(bench.run(REPLAY))
        plan = once(index, sound[-1].report["tasks"])
        replays.append(bench.run(REPLAY, plan))
        if index % 3 == 1 or count == 1:
            roll_backs.append(bench.run(ROLL_BACK, plan))
    if any(run.losses != 1 for run in replays + roll_backs):
        sys.exit(f"{bench.name} ended before its node could be lost")
    base = median(run.seconds for run in sound)
    return [
        spread(run.seconds - base for run in replays),
        spread(run.redone for run in replays),
        f"{sum(run.roll_backs > 0 for run in replays)} of {count}",
        spread(run.running_again for run in replays),
        spread(run.copied_again for run in replays),
        spread(run.seconds - base for run in roll_backs),
        spread(run.redone for run in roll_backs),
    ]


def churn(bench: Bench) -> list[str]:
    """| workload | `never`, s | a loss every 10 s, s | losses | ratio |"""
    calm = bench.run(NEVER)
    rough = bench.run(REPLAY, lambda _, seconds, losses: 3 * losses if seconds >= 10 * (losses + 1) else None)
    return [f"{calm.seconds:.1f}", f"{rough.seconds:.1f}", str(rough.losses), f"{rough.seconds / calm.seconds:.2f}"]


# Each experiment, whose docstring is its table's heading, and how many times longer than usual its runs are.
EXPERIMENTS = {"saving": (saving, 1), "loss": (loss, 1), "churn": (churn, 3)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/ledgerline")
    parser.add_argument("--experiments", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--cores", help="run the nodes on these cores only, as taskset lists them")
    parser.add_argument("--repeats", type=int, default=5, help="rounds of the saving experiment")
    parser.add_argument("--losses", type=int, default=10, help="runs that lose a node")
    parser.add_argument("--flood-seconds", type=int, default=2400, help="the flood's simulated duration")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 1_000_000)
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to measure")
    args = parser.parse_args()
    for experiment, length in map(EXPERIMENTS.__getitem__, args.experiments):
        heading = experiment.__doc__ or ""
        print(f"\n{heading}\n|{' --- |' * (heading.count('|') - 1)}", flush=True)
        for name in args.workloads:
            with tempfile.TemporaryDirectory(dir=args.scratch) as folder:
                print("|", " | ".join([name, *experiment(Bench(args, Path(folder), name, length))]), "|", flush=True)


if __name__ == "__main__":
    main()
