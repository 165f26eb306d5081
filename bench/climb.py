#!/usr/bin/env python3
"""Times one flood from its files to a verified max_depth.tif, on more and more machines, to show what grows with them.

With --agents it starts each cluster on this machine, and also measures its processes. Otherwise it uses the cluster
that LEDGERLINE_CLUSTER and LEDGERLINE_CREDENTIALS name. All runs must give the same bytes in all maps.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

from harness import MIB, RELEASE, Status, figure, header, row
from loopback import Loopback, Usage
from standing import Timer

Figures = dict[str, float]
LOSS_AT = 0.8


def maps_of(out: Path) -> Status:
    """The checksums of all maps, which the report has for those that were not fetched too."""
    report = json.loads((out / "report.json").read_text(encoding="utf-8"))
    checksums = report["checksums"] | report.get("not_fetched", {})
    return {name: checksum for name, checksum in checksums.items() if name.endswith(".tif")}


def follow(timer: Timer, run: int, lose: Callable[[], object] | None, look: Callable[[], None]) -> Status:
    """Notes when each phase of a run ends, and returns its last view."""
    while True:
        view: Status = next(view for view in timer.ask("ps") if view["run"] == run)
        if view["state"] not in ("queued", "starting"):
            timer.end("start")
        if view["fraction"]:
            timer.end("open the flood, and take the first steps")
        if (view["fraction"] or 0) >= LOSS_AT:
            timer.end("reach 80%")
            if lose and not view["ended"]:
                lose()
                lose = None
        if view["ended"]:
            timer.end("end")
            if lose:
                raise RuntimeError("the run ended before the loss")
            return view
        before = time.process_time()
        look()
        # Looking at thousands of processes takes a while, and must not become a load itself.
        time.sleep(max(1, 20 * (time.process_time() - before)))


def solve(
    args: argparse.Namespace, timer: Timer, options: str, lose: Callable[[], object] | None, look: Callable[[], None]
) -> tuple[Figures, Status]:
    """Runs the flood once. It calls `look` every second or so, and `lose` at 80%."""
    before = timer.ask("cluster", "status")
    run = int(timer.call("submit", *options.split(), "flood", args.scenario))
    timer.end("submit")
    try:
        view = follow(timer, run, lose, look)
    finally:
        print(timer.call("logs", run, "--patience", 5), end="", file=sys.stderr)
    timer.call("fetch", run, "--out", args.out, "--only", args.only)
    timer.end("fetch")
    timer.call("verify", args.out, "flood", args.scenario)
    timer.end("verify")
    after = timer.ask("cluster", "status")
    timer.call("rm", run)

    ends = [0.0, *timer.ends.values()]
    figures = {f"seconds to {phase}": ends[at + 1] - ends[at] for at, phase in enumerate(timer.ends)}
    cores = sum(machine["size"]["cores"] for machine in before["machines"] if machine["up"])
    figures |= {"seconds in all": ends[-1], "core-hours of the cluster": cores * ends[-1] / 3600}
    report = json.loads((args.out / "report.json").read_text(encoding="utf-8"))
    figures |= {name: report[name] for name in ("nodes", "steps", "tasks", "tasks_executed", "transfers", "saves")}
    figures |= {name: view[name] for name in ("recoveries", "roll_backs")}
    figures["ns in kernels for a cell's update"] = 1e3 * view["counters"]["busy_micros"] / report["cell_updates"]
    figures["ns of all cores for a cell's update"] = 1e9 * cores * report["run_seconds"] / report["cell_updates"]
    figures["MiB fetched"] = sum(checksum["bytes"] for checksum in report["checksums"].values()) / MIB
    figures["changes of the leader"] = after["reign"] - before["reign"]
    if before["reign"] == after["reign"]:
        for name in ("messages_in", "messages_out", "commits", "commit_bytes"):
            figures[f"the leader's {name}"] = after["load"][name] - before["load"][name]
    return figures, maps_of(args.out)


def describe(kind: str, usages: list[Usage]) -> Figures:
    figures = {f"CPU seconds of all {kind}s": sum(usage.cpu_seconds for usage in usages)}
    for what, values in {
        "CPU seconds": [usage.cpu_seconds for usage in usages],
        "MiB": [usage.resident_bytes / MIB for usage in usages],
        "threads": [float(usage.threads) for usage in usages],
        "sockets and open files": [float(usage.open_files) for usage in usages],
    }.items():
        figures |= {f"{what}, median {kind}": median(values), f"{what}, greatest {kind}": max(values)}
    return figures


def solve_here(args: argparse.Namespace, agents: int) -> tuple[Figures, Status]:
    with tempfile.TemporaryDirectory(prefix="ledgerline-climb-", ignore_cleanup_errors=True) as scratch:
        cluster, began = Loopback(args.command, Path(scratch), args.port, args.most_threads), time.monotonic()
        with cluster.started(agents, args.zones):
            figures = {"seconds to form the cluster": time.monotonic() - began}
            lose = (lambda: cluster.lose(args.lose)) if args.lose else None
            timer = Timer(cluster.command, cluster.env)
            of_run, maps = solve(args, timer, f"--nodes {agents} {args.options}", lose, cluster.measure)
            cluster.measure()
    figures |= (
        of_run | describe("node", [*cluster.of_nodes.values()]) | describe("agent", [*cluster.of_agents.values()])
    )
    return figures | {"threads of the whole machine": cluster.peak_threads}, maps


def solve_there(args: argparse.Namespace) -> tuple[Figures, Status]:
    lose = (lambda: subprocess.run(args.lose, shell=True, check=True)) if args.lose else None
    return solve(args, Timer(args.command), args.options, lose, lambda: None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", type=Path, help="such as the one that district.py writes")
    add("--out", type=Path, required=True, metavar="DIR", help="gets the results")
    add("--only", default="max_depth.tif", metavar="GLOB", help="the files to fetch (default: max_depth.tif)")
    add("--same-as", type=Path, metavar="DIR", help="results with the right maps, as from `run --sequential`")
    add("--command", type=Path, default=RELEASE / "ledgerline", metavar="FILE", help="the ledgerline binary")
    add("--options", default="", help="for submit")
    add("--lose", metavar="WHAT", help="at 80%%: with --agents a zone, such as rack1, and otherwise a command to run")
    add("--agents", type=int, nargs="+", metavar="N", help="the sizes of the clusters to start here")
    add("--zones", type=int, default=15, help="of such a cluster (default: 15)")
    add("--port", type=int, default=23000, help="its first port (default: 23000)")
    add("--most-threads", type=int, default=15000, help="stop if the machine has more (default: 15000)")
    args = parser.parse_args()

    right = [maps_of(args.same_as)] if args.same_as else []
    runs = [solve_here(args, agents) for agents in args.agents] if args.agents else [solve_there(args)]
    header(str(args.scenario), "measure", *(f"{figures['nodes']} nodes" for figures, _ in runs))
    for name in {name: None for figures, _ in runs for name in figures}:
        row(name, *(figure(figures[name]) if name in figures else "" for figures, _ in runs))
    first, *others = right + [maps for _, maps in runs]
    if any(maps != first for maps in others):
        raise RuntimeError("the runs' maps differ")
    if others:
        print(f"\nThe {len(first)} maps are the same in all {len(others) + 1} runs.")


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"bench: {error}")
