#!/usr/bin/env python3
"""Lets thin water fall over random cliffs and chutes, and compares each cell with steps that are too short to slow it.

It judges slowed films. Needs numpy and rasterio. It prints a row for each flood, and fails if any is past a limit.
"""

import argparse
import random
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from flood_accuracy import cells, number, solve
from flood_shores import COLS, LEAST_M, MOST_M_S, ROWS, Shore

MOST_MM = 10
#: No film is slowed in steps that are planned for this signal.
TRUE_M_S = 60


def fall(shore: Shore) -> tuple[str, str]:
    """A sheet of water, which swells and ebbs, goes over a drop at any angle. Returns its scenario, and what it is."""
    (x, y), dice = shore.mesh(), shore.dice
    turn, drop_m, run = (
        dice.choice([0, dice.uniform(-0.7, 0.7)]),
        shore.between(5, 40),
        dice.choice([0.01, 0.01, 3, 15]),
    )
    beyond = (x - COLS / 2) * np.cos(turn) + (y - ROWS / 2) * np.sin(turn)
    slopes = shore.cell_m * (0.012 * x + shore.between(0.005, 0.1) * np.maximum(beyond, 0))
    bed = shore.between(0.002, 0.03) * shore.bumps(10) - slopes - drop_m * np.clip(beyond / run, 0, 1)
    m2_s, end_s = shore.between(0.03, 0.6), round(400 * shore.cell_m)
    m3_s, rise_s = round(m2_s * ROWS * shore.cell_m, 3), round(end_s * shore.between(0.01, 0.5))
    line = [[1.5 * shore.cell_m, 0.01], [1.5 * shore.cell_m, ROWS * shore.cell_m - 0.01]]
    inflow = f"[[inflow]]\nline = {line}\nm3_s = [[0, 0], [{rise_s}, {m3_s}], [{0.7 * end_s}, {m3_s}], [{end_s}, 0]]\n"
    outlet = '[[boundary]]\nedge = "east"\nkind = "free"\nslope = 0.05\n'
    kind = f"{drop_m:.0f} m in {run:.0f} cells at {np.degrees(turn):.0f}°, {m2_s:.2f} m²/s"
    return shore.keys(bed, end_s) + inflow + outlet, kind


def compare(command: Path, folder: Path, seed: int) -> tuple[str, bool]:
    """A row of the table, and whether it is within the limits."""
    folder.mkdir(parents=True, exist_ok=True)
    dice = np.random.default_rng(seed)
    shore = Shore(folder, dice, float(dice.choice([1, 2])), 1)
    scenario, kind = fall(shore)
    usual = solve(command, folder, "usual", scenario)
    true = solve(command, folder, "true", f"solver.max_dt_s = {shore.cell_m / TRUE_M_S}\n{scenario}")
    depths_m, speeds = ([cells(run / file) for run in (usual, true)] for file in ("max_depth.tif", "max_speed.tif"))
    mm = 1000 * np.nanmax(abs(depths_m[0] - depths_m[1]))
    m_s = abs(speeds[0] - speeds[1])[np.minimum(*depths_m) > LEAST_M].max()
    steps, redone = (number(usual / "report.json", key) for key in ("steps", "steps_redone"))
    figures = f"{np.nanmax(speeds[1]):.1f} | {mm:.1f} | {m_s:.2f} | {steps:.0f} | {redone:.0f}"
    return f"| {seed} | {kind} | {figures} |", bool(mm <= MOST_MM and m_s <= MOST_M_S)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", type=Path, help="the ledgerline command to judge")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="that of the first flood")
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, help="a folder for the scenarios and results")
    options = parser.parse_args()
    print(f"| seed | fall | fastest, m/s | depth most off, mm | speed, m/s | steps | redone |\n|{' --- |' * 7}")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:

        def row(seed: int) -> tuple[str, bool]:
            return compare(options.command, (options.keep or Path(scratch)) / str(seed), seed)

        rows = list(pool.map(row, range(options.seed, options.seed + options.count)))
    print("\n".join(line for line, _ in rows))
    past = sum(not holds for _, holds in rows)
    print(f"\n{past} of {len(rows)} floods are past a limit.")
    return int(past > 0)


if __name__ == "__main__":
    sys.exit(main())
