#!/usr/bin/env python3
"""Stirs random deep lakes, from barely to hard, and compares their levels with those of their true waves.

It judges slowed waves, so most of its lakes are long and narrow, and are stirred through shallows.
Needs numpy and rasterio. It prints a row for each kind, and fails if a level is ever further off than the limit.
"""

import argparse
import random
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import rasterio
from flood_accuracy import cells, number, solve
from numpy.typing import ArrayLike
from storms import Cells

MOST_MM = 4
#: Slowed water misses a resonance until that shows, so the error of a `swing` adds up over its periods.
MOST_SWUNG_MM = 10
#: The cells of shallows at a lake's west end, and their depth.
SHALLOWS, SHALLOW_M = 24, 0.6
GRAVITY = 9.81


@dataclass
class Lake:
    """A closed channel that runs east, and whose level is 0."""

    folder: Path
    dice: np.random.Generator

    def __post_init__(self) -> None:
        self.cell_m, self.depth_m = float(self.dice.choice([1, 2, 5, 20])), self.between(4, 40)
        self.rows, self.cols = round(self.between(2, 24)), round(self.between(80, 1000))
        self.east = np.broadcast_to(np.arange(self.cols) + 0.5, (self.rows, self.cols))
        uneven = 1 + self.dice.choice([0, 0.05]) * self.dice.uniform(-1, 1, self.east.shape)
        self.bed = -SHALLOW_M - self.depth_m * uneven * np.clip((self.east - SHALLOWS) / self.between(1, 30), 0, 1)
        self.period_s = 2 * self.cols * self.cell_m / (GRAVITY * self.depth_m) ** 0.5
        self.end_s = round(self.period_s * self.between(1.5e4, 3e4) / (3 * self.cols))
        self.area_m2 = self.rows * self.cols * self.cell_m**2

    def between(self, least: float, most: float) -> float:
        """A number whose logarithm is uniform."""
        return float(np.exp(self.dice.uniform(np.log(least), np.log(most))))

    def save(self, name: str, values: ArrayLike) -> str:
        place = rasterio.Affine(self.cell_m, 0, 0, 0, -self.cell_m, self.rows * self.cell_m)
        with rasterio.open(self.folder / name, "w", "GTiff", self.cols, self.rows, 1, None, place, "float32") as out:
            out.write(np.asarray(values, np.float32), 1)
        return f'"{name}"'

    def keys(self, level: Cells | float = 0, rest: str = "") -> str:
        keys = (
            f"terrain = {self.save('bed.tif', self.bed)}\ninitial_depth = {self.save('first.tif', level - self.bed)}\n"
        )
        keys += (
            f'duration_s = {self.end_s}\noutput_every_s = {self.end_s / 500}\nmanning = 0.02\nedges = "closed"\n{rest}'
        )
        places = np.linspace(SHALLOWS + 0.5, self.cols - 0.5, 5) * self.cell_m
        return keys + "".join(f'[[gauge]]\nname = "g{x}"\nx = {x}\ny = {self.cell_m / 2}\n' for x in places)

    def series(self, value: Callable[[Cells], Cells]) -> list[list[float]]:
        times = np.linspace(0, self.end_s, 1000)
        return np.column_stack([times, value(times)]).tolist()  # type: ignore[no-any-return]

    def inflow(self, m3_s: Callable[[Cells], Cells]) -> str:
        line = [[1.5 * self.cell_m, 0.01], [1.5 * self.cell_m, self.rows * self.cell_m - 0.01]]
        return f"[[inflow]]\nline = {line}\nm3_s = {self.series(m3_s)}\n"


def seiche(lake: Lake) -> str:
    return lake.keys(lake.between(1e-4, 2e-2) * np.cos(lake.dice.integers(1, 4) * np.pi * lake.east / lake.cols))


def tide(lake: Lake) -> str:
    height_m, period_s = lake.between(1e-3, 0.5), lake.period_s * lake.between(0.5, 50)
    levels = lake.series(lambda s: height_m * np.sin(np.pi * s / period_s) ** 2)
    return lake.keys(rest=f'[[level]]\nedge = "west"\nlevel_m = {levels}\n')


def filling(lake: Lake) -> str:
    m3_s, rise_s = lake.between(3e-3, 0.5) * lake.area_m2 / lake.end_s, lake.end_s * lake.between(0.01, 1)
    return lake.keys(rest=lake.inflow(lambda s: m3_s * np.minimum(s / rise_s, 1)))


def surge(lake: Lake) -> str:
    """It comes when the lake has long been still."""
    m3_s, half_s = lake.between(1e-2, 1) * lake.rows * lake.cell_m, lake.end_s * lake.between(2e-3, 0.05)
    return lake.keys(rest=lake.inflow(lambda s: m3_s * np.maximum(1 - abs(s - 0.6 * lake.end_s) / half_s, 0)))


def swing(lake: Lake) -> str:
    """A small inflow swells at the period of the true seiche."""
    m3_s = lake.between(3e-4, 3e-2) * lake.rows * lake.cell_m
    return lake.keys(rest=lake.inflow(lambda s: m3_s * np.sin(np.pi * s / lake.period_s) ** 2))


def pools(lake: Lake) -> str:
    """Sills part it into pools, which a tide or an inflow fills one after another."""
    lake.bed = np.where(lake.east % lake.between(12, 60) < lake.between(1, 8), -SHALLOW_M, lake.bed)
    return tide(lake) if lake.dice.random() < 0.5 else filling(lake)


def shower(lake: Lake) -> str:
    """Rain falls on one end."""
    rain = lake.save("rain.tif", lake.between(20, 300) * (lake.east < lake.cols * lake.between(0.2, 0.7)))
    return lake.keys(rest=f"rain_mm_h = [[0, 0], [{lake.end_s // 5}, {rain}], [{lake.end_s // 2}, 0]]\n")


KINDS: list[Callable[[Lake], str]] = [seiche, tide, filling, surge, swing, pools, shower]


def compare(command: Path, folder: Path, seed: int) -> list[float]:
    """The worst errors of a gauge, a greatest depth and a greatest speed, and how many times fewer steps it takes."""
    folder.mkdir(parents=True, exist_ok=True)
    lake = Lake(folder, np.random.default_rng(seed))
    scenario = KINDS[seed % len(KINDS)](lake)
    true_s = 0.85 * lake.cell_m / (2 * GRAVITY * (0.5 - lake.bed.min())) ** 0.5
    runs = (
        solve(command, folder, "usual", scenario),
        solve(command, folder, "true", f"solver.max_dt_s = {true_s}\n{scenario}"),
    )
    gauges = [np.loadtxt(run / "gauges.csv", delimiter=",", skiprows=1) for run in runs]
    depths, speeds = ([cells(run / file) for run in runs] for file in ("max_depth.tif", "max_speed.tif"))
    steps = [sum(number(run / "report.json", key) for key in ("steps", "steps_redone")) for run in runs]
    gauge_m, depth_m, m_s = (float(np.nanmax(abs(ours - right))) for ours, right in (gauges, depths, speeds))
    return [1000 * gauge_m, 1000 * depth_m, m_s, steps[1] / steps[0]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", type=Path, help="the ledgerline command to judge")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="that of the first lake")
    parser.add_argument("--count", type=int, default=140)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, help="a folder for the scenarios and results")
    options = parser.parse_args()
    seeds = np.arange(options.seed, options.seed + options.count)
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:

        def row(seed: int) -> list[float]:
            return compare(options.command, (options.keep or Path(scratch)) / str(seed), seed)

        rows = np.array(list(pool.map(row, seeds)))
    print("| kind | worst gauge, mm | greatest depth, mm | greatest speed, m/s | worst seed | times fewer steps |")
    print(f"|{' --- |' * 6}")
    for place, kind in enumerate(KINDS):
        own = seeds % len(KINDS) == place
        gauge, depth, speed, _ = rows[own].max(0)
        worst, fewer = seeds[own][rows[own, :2].max(1).argmax()], np.quantile(rows[own, 3], [0, 0.5, 1])
        steps = "{:.1f} to {:.1f}, median {:.1f}".format(*fewer[[0, 2, 1]])
        print(f"| {kind.__name__} | {gauge:.1f} | {depth:.1f} | {speed:.3f} | {worst} | {steps} |")
    holds = all(rows[:, :2].max(1) <= np.where(seeds % len(KINDS) == KINDS.index(swing), MOST_SWUNG_MM, MOST_MM))
    print("\nAll levels are within the limits." if holds else "\nA level is PAST A LIMIT.")
    return int(not holds)


if __name__ == "__main__":
    sys.exit(main())
