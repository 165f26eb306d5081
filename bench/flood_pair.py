#!/usr/bin/env python3
"""Times floods on this machine with two builds in turn, from the command to verified maps, with no option set.

`taskset` chooses the cores. All runs of one build must give the same maps. It needs numpy and rasterio.
"""

import argparse
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from statistics import median

import flood_sites
import floods
from flood_tables import check_volume
from harness import figure, header, row, spread
from standing_floods import digest


def measure(command: Path, scenario: Path, out: Path) -> tuple[float, float, tuple[str, ...]]:
    """One run's wall and processor seconds, and the digests of its maps."""
    shutil.rmtree(out, ignore_errors=True)
    began, before = time.monotonic(), os.times()
    for words in ["run", "--out"], ["verify"]:
        subprocess.run([command.resolve(), *words, out, "flood", scenario], check=True, capture_output=True)
    wall, after = time.monotonic() - began, os.times()
    for volume in out.rglob("volume.json"):
        check_volume(volume.parent)
    processor = after.children_user + after.children_system - before.children_user - before.children_system
    return wall, processor, tuple(digest(path) for path in sorted(out.rglob("*.tif")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    writers = dict.fromkeys(floods.FLOODS, floods.write) | dict.fromkeys(flood_sites.SITES, flood_sites.write)
    parser.add_argument("floods", nargs="+", help=f"scenario files, or any of {', '.join(writers)}")
    parser.add_argument("--seed", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    header("Seconds of `run` and `verify`", "flood", "old", "new", "times as fast", "old, processor", "new, processor")
    with tempfile.TemporaryDirectory() as folder:
        for name in args.floods:
            scenario = writers[name](name, args.seed, Path(folder)) if name in writers else Path(name)
            turns = [
                [measure(command, scenario, Path(folder) / "out") for command in (args.old, args.new)]
                for _ in range(args.repeats)
            ]
            builds = list(zip(*turns, strict=True))
            if any(len({maps for _, _, maps in runs}) > 1 for runs in builds):
                raise RuntimeError(f"one build's maps of {name} differ from run to run")
            old, new = ([wall for wall, _, _ in runs] for runs in builds)
            processor = [spread([seconds for _, seconds, _ in runs]) for runs in builds]
            row(name, spread(old), spread(new), figure(median(old) / median(new)), *processor)


if __name__ == "__main__":
    main()
