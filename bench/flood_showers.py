#!/usr/bin/env python3
"""Solves random showers on small, closed catchments, and compares each build's defaults with its own short steps.

Six sections cross each catchment from side to side, through its streams and its ponds. The script needs numpy and
rasterio. It prints a Markdown table, and fails if the last build is past a limit.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import rasterio
from flood_accuracy import cells
from storms import Cells

SIDE = 96
READINGS = 600
#: Short steps take this long for each metre of a cell's side. Even a wait of 16 of them must be short.
SHORT_S_A_METRE = 0.002
#: A section counts if its peak is at least this share of the highest.
LEAST_PEAK = 0.1
#: The most that the median shower's worst peak may be off, and that of any shower, in percent.
MOST_MEDIAN, MOST_WORST = 1.0, 5.0
#: No more than this share of the showers may have a peak that is over 2% off.
MOST_OVER_2 = 0.1


class Errors(NamedTuple):
    """One shower's differences from short steps."""

    peak_percent: float
    depth_mm: float
    speed_m_s: float
    #: How far the busiest hydrograph travels up and down, in highest peaks. One rise and one fall make 2.
    swing: float
    updates: float


def hills(draw: np.random.Generator) -> tuple[Cells, float]:
    """Rough ground with pits in it, and the side of its cells."""
    cell_m = float(draw.choice([2, 5, 10, 30]))
    waves = np.hypot(np.fft.fftfreq(SIDE)[:, None], np.fft.rfftfreq(SIDE)).clip(0.02)
    field = np.fft.irfft2(np.fft.rfft2(draw.normal(size=(SIDE, SIDE))) / waves ** draw.uniform(1.8, 2.6))
    slope = np.exp(draw.uniform(np.log(0.01), np.log(0.15)))
    bumps = field / np.hypot(*np.gradient(field)).mean()
    return 100 + slope * cell_m * (bumps + draw.uniform(0, 1) * np.arange(SIDE)), cell_m


def window(path: Path, draw: np.random.Generator) -> tuple[Cells, float]:
    """Part of a terrain file, and the side of its cells."""
    with rasterio.open(path) as raster:
        row, col = (int(draw.integers(0, length - SIDE)) for length in raster.shape)
        bed = raster.read(1, window=((row, row + SIDE), (col, col + SIDE)), masked=True)
        return np.asarray(bed.astype(float).filled(np.nan)), float(raster.res[0])


def write(folder: Path, seed: int, terrains: list[Path], split: int = 1) -> tuple[str, float, str]:
    """Writes a shower's terrain, with each cell `split` along both sides.

    Returns its scenario, the side of its cells, and what it is like.
    """
    draw = np.random.default_rng(seed)
    bed, cell_m = window(terrains[seed % len(terrains)], draw) if terrains else hills(draw)
    place = rasterio.Affine(cell_m, 0, 0, 0, -cell_m, SIDE * cell_m)
    with rasterio.open(folder / "bed.tif", "w", "GTiff", SIDE, SIDE, 1, None, place, "float32") as raster:
        raster.write(bed.astype(np.float32), 1)
    if split > 1:
        side, cell_m, finer = SIDE * split, cell_m / split, place * place.scale(1 / split)
        with rasterio.open(folder / "bed.tif") as raster:
            bed = raster.read(1, out_shape=(side, side), resampling=rasterio.enums.Resampling.cubic)
        with rasterio.open(folder / "bed.tif", "w", "GTiff", side, side, 1, None, finer, "float32") as raster:
            raster.write(bed, 1)
    manning, rain_s = float(draw.choice([0.013, 0.02, 0.035, 0.05, 0.1])), int(draw.choice([300, 600, 1200]))
    mm = round(float(np.exp(draw.uniform(np.log(1.5), np.log(25)))), 2)
    scenario = f'terrain = "bed.tif"\nmanning = {manning}\nedges = "closed"\nduration_s = {3 * rain_s}\n'
    scenario += f"output_every_s = {3 * rain_s / READINGS}\nrain_mm_h = [[0, {mm * 3600 / rain_s}], [{rain_s}, 0]]\n"
    for at in range(SIDE // 4, SIDE, SIDE // 4):
        down = [(at, 0.01), (at, SIDE - 0.01)]
        for name, ends in ("down", down), ("across", [end[::-1] for end in down]):
            scenario += f'[[section]]\nname = "{name} {at}"\nline = {[list(place * end) for end in ends]}\n'
    return scenario, cell_m, f"seed {seed}: {mm} mm in {rain_s} s, n = {manning}, {cell_m:.0f} m cells"


def solve(command: Path, out: Path, scenario: str) -> Cells:
    """Returns the sections' readings."""
    out.with_suffix(".toml").write_text(scenario, encoding="utf-8")
    words = ["run", "--sequential", "--out", str(out), "flood", str(out.with_suffix(".toml"))]
    done = subprocess.run([command.resolve(), *words], capture_output=True, text=True, check=False)
    if done.returncode:
        raise RuntimeError(f"{out}: {done.stderr}")
    return np.loadtxt(out / "sections.csv", delimiter=",", skiprows=1)[:, 1:]


def judge(command: Path, usual: Path, scenario: str, cell_m: float) -> Errors:
    short = usual.with_name(f"{usual.name}-short")
    readings = solve(command, usual, scenario)
    right_readings = solve(command, short, f"solver = {{ max_dt_s = {SHORT_S_A_METRE * cell_m} }}\n{scenario}")
    peaks, right = np.abs(readings).max(0), np.abs(right_readings).max(0)
    counts = right > LEAST_PEAK * right.max()
    depth_m, speed_m_s = (
        float(np.sqrt(np.nanmean((cells(usual / file) - cells(short / file)) ** 2)))
        for file in ("max_depth.tif", "max_speed.tif")
    )
    return Errors(
        peak_percent=100 * float(np.abs(peaks[counts] / right[counts] - 1).max(initial=0)),
        depth_mm=1000 * depth_m,
        speed_m_s=speed_m_s,
        swing=float(np.abs(np.diff(readings, axis=0)).sum(0).max() / max(peaks.max(), 1e-30)),
        updates=json.loads((usual / "report.json").read_text(encoding="utf-8"))["cell_updates"],
    )


def summarise(command: Path, showers: list[Errors]) -> bool:
    """Prints a build's row, and says whether it is within the limits."""
    peak, depth, speed, swing, updates = np.array(showers).T
    peaks = f"{np.median(peak):.2f} | {(peak > 1).sum()} | {(peak > 2).sum()} | {peak.max():.1f}"
    rest = f"{depth.max():.2f} | {speed.max():.3f} | {(swing > 5).sum()} | {swing.max():.0f}"
    print(f"| {command} | {peaks} | {rest} | {updates.sum() / 1e6:.0f} |")
    return bool(np.median(peak) <= MOST_MEDIAN and peak.max() <= MOST_WORST and (peak > 2).mean() <= MOST_OVER_2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commands", type=Path, nargs="+", help="the ledgerline commands; the last is judged")
    parser.add_argument("--terrain", type=Path, action="append", default=[], help="a raster to cut catchments from")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="that of the first shower")
    parser.add_argument("--count", type=int, default=45)
    parser.add_argument("--split", type=int, default=1, help="makes the cells so many times smaller")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, help="a folder for the scenarios and results")
    options = parser.parse_args()
    print(f"Seeds from {options.seed}.\n")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:

        def shower(seed: int) -> list[Errors]:
            folder = (options.keep or Path(scratch)) / str(seed)
            folder.mkdir(parents=True, exist_ok=True)
            scenario, cell_m, about = write(folder, seed, options.terrain, options.split)
            builds = [judge(it, folder / f"build{k}", scenario, cell_m) for k, it in enumerate(options.commands)]
            if any(build.peak_percent > 2 for build in builds):
                print(f"- {about}: {', '.join(f'{build.peak_percent:.1f}%' for build in builds)}", flush=True)
            return builds

        showers = list(pool.map(shower, range(options.seed, options.seed + options.count)))
    headings = ["build", "worst peak: median, %", "over 1%", "over 2%", "worst, %", "worst depth RMSE, mm"]
    headings += ["worst speed RMSE, m/s", "swing over 5", "worst swing", "million updates"]
    print(f"\n| {' | '.join(headings)} |\n|{' --- |' * len(headings)}")
    holds = [summarise(command, [builds[k] for builds in showers]) for k, command in enumerate(options.commands)]
    print("\nThe last build is within the limits." if holds[-1] else "\nThe last build is PAST A LIMIT.")
    return int(not holds[-1])


if __name__ == "__main__":
    sys.exit(main())
