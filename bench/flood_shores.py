#!/usr/bin/env python3
"""Solves small random floods that wet and leave their shores, and compares each cell with much shorter steps.

The other benches judge means and hydrographs, which a few wrong cells don't move. This one judges the worst cell.
Needs numpy and rasterio. It prints the floods that are past a limit, and fails if there are any.
"""

import argparse
import math
import random
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import rasterio
from flood_accuracy import cells, solve
from storms import Cells

#: The Courant numbers of the shorter steps. A cell is wrong by what it has beyond the range of all of them, so
#: one that is touchy at any step doesn't count.
ALPHAS = (0.15, 0.3)
MOST_M_S = 0.5
#: Speeds count from a depth of 1 cm. So a cell that barely gets there has its whole speed or none, by a hair.
LEAST_M = 0.015
ROWS, COLS = 56, 88


@dataclass
class Shore:
    """A flood's folder and dice. Lengths are in cells, unless their names say otherwise."""

    folder: Path
    dice: np.random.Generator
    cell_m: float
    #: The pixels along a cell's side.
    pixels: int

    def mesh(self) -> tuple[Cells, Cells]:
        """The x and y of each pixel."""
        y, x = (np.indices((ROWS * self.pixels, COLS * self.pixels)) + 0.5) / self.pixels
        return x, ROWS - y

    def bumps(self, length: float) -> Cells:
        """A field of about that wavelength, from about -1 to 1. It may be rough from pixel to pixel too."""
        x, y = self.mesh()
        turns, lags, waves = self.dice.uniform([0, 0, 3 / length], [7, 7, 12 / length], (8, 3)).T[..., None, None]
        smooth = np.sin(waves * (x * np.cos(turns) + y * np.sin(turns)) + lags).sum(0) / 4
        return np.asarray(smooth + self.dice.choice([0, 0.1, 0.5]) * self.dice.normal(size=x.shape))

    def between(self, least: float, most: float) -> float:
        """A number whose logarithm is uniform."""
        return round(float(np.exp(self.dice.uniform(np.log(least), np.log(most)))), 4)

    def save(self, name: str, values: Cells) -> str:
        side_m = self.cell_m / self.pixels
        place = rasterio.Affine(side_m, 0, 0, 0, -side_m, ROWS * self.cell_m)
        with rasterio.open(self.folder / name, "w", "GTiff", *values.shape[::-1], 1, None, place, "float32") as out:
            out.write(values.astype(np.float32), 1)
        return f'"{name}"'

    def keys(self, bed: Cells, duration_s: float) -> str:
        terrain = self.save("bed.tif", 10 + bed)
        if self.pixels > 1:
            terrain = f"{{ files = {terrain}, cell_m = {self.cell_m}, subgrid = true }}"
        manning = self.between(0.012, 0.06)
        return f'terrain = {terrain}\nduration_s = {duration_s}\nmanning = {manning}\nedges = "closed"\n'

    def duration_s(self, depth_m: float) -> int:
        """A few thousand steps."""
        return round(self.between(1000, 6000) * self.cell_m / math.sqrt(20 * depth_m))

    def point(self, x: float, y: float) -> str:
        return f"x = {x * self.cell_m}\ny = {y * self.cell_m}\n"


def river(shore: Shore) -> str:
    """It rises up its banks, and over them."""
    x, y = shore.mesh()
    depth_m, half, slope = shore.between(1, 6), shore.between(3, 10), shore.between(1e-4, 2e-3)
    off = abs(y - ROWS / 2 - shore.between(1, 10) * np.sin(x / shore.between(8, 25)) * np.sin(np.pi * x / COLS) ** 2)
    banks = depth_m * (np.clip((off - half) / shore.between(1, 12), 0, 1) + 0.01 * off)
    bed = banks + shore.between(0.02, 0.4) * shore.bumps(shore.between(4, 20)) - slope * shore.cell_m * x
    end_s = shore.duration_s(depth_m)
    m3_s = round(2 * half * shore.cell_m * depth_m ** (5 / 3) * slope**0.5 / 0.035 * shore.between(0.5, 3), 2)
    line = [[0.5 * shore.cell_m, (ROWS / 2 + side * half) * shore.cell_m] for side in (-1, 1)]
    inflow = f"[[inflow]]\nline = {line}\nm3_s = [[0, 0], [{0.6 * end_s}, {m3_s}], [{end_s}, {0.3 * m3_s}]]\n"
    return f'{shore.keys(bed, end_s)}{inflow}[[boundary]]\nedge = "east"\nkind = "free"\nslope = {slope}\n'


def tide(shore: Shore) -> str:
    """It comes up a creek, and covers the flats."""
    x, y = shore.mesh()
    depth_m, range_m = shore.between(1, 10), shore.between(0.3, 2)
    off = abs(y - ROWS / 2 - shore.between(1, 12) * np.sin(x / shore.between(6, 20)))
    creek = np.clip((shore.between(3, 10) * (0.3 + x / COLS) - off) / shore.between(1, 5), 0, 1)
    bed = range_m * (0.9 - x / COLS + shore.between(0.05, 0.5) * shore.bumps(shore.between(4, 20))) - depth_m * creek
    end_s = shore.duration_s(depth_m + range_m)
    levels = [[end_s * k / 100, round(10 + range_m * float(np.sin(k / 30)) ** 2, 4)] for k in range(101)]
    sea = f'[[level]]\nedge = "east"\nlevel_m = {levels}\n'
    return f'{shore.keys(bed, end_s)}initial_level_m = 10\ninitial_fills = "all"\n{sea}'


def lake(shore: Shore) -> str:
    """A stream fills it."""
    x, y = shore.mesh()
    depth_m, out = shore.between(1, 15), np.hypot((x - 0.6 * COLS) / shore.between(12, 28), (y - ROWS / 2) / 16)
    bed = np.where(
        out < 1, -depth_m * np.clip((1 - out) * shore.between(1, 6), 0, 1), shore.between(0.2, 2) * (out - 1)
    )
    bed += shore.between(0.02, 0.4) * shore.bumps(shore.between(4, 20))
    end_s = shore.duration_s(depth_m)
    m3_s = round(shore.between(0.1, 1) * 2000 * shore.cell_m**2 / end_s, 3)
    inflow = f"[[inflow]]\n{shore.point(8.5, ROWS / 2 + 0.5)}m3_s = [[0, 0], [{end_s / 4}, {m3_s}]]\n"
    return f"{shore.keys(bed, end_s)}initial_level_m = 10\n{inflow}"


def terraces(shore: Shore) -> str:
    """Ponds on steps fill and spill into each other."""
    x, _ = shore.mesh()
    step_m, length = shore.between(0.3, 3), shore.between(12, 30)
    bed = step_m * (shore.between(0.3, 1.5) * shore.bumps(shore.between(10, 30)) - (x + 3 * shore.bumps(30)) // length)
    end_s = shore.duration_s(3 * step_m)
    m3_s = round(shore.between(0.3, 1) * step_m * ROWS * COLS * shore.cell_m**2 / end_s, 3)
    inflow = f"[[inflow]]\n{shore.point(6.5, ROWS / 2 + 0.5)}m3_s = [[0, 0], [{end_s / 4}, {m3_s}]]\n"
    return shore.keys(bed, end_s) + inflow


def release(shore: Shore) -> str:
    """A mound of water is let go in a basin with islands, and sloshes until it settles."""
    x, y = shore.mesh()
    depth_m, out = shore.between(0.5, 8), np.hypot(x / COLS - 0.5, y / ROWS - 0.5)
    bed = depth_m * (8 * out**2 - 1 + shore.between(0.1, 1) * shore.bumps(shore.between(6, 30)))
    level = depth_m * shore.between(0.02, 0.6) * (x < COLS * shore.between(0.3, 0.6))
    first = f"initial_depth = {shore.save('first.tif', np.maximum(level - bed, 0))}\n"
    return shore.keys(bed, shore.duration_s(depth_m)) + first


def quarry(shore: Shore) -> str:
    """Rain runs off a hill into a deep pit, and goes on after the rain."""
    x, y = shore.mesh()
    depth_m, out = shore.between(3, 30), np.hypot(x - 0.6 * COLS, y - ROWS / 2) / shore.between(6, 18)
    hill = shore.between(0.003, 0.05) * shore.cell_m * (COLS - x + 3 * shore.bumps(shore.between(6, 30)))
    level_m = round(float(hill[out < 1.2].min()) - shore.between(0.1, 2), 2)
    bed = np.where(out < 1, np.minimum(hill, level_m + 2 - (depth_m + 2) * np.clip(4 * (1 - out), 0, 1)), hill)
    end_s = 2 * shore.duration_s(depth_m)
    first = f"initial_depth = {shore.save('lake.tif', np.where(out < 1, np.maximum(level_m - bed, 0), 0))}\n"
    return f"{shore.keys(bed, end_s)}{first}rain_mm_h = [[0, {shore.between(40, 200)}], [{end_s // 2}, 0]]\n"


KINDS: list[Callable[[Shore], str]] = [river, tide, lake, terraces, release, quarry]


def beyond(out: Path, references: list[Path], file: str) -> Cells:
    """What each cell of a map has over all of the references', or under."""
    ours, *theirs = (np.nan_to_num(cells(run / file)) for run in (out, *references))
    return np.asarray(ours - np.clip(ours, np.min(theirs, 0), np.max(theirs, 0)))


def compare(command: Path, folder: Path, seed: int, pixels: int) -> tuple[str, float]:
    """A row of the table, and the most that a cell is too fast."""
    dice, kind = np.random.default_rng(seed), KINDS[seed % (len(KINDS) - (pixels > 1))]
    folder.mkdir(parents=True, exist_ok=True)
    scenario = kind(Shore(folder, dice, float(dice.choice([1, 2, 5, 10, 20])), pixels))
    references = [
        solve(command, folder, f"short{k}", f"solver.alpha = {it}\n{scenario}") for k, it in enumerate(ALPHAS)
    ]
    out = solve(command, folder, "usual", scenario)
    m_s, depths_m = (beyond(out, references, file) for file in ("max_speed.tif", "max_depth.tif"))
    m_s[~(np.min([cells(run / "max_depth.tif") for run in (out, *references)], 0) > LEAST_M)] = 0
    row, col = np.unravel_index(m_s.argmax(), m_s.shape)
    figures = f"{m_s.max():.2f} at row {row}, column {col} | {-m_s.min():.2f} | {1000 * abs(depths_m).max():.0f}"
    return f"| {seed} | {kind.__name__} | {figures} |", float(m_s.max())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", type=Path, help="the ledgerline command to judge")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="that of the first flood")
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--pixels", type=int, choices=(1, 2, 4, 8), default=1, help="along a sub-grid cell")
    parser.add_argument("--all", action="store_true", help="print every flood")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, help="a folder for the scenarios and results")
    options = parser.parse_args()
    print(f"| seed | kind | most too fast, m/s | most too slow | depth most off, mm |\n|{' --- |' * 5}")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:

        def row(seed: int) -> tuple[str, float]:
            return compare(options.command, (options.keep or Path(scratch)) / str(seed), seed, options.pixels)

        worst = []
        for line, m_s in pool.map(row, range(options.seed, options.seed + options.count)):
            worst.append(m_s)
            if options.all or m_s > MOST_M_S:
                print(line, flush=True)
    past = sum(m_s > MOST_M_S for m_s in worst)
    print(f"\n{past} of {len(worst)} floods have a cell that is over {MOST_M_S} m/s too fast.", end=" ")
    print(f"The median flood's worst has {np.median(worst):.3f}, and the worst of all {max(worst):.2f}.")
    return int(past > 0)


if __name__ == "__main__":
    sys.exit(main())
