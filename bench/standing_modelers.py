#!/usr/bin/env python3
"""Forty modelers submit rivers, ensembles and a few counties to a standing cluster, with no option set.

The cluster is the one that LEDGERLINE_CLUSTER names, and LEDGERLINE_CREDENTIALS must be its admin's. The floods arrive
faster than they can be served, so the rate is the cluster's. Each is fetched, and checked once the last has arrived.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import floods
from flood_tables import check_volume
from harness import RELEASE, Status, figure, header, row

MODELERS = 40
ARRIVAL_SECONDS = 20
# How many floods of each kind there are, and on how many terrains. Those on one terrain must give the same maps.
MIX = {"small-river": (120, 12), "ensemble": (20, 5), "short-county": (4, 2)}


@dataclass(frozen=True)
class Flood:
    kind: str
    scenario: Path
    credentials: Path
    arrives: float
    out: Path


@dataclass(frozen=True)
class Served:
    """The times are in seconds from the first arrival."""

    flood: Flood
    run: int
    fetched: float


def call(*words: str | int | Path) -> str:
    ended = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
    if ended.returncode:
        raise RuntimeError(f"{' '.join(map(str, words))} ended with {ended.returncode}:\n{ended.stderr[-2000:]}")
    return ended.stdout


def plan(command: Path, seed: int, scratch: Path) -> list[Flood]:
    """Every modeler has a flood. The others go to the modeler of rank k in proportion to 1/k."""
    draw, scenarios = random.Random(seed), []
    modelers = [scratch / f"modeler{rank}.pem" for rank in range(1, MODELERS + 1)]
    for modeler in modelers:
        call(command, "credentials", "add", modeler.stem, "--out", modeler)
    for kind, (count, terrains) in MIX.items():
        written = [
            floods.write(kind, draw.getrandbits(31), Path(tempfile.mkdtemp(dir=scratch))) for _ in range(terrains)
        ]
        scenarios += [(kind, written[index % terrains]) for index in range(count)]
    draw.shuffle(scenarios)
    owners = modelers + draw.choices(
        modelers, [1 / rank for rank in range(1, MODELERS + 1)], k=len(scenarios) - MODELERS
    )
    return [
        Flood(kind, scenario, owner, draw.uniform(0, ARRIVAL_SECONDS), scratch / f"out{index}")
        for index, ((kind, scenario), owner) in enumerate(zip(scenarios, owners, strict=True))
    ]


def serve(command: Path, flood: Flood, began: float) -> Served:
    time.sleep(max(0, began + flood.arrives - time.monotonic()))
    run = call(command, "submit", "--credentials", flood.credentials, "--out", flood.out, "flood", flood.scenario)
    return Served(flood, int(run), time.monotonic() - began)


def check(command: Path, flood: Flood) -> Status:
    """Verifies a flood's folder and its water balance, and returns the checksums of its maps."""
    call(command, "verify", flood.out, "flood", flood.scenario)
    balances, report = list(flood.out.rglob("volume.json")), flood.out / "report.json"
    maps = {name: sums for name, sums in json.loads(report.read_bytes())["checksums"].items() if name.endswith(".tif")}
    if not balances or not maps:
        raise RuntimeError(f"{flood.scenario} gave no maps, or no volumes")
    for balance in balances:
        check_volume(balance.parent)
    return maps


def print_table(seed: int, served: list[Served], views: dict[int, Status]) -> None:
    """A wait is the time in the queue. A turnaround is all that `submit --out` takes."""
    seconds = max(one.fetched for one in served)
    title = (
        f"Seed {seed}: {len(served)} floods in {figure(seconds)} s, or {figure(3600 * len(served) / seconds)} an hour"
    )
    header(
        title, "floods", "wait: median, worst", "turnaround: median, worst", "seconds under way", "busy core seconds"
    )
    for kind in ("all", *MIX):
        chosen = [(one, views[one.run]) for one in served if kind in ("all", one.flood.kind)]
        turnarounds = [one.fetched - one.flood.arrives for one, _ in chosen]
        waits = [view["started"] - view["submitted"] for _, view in chosen]
        lengths = [view["ended"] - view["started"] for _, view in chosen]
        busy = sum(view["counters"]["busy_micros"] for _, view in chosen) / 1e6
        spans = [f"{figure(statistics.median(each))}, {figure(max(each))}" for each in (waits, turnarounds, lengths)]
        row(f"{kind}: {len(chosen)}", *spans, figure(busy))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--command", type=Path, default=RELEASE / "ledgerline", metavar="FILE", help="the ledgerline binary")
    add("--seed", type=int, default=random.getrandbits(31), help="of the terrains and arrivals (default: a new one)")
    add("--runs", type=Path, default=os.devnull, metavar="FILE", help="gets the list of runs, as JSON")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="ledgerline-bench-") as scratch:
        planned = plan(args.command, args.seed, Path(scratch))
        with ThreadPoolExecutor(len(planned)) as pool:
            began = time.monotonic()
            served = list(pool.map(lambda flood: serve(args.command, flood, began), planned))
        runs = call(args.command, "ps", "--json")
        args.runs.write_text(runs, encoding="utf-8")
        call(args.command, "rm", *(one.run for one in served))
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            checked = list(pool.map(lambda flood: check(args.command, flood), planned))
    first: dict[Path, Status] = {}
    for flood, maps in zip(planned, checked, strict=True):
        if first.setdefault(flood.scenario, maps) != maps:
            raise RuntimeError(f"two runs of one {flood.kind} gave different maps, with seed {args.seed}")
    print_table(args.seed, served, {view["run"]: view for view in json.loads(runs)})


if __name__ == "__main__":
    try:
        main()
    except RuntimeError as error:
        sys.exit(f"bench: {error}")
