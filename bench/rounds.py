#!/usr/bin/env python3
"""Shows what a round of a flood consists of on separate machines, from the results of a run with --trace.

For each node it prints the tasks' times and the rims' trips, from the end of the task that wrote a rim to its arrival.
A noisy machine shows in both. Clocks need not agree: the quickest trips each way are taken to be equally long.
"""

import argparse
import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from harness import header, row

SHARES = 0.02, 0.5, 0.9
LEAST_RIM_BYTES = 2000


@dataclass
class Trace:
    """Times are in milliseconds."""

    tasks: dict[int, list[float]] = field(default_factory=lambda: defaultdict(list))
    trips: dict[tuple[int, int], list[float]] = field(default_factory=lambda: defaultdict(list))
    span: float = 0


def read(folder: Path) -> Trace:
    """Reads as much of the run as all nodes have recorded."""
    steps, arrivals, last = {}, [], {}
    with (folder / "trace.json").open() as lines:
        for event in (json.loads(line.rstrip(",]\n")) for line in lines if '"ph":"X"' in line):
            node, ended, details = event["pid"], (event["ts"] + event["dur"]) / 1e3, event["args"]
            if event["name"] == "flow":
                steps[details["task"]], last[node] = (node, ended, event["dur"] / 1e3), ended
            elif event["name"] == "arrival" and details["bytes"] >= LEAST_RIM_BYTES:
                arrivals.append((details["version"], node, ended))
    end, trace = min(last.values()), Trace()
    steps = {task: step for task, step in steps.items() if step[1] <= end}
    trace.span = end - min(ended - took for _, ended, took in steps.values())
    for node, _, took in steps.values():
        trace.tasks[node].append(took)
    for task, node, arrived in arrivals:
        if task in steps:
            trace.trips[steps[task][0], node].append(arrived - steps[task][1])
    return trace


def quantiles(values: list[float]) -> list[float]:
    values = sorted(values) or [0]
    return [values[int(len(values) * share)] for share in SHARES]


def clock_offsets(trips: dict[tuple[int, int], list[float]]) -> dict[int, float]:
    """How far each node's clock is ahead of the first one's, by way of the busiest links."""
    links = sorted((link for link in trips if link[::-1] in trips), key=lambda link: -len(trips[link]))
    offsets = {one: 0.0 for one, _ in links[:1]}
    while link := next((link for link in links if link[0] in offsets and link[1] not in offsets), None):
        offsets[link[1]] = offsets[link[0]] + (quantiles(trips[link])[0] - quantiles(trips[link[::-1]])[0]) / 2
    return defaultdict(float, offsets)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    folder = parser.parse_args().results
    with (folder / "tiles.jsonl").open() as tiles:
        blocks = sum(json.loads(line)["tile"].startswith("records ") for line in tiles)
    trace = read(folder)
    offsets, rounds = clock_offsets(trace.trips), sum(map(len, trace.tasks.values())) / blocks
    title = f"{rounds:.0f} rounds of {blocks} blocks, of {trace.span / rounds:.1f} ms each. Ms at 2, 50 and 90%"
    header(title, "node", "blocks", "a task", "a trip in", "a trip out")
    for node, tasks in sorted(trace.tasks.items()):
        ways: list[list[float]] = [[], []]
        for (sender, receiver), trips in trace.trips.items():
            if node in (sender, receiver):
                ways[node == sender] += [trip - offsets[receiver] + offsets[sender] for trip in trips]
        times = (", ".join(f"{time:.1f}" for time in quantiles(it)) for it in (tasks, *ways))
        row(node, f"{len(tasks) / rounds:.1f}", *times)


if __name__ == "__main__":
    main()
