#!/usr/bin/env python3
"""Times a flood on stand-in machines in racks, with no fault and then with three in one run. The maps must be the same.

A tenth of the machines are at half speed throughout, a rack gets notice, and a machine is lost at 80%.
Times mean something only if each machine has cores of its own. afflict.py causes the same faults on separate machines.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from afflict import family, send
from climb import LOSS_AT, maps_of
from harness import RELEASE, Status, figure, header, row
from loopback import Loopback
from standing import Timer

FAULTS = ("slow", "notice", "lose")


def choose_victims(args: argparse.Namespace, names: list[str]) -> list[tuple[str, str, float]]:
    """Each fault's machine, its kind, and when it comes. No machine has two."""
    dice = random.Random(args.seed)
    rack = names[dice.randrange(args.racks) :: args.racks]
    lost, *slow = dice.sample([name for name in names if name not in rack], 1 + max(round(len(names) / 10), 1))
    return (
        [(name, "slow", 0.0) for name in slow]
        + [(name, "notice", args.notice_at) for name in rack]
        + [(lost, "lose", LOSS_AT)]
    )


def solve(args: argparse.Namespace, faults: list[str], scratch: Path) -> tuple[Status, Status]:
    allowed = sorted(os.sched_getaffinity(0))
    cpus = [[allowed[(k * args.cores + c) % len(allowed)] for c in range(args.cores)] for k in range(args.agents)]
    cluster = Loopback(args.command, scratch, args.port, most_threads=15000, cpus=cpus)
    with cluster.started(args.agents, args.racks):
        victims = [it for it in choose_victims(args, list(cluster.agents)) if it[1] in faults]
        print(", ".join(f"{name}: {fault}" for name, fault, _ in victims) or "no fault", file=sys.stderr)
        timer, script = Timer(cluster.command, cluster.env), Path(__file__).with_name("afflict.py")
        line = [sys.executable, str(script), f"--command={cluster.command}"]
        line += ["--turn-ms=10"] * (args.cores == 1)
        helpers = [
            subprocess.Popen([*line, fault, str(cluster.agents[name].pid), f"--at={at}"], env=timer.env, stdout=2)
            for name, fault, at in victims
        ]
        try:
            run = int(timer.call("submit", *args.options.split(), "flood", args.scenario))
            with args.trace.open("a", encoding="utf-8") as trace:
                view = timer.follow(run, trace)
            print(timer.call("logs", run), end="", file=sys.stderr)
            timer.call("fetch", run, "--out", scratch / "out")
            timer.call("verify", scratch / "out", "flood", args.scenario)
            timer.end("verify")
        finally:
            for helper in helpers:
                helper.terminate()
                helper.wait()
            for agent in (agent for agent in cluster.agents.values() if agent.poll() is None):
                send(family(agent.pid), signal.SIGKILL)
    return view | {"seconds": timer.ends["verify"]}, maps_of(scratch / "out")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", type=Path)
    add("--agents", type=int, default=30, help="default: 30")
    add("--cores", type=int, default=1, help="of each (default: 1)")
    add("--racks", type=int, default=10, help="default: 10")
    add("--notice-at", type=float, default=0.4, metavar="FRACTION", help="default: 0.4")
    add("--runs", nargs="+", default=["none", ",".join(FAULTS)], help="each run's faults (default: %(default)s)")
    add("--seed", type=int, default=random.getrandbits(31))
    add("--same-as", type=Path, metavar="DIR", help="results with the right maps, as from `run --sequential`")
    add("--command", type=Path, default=RELEASE / "ledgerline", metavar="FILE", help="the ledgerline binary")
    add("--options", default="", help="for submit")
    add("--trace", type=Path, default=Path(os.devnull), metavar="FILE", help="gets the runs' statuses")
    add("--port", type=int, default=23000, help="the agents' first port (default: 23000)")
    args = parser.parse_args()

    right = maps_of(args.same_as) if args.same_as else None
    counts = "node_count", "saves", "shifts", "reshards", "recoveries", "roll_backs"
    header(f"{args.scenario}, seed {args.seed}", "faults", "seconds", "computing", "in kernels", *counts)
    for faults in args.runs:
        with tempfile.TemporaryDirectory(prefix="ledgerline-strained-", ignore_cleanup_errors=True) as scratch:
            view, maps = solve(args, faults.split(","), Path(scratch))
        seconds = view["seconds"], view["run_seconds"], view["counters"]["busy_micros"] / 1e6
        row(faults, *map(figure, seconds), *(view[name] for name in counts))
        right = right or maps
        if not maps or maps != right:
            raise RuntimeError("the runs' maps differ")
    print("\nAll runs have the same maps.")


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"bench: {error}")
