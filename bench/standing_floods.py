#!/usr/bin/env python3
"""Times a flood on a standing cluster, from submit to verified result, with each set of options in turn.

The cluster is the one that LEDGERLINE_CLUSTER and LEDGERLINE_CREDENTIALS name. All runs of one build must give the
same files.
"""

import argparse
import hashlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import floods
from flood_tables import check_volume
from harness import RELEASE, Status, header, row, spread
from standing import Timer

ONE_MACHINE = "--nodes 1 --workers 7"


class Case(NamedTuple):
    """A build, what leads it to its cluster, and options for submit."""

    command: Path
    env: dict[str, str]
    options: str


def measure(case: Case, scenario: Path) -> tuple[dict[str, float], Status]:
    """One run's figures, and the digests of its maps."""
    out = scenario.parent / "out"
    shutil.rmtree(out, ignore_errors=True)
    timer = Timer(case.command, case.env)
    run = int(timer.call("submit", *case.options.split(), "--out", out, "flood", scenario).split()[0])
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
    add(
        "--beside",
        nargs=2,
        action="append",
        default=[],
        metavar=("FILE", "HOST:PORT"),
        help="another build to time in turn, and its own agents, which take the same credentials",
    )
    add("--options", action="append", help="for submit; may be repeated (default: none, and then one machine)")
    add("--repeats", type=int, default=3, help="runs with each set of options (default: 3)")
    add("--seed", type=int, default=random.getrandbits(31), help="of the terrain (default: a new one)")
    args = parser.parse_args()
    builds: list[tuple[Path, dict[str, str]]] = [(args.command, {})]
    builds += [(Path(command), {"LEDGERLINE_CLUSTER": agents}) for command, agents in args.beside]
    options = args.options or (["", ONE_MACHINE] if args.flood in ("county", "river") else [""])
    cases = [Case(command, env, words) for words in options for command, env in builds]

    with tempfile.TemporaryDirectory(prefix="ledgerline-bench-") as scratch:
        scenario = floods.write(args.flood, args.seed, Path(scratch))
        rounds = [[measure(case, scenario) for case in cases] for _ in range(args.repeats)]
    header(f"*{args.flood}*, seed {args.seed}", "command", "options", *rounds[0][0][0])
    maps_of: dict[Path, Status] = {}
    for case, runs in zip(cases, zip(*rounds, strict=True), strict=True):
        if any(maps != maps_of.setdefault(case.command, maps) for _, maps in runs):
            raise RuntimeError(f"the maps of {case.command} differ between runs with seed {args.seed}")
        cells = (spread([figures[name] for figures, _ in runs]) for name in runs[0][0])
        row(case.command, case.options or "none", *cells)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"bench: {error}")
