#!/usr/bin/env python3
"""Solves new storms with two builds' defaults, and compares each with the old build at a third of its time step.

Needs numpy and rasterio. It prints a Markdown table, and fails if the new build is past a limit.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import rasterio
from storms import STORMS, Cells, Site, on_terrain

# Each figure's heading and limit.
LIMITS = {
    "depth RMSE, mm": 3.0,
    "speed RMSE, m/s": 0.03,
    "outflow, %": 0.5,
    "gauges' peaks, %": 1.0,
    "sections' peaks, %": 1.0,
    "peaks' times, % of the run": 1.0,
}
GAUGES = 6
READINGS = 360
# A hydrograph's top is where it is within this share of its peak. A flat top has no one time.
TOP = 0.002


def solve(command: Path, folder: Path, name: str, scenario: str) -> Path:
    (folder / f"{name}.toml").write_text(scenario, encoding="utf-8")
    words = ["run", "--nodes", "1", "--workers", "1", "--out", name, "flood", f"{name}.toml"]
    done = subprocess.run([command.resolve(), *words], cwd=folder, capture_output=True, text=True, check=False)
    if done.returncode:
        raise RuntimeError(f"{folder / name}: {done.stderr}")
    return folder / name


def cells(path: Path) -> Cells:
    with rasterio.open(path) as raster:
        return np.asarray(raster.read(1, masked=True).astype(float).filled(np.nan))


def number(path: Path, key: str) -> float:
    return float(json.loads(path.read_text(encoding="utf-8"))[key])


def meters(out: Path) -> str:
    """Gauges in a run's streams, and sections across its grid."""
    hazard = np.nan_to_num(cells(out / "max_hazard.tif"))
    streams = np.flatnonzero(hazard > np.quantile(hazard[hazard > 0], 0.98))
    with rasterio.open(out / "max_hazard.tif") as raster:
        west, south, east, north = raster.bounds
        points = [raster.xy(*divmod(int(at), raster.width)) for at in streams[:: len(streams) // GAUGES + 1]]
    lines = [[[x, south + 0.01], [x, north - 0.01]] for x in np.linspace(west, east, 5)[1:-1].tolist()]
    gauges = [f'[[gauge]]\nname = "g{k}"\nx = {x}\ny = {y}\n' for k, (x, y) in enumerate(points)]
    return "".join(gauges + [f'[[section]]\nname = "s{k}"\nline = {line}\n' for k, line in enumerate(lines)])


def peaks(out: Path, reference: Path, file: str) -> tuple[float, float]:
    """The worst errors of the peaks' heights and times, as percentages."""
    ours, theirs = (np.abs(np.loadtxt(run / file, delimiter=",", skiprows=1)[:, 1:]).T for run in (out, reference))
    heights, times = [0.0], [0.0]
    for one, right in zip(ours, theirs, strict=True):
        if right.max() > 0.02 * theirs.max():
            heights.append(100 * abs(one.max() / right.max() - 1))
            top = np.flatnonzero(right >= (1 - TOP) * right.max())
            times.append(100 * np.abs(top - one.argmax()).min() / READINGS)
    return max(heights), max(times)


def errors(out: Path, reference: Path) -> list[float]:
    def rmse(file: str) -> float:
        ours, right = cells(out / file), cells(reference / file)
        return float(np.sqrt(np.nanmean((ours - right)[cells(reference / "max_depth.tif") > 0] ** 2)))

    left, right = (number(run / "volume.json", "outflow_m3") for run in (out, reference))
    (gauges, gauge_times), (sections, section_times) = (
        peaks(out, reference, file) for file in ("gauges.csv", "sections.csv")
    )
    outflow = 100 * (left - right) / max(right, 1)
    times = max(gauge_times, section_times)
    return [1000 * rmse("max_depth.tif"), rmse("max_speed.tif"), outflow, gauges, sections, times]


def compare(name: str, site: Site, storm: str, old: Path, new: Path) -> tuple[str, bool]:
    """A row of the table, and whether the new build is within the limits."""

    def scenario(alpha: float, rest: str) -> str:
        keys = f"output_every_s = {site.duration_s / READINGS}\nsolver = {{ alpha = {alpha}{site.solver} }}\n"
        return f"duration_s = {site.duration_s}\n{keys}{storm}{rest}"

    metered = meters(solve(new, site.folder, "scout", scenario(0.9, "")))
    reference = solve(old, site.folder, "reference", scenario(0.3, metered))
    runs = [solve(build, site.folder, run, scenario(0.9, metered)) for build, run in ((new, "new"), (old, "old"))]
    ours, theirs = (errors(run, reference) for run in runs)
    misses = [bool(abs(error) > limit) for error, limit in zip(ours, LIMITS.values(), strict=True)]
    figures = [f"{'**' * miss}{a:.2g}{'**' * miss} ({b:.2g})" for a, b, miss in zip(ours, theirs, misses, strict=True)]
    updates = [number(run / "report.json", "cell_updates") for run in runs]
    return f"| {name} | {' | '.join(figures)} | {updates[1] / updates[0]:.1f} |", not any(misses)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the ledgerline command to compare with")
    parser.add_argument("new", type=Path, help="the one to judge")
    parser.add_argument("--terrain", type=Path, action="append", default=[], help="a raster to rain on as well")
    parser.add_argument("--only", nargs="+", choices=STORMS, default=list(STORMS))
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, help="a folder for the scenarios and results")
    options = parser.parse_args()
    storms = {name: STORMS[name] for name in options.only} | {path.stem: on_terrain(path) for path in options.terrain}
    print(f"Seed {options.seed}. The old build's own errors are in brackets.\n")
    print(f"| storm | {' | '.join(LIMITS)} | times fewer updates |\n|{' --- |' * (len(LIMITS) + 2)}")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:

        def row(name: str) -> tuple[str, bool]:
            site = Site((options.keep or Path(scratch)) / name, np.random.default_rng([options.seed, *name.encode()]))
            site.folder.mkdir(parents=True, exist_ok=True)
            return compare(name, site, storms[name](site), options.old, options.new)

        all_hold = True
        for line, holds in pool.map(row, storms):
            print(line, flush=True)
            all_hold &= holds
    print("\nThe new build is within the limits." if all_hold else "\nThe new build is PAST A LIMIT.")
    return int(not all_hold)


if __name__ == "__main__":
    sys.exit(main())
