#!/usr/bin/env python3
"""Times a flood on a standing cluster, from submit to verified result, with each set of options in turn.

The cluster is the one that LEDGERLINE_CLUSTER and LEDGERLINE_CREDENTIALS name. All runs must give the same files.
"""

import argparse
import hashlib
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import floods
from flood_tables import check_volume
from harness import RELEASE, Status, header, row, spread
from standing import Timer

ONE_MACHINE = "--nodes 1 --workers 7"


def measure(command: Path, options: str, scenario: Path) -> tuple[dict[str, float], Status]:
    """One run's figures, and the digests of its maps."""
    timer, out = Timer(command), scenario.parent / "out"
    run = int(timer.call("submit", *options.split(), "flood", scenario))
    timer.call("wait", run)
    timer.call("fetch", run, "--out", out)
    timer.call("verify", out, "flood", scenario)
    timer.end("all")
    busy = next(view for view in timer.ask("ps") if view["run"] == run)["counters"]["busy_micros"] / 1e6
    timer.call("rm", run)
    check_volume(out)
    report = json.loads((out / "report.json").read_text(encoding="utf-8"))
    maps = sorted(out.glob("*.tif"))
    figures = {
        "seconds in all": timer.ends["all"],
        "run_seconds": report["run_seconds"],
        "nodes": report["nodes"],
        "steps": report["steps"],
        "busy workers": busy / report["run_seconds"],
        "GB between nodes": report["transfer_bytes"] / 1e9,
        "MB of maps": sum(path.stat().st_size for path in maps) / 1e6,
    }
    return figures, {path.name: digest(path) for path in maps}


def digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("flood", choices=floods.FLOODS)
    add("--command", type=Path, default=RELEASE / "ledgerline", metavar="FILE", help="the ledgerline binary")
    add("--options", action="append", help="for submit; may be repeated (default: none, and then one machine)")
    add("--repeats", type=int, default=3, help="runs with each set of options (default: 3)")
    add("--seed", type=int, default=random.getrandbits(31), help="of the terrain (default: a new one)")
    args = parser.parse_args()
    cases = args.options or (["", ONE_MACHINE] if args.flood in ("county", "river") else [""])

    with tempfile.TemporaryDirectory(prefix="ledgerline-bench-") as scratch:
        scenario = floods.write(args.flood, args.seed, Path(scratch))
        rounds = [[measure(args.command, options, scenario) for options in cases] for _ in range(args.repeats)]
    first, maps = rounds[0][0]
    if any(run[1] != maps for runs in rounds for run in runs):
        raise RuntimeError(f"the maps differ between runs with seed {args.seed}")
    header(f"*{args.flood}*, seed {args.seed}", "options", *first)
    for options, runs in zip(cases, zip(*rounds, strict=True), strict=True):
        row(options or "none", *(spread([figures[name] for figures, _ in runs]) for name in first))


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"bench: {error}")
