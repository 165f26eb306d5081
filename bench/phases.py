#!/usr/bin/env python3
"""Shows where a flood's time goes on a standing cluster: its phases, their tails, and what the workers did meanwhile.

The cluster is the one that LEDGERLINE_CLUSTER and LEDGERLINE_CREDENTIALS name. The figures are the totals in the run's
trace, so the machines' clocks must agree. A run that was resized has them only from its last start.
"""

import argparse
import json
import math
import re
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness import RELEASE, Status, figure, header, row
from standing import Timer

STEPPING = ("flow", "leg", "piece", "spare work")
MAPPING = ("map", "pack map", "draw")


def read_totals(folder: Path) -> dict[int, Status]:
    with (folder / "trace.json").open() as trace:
        events = (json.loads(line.rstrip(",]\n")) for line in trace if '"name":"totals"' in line)
        return {event["pid"]: event["args"] for event in events}


def kinds_of_tiles(folder: Path) -> list[str]:
    """What a node that waited for each tile was waiting for."""
    with (folder / "tiles.jsonl").open() as tiles:
        names = [json.loads(line)["tile"] for line in tiles]
    kinds = {"rim": "rims", "survey|tally": "the survey", r"(water|records|ground|rain) \d": "blocks that moved"}
    return [next((kind for words, kind in kinds.items() if re.search(words, name)), "other tiles") for name in names]


def print_phases(machines: dict[str, list[Status]], submitted: float) -> None:
    header("Seconds from submit", "phase", "half of the machines", "90%", "the last", "which")
    for phase, kernels, moment in [
        ("the first task begins", None, "began"),
        ("the first step begins", STEPPING, "began"),
        ("the last step ends", STEPPING, "ended"),
        ("the last map is packed", MAPPING, "ended"),
    ]:
        times = []
        for machine, nodes in machines.items():
            calls = (it for node in nodes for name, it in node["kernels"].items() if not kernels or name in kernels)
            if moments := [it[moment] - submitted for it in calls]:
                times.append(((min if moment == "began" else max)(moments), machine))
        if times:
            times.sort()
            row(phase, *(f"{times[math.ceil(len(times) * share) - 1][0]:.1f}" for share in (0.5, 0.9, 1)), times[-1][1])


def print_uses(machines: dict[str, list[Status]], cores: dict[str, int], kinds: list[str]) -> None:
    calls = [it for nodes in machines.values() for node in nodes for it in node["kernels"].items()]
    span = max(it["ended"] for _, it in calls) - min(it["began"] for _, it in calls)
    uses: Counter[str] = Counter()
    busy: dict[str, float] = defaultdict(float)
    for machine, nodes in machines.items():
        for node in nodes:
            for name, it in node["kernels"].items():
                uses["steps" if name in STEPPING else f"the kernel `{name}`"] += it["seconds"]
                busy[machine] += it["seconds"] / cores[machine] / span
            for tile, seconds in node["pauses"]:
                kind = "the list" if tile is None else kinds[tile] if tile < len(kinds) else "other tiles"
                uses[f"a whole node waits for {kind}"] += seconds * cores[machine] / len(nodes)
    whole = span * sum(cores[machine] for machine in machines)
    uses["a worker has no task, but its node has, or has none left"] = round(whole - sum(uses.values()))
    header(f"The use of {len(machines)} machines over {figure(span)} s", "use", "core seconds", "share")
    for use, seconds in uses.most_common():
        if seconds > 0.003 * whole:
            row(use, figure(seconds), f"{seconds / whole:.1%}")
    shares = sorted(busy.values())
    least, usual, most = shares[0], shares[len(shares) // 2], shares[-1]
    print(f"\nMachines were in kernels for {least:.0%} to {most:.0%} of the time, and the median one for {usual:.0%}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path, help="the folder for the results")
    parser.add_argument("--command", type=Path, default=RELEASE / "ledgerline")
    parser.add_argument("options", nargs="*", help="for submit, after --")
    given = parser.parse_intermixed_args()
    submitted, timer = time.time(), Timer(given.command)
    earlier = {run["run"] for run in timer.ask("ps")}
    homes: dict[int, str] = {}
    with ThreadPoolExecutor() as pool:
        words = "submit", "--trace", *given.options, "--out", given.out, "flood", given.scenario
        submit = pool.submit(timer.call, *words)
        # A run that has ended no longer lists its nodes.
        while not wait([submit], timeout=1).done:
            for run in {run["run"] for run in timer.ask("ps")} - earlier:
                homes |= {it["node"]: it["machine"] for it in timer.ask("ps", str(run))["nodes"] if it["machine"]}
        submit.result()
    timer.end("fetched")
    timer.call("verify", given.out, "flood", given.scenario)
    timer.end("verified")

    cores = {machine["name"]: machine["size"]["cores"] for machine in timer.ask("cluster", "status")["machines"]}
    machines = defaultdict(list)
    for node, totals in read_totals(given.out).items():
        machines[homes[node]].append(totals)
    print_phases(machines, submitted)
    print_uses(machines, cores, kinds_of_tiles(given.out))
    report = json.loads((given.out / "report.json").read_text())
    print(", ".join(f"{name} after {figure(end)} s" for name, end in timer.ends.items()), "with the trace.")
    counts = "nodes", "steps", "steps_redone", "cell_updates", "transfer_bytes", "backup_bytes", "saves", "recoveries"
    print(", ".join(f"{name} {report[name]:,}" for name in counts))


if __name__ == "__main__":
    main()
