#!/usr/bin/env python3
"""Times one run on a standing cluster, from submit to verified result, phase by phase.

The cluster is the one that LEDGERLINE_CLUSTER and LEDGERLINE_CREDENTIALS name. To time a fault, cause it from outside
when --trace shows the task count that you want.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, TextIO

from harness import MIB, RELEASE, Status, figure, header, row
from scale_tables import redone

POLL_SECONDS = 0.25


class Timer:
    """Runs the command, and notes when each phase ends."""

    def __init__(self, command: Path, env: dict[str, str] | None = None) -> None:
        self.env = os.environ | (env or {})
        self.command, self.began = command, time.monotonic()
        self.ends: dict[str, float] = {}

    def call(self, *words: str | int | Path) -> str:
        line = [str(word) for word in (self.command, *words)]
        return subprocess.run(line, env=self.env, stdout=subprocess.PIPE, text=True, check=True).stdout

    def ask(self, *words: str) -> Any:
        return json.loads(self.call(*words, "--json"))

    def end(self, phase: str) -> None:
        self.ends.setdefault(phase, time.monotonic() - self.began)

    def follow(self, run: int, trace: TextIO) -> Status:
        """Polls the list of runs, which leaves out the nodes and so loads the registry little."""
        while True:
            view: Status = next(view for view in self.ask("ps") if view["run"] == run)
            print(json.dumps({"seconds": time.monotonic() - self.began, **view}), file=trace, flush=True)
            if view["state"] not in ("queued", "starting"):
                self.end("queue, ship, start the nodes and fill the tiles")
            if view["ended"]:
                self.end("compute, and store the results twice")
                return view
            time.sleep(POLL_SECONDS)


def print_load(before: Status, after: Status) -> None:
    if before["reign"] != after["reign"]:
        row("the registry's load", "not known: its leader changed")
        return
    load = {name: after["load"][name] - count for name, count in before["load"].items()}
    seconds = load.pop("seconds")
    for name, count in load.items():
        row(f"the registry's {name} a second", figure(count / seconds))


def print_run(timer: Timer, report: Status, last: Status) -> None:
    previous = 0.0
    for phase, end in timer.ends.items():
        row(f"seconds to {phase}", figure(end - previous))
        previous = end
    row("seconds from submit to verified result", figure(previous))
    for name in ("run_seconds", "tasks", "saves", "recoveries"):
        row(name, figure(report[name]))
    if "steps" in report:
        row(
            "steps, and milliseconds a step",
            f"{report['steps']:,}, {1e3 * report['run_seconds'] / report['steps']:.3f}",
        )
    row("roll-backs", last["roll_backs"])
    row("tasks redone", redone(report))
    row("seconds that the last save took", figure(last["save_seconds"] or 0))
    busy = last["counters"]["busy_micros"] / 1e6 / report["run_seconds"]
    row("workers in a kernel on each node, on average", figure(busy / report["nodes"]))
    for name in ("transfer_bytes", "backup_bytes", "peak_memory_bytes"):
        row(f"{name}, in MiB", figure(report[name] / MIB))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--command", type=Path, default=RELEASE / "ledgerline", metavar="FILE", help="the ledgerline binary")
    add("--options", default="", help="for submit, such as '--nodes 600 --save-every 20'")
    add(
        "--trace",
        type=Path,
        default=os.devnull,
        metavar="FILE",
        help="gets the run's status, a JSON object for each poll",
    )
    add("--out", type=Path, required=True, metavar="DIR", help="gets the results")
    add("program", nargs="+", help="such as: flood basin.toml")
    args = parser.parse_args()

    before = Timer(args.command).ask("cluster", "status")
    timer = Timer(args.command)
    run = int(timer.call("submit", *args.options.split(), *args.program))
    timer.end("check, upload and confirm the submission")
    with args.trace.open("w", encoding="utf-8") as trace:
        last = timer.follow(run, trace)
    after = timer.ask("cluster", "status")
    timer.call("fetch", run, "--out", args.out)
    timer.end("fetch")
    timer.call("verify", args.out, *args.program)
    timer.end("verify")

    header(f"Run {run}: `{args.options} {' '.join(args.program)}`", "measure", "figure")
    print_run(timer, json.loads((args.out / "report.json").read_text(encoding="utf-8")), last)
    print_load(before, after)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(f"bench: {error}")
