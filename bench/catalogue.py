"""Writes a catalogue of small storms on one catchment, whose costs have a long tail.

python3 bench/catalogue.py FOLDER --events 5000
ledgerline run --out OUT flood FOLDER/scenario.toml
"""

import argparse
from pathlib import Path

import numpy as np

CELL_M = 20
LONGEST_MINUTES = 72 * 60


def terrain(dice: np.random.Generator, rows: int, cols: int) -> np.ndarray:
    """A winding valley that falls to the east, with hills of all sizes on its sides."""
    y, x = np.mgrid[:rows, :cols] * float(CELL_M)
    waves = np.hypot(*np.meshgrid(np.fft.fftfreq(cols), np.fft.fftfreq(rows)))
    hills = np.fft.ifft2(np.fft.fft2(dice.normal(size=(rows, cols))) / np.maximum(waves, 0.02) ** 2.5).real
    aside = abs(y - rows * CELL_M * (0.5 + 0.15 * np.sin(x / 500)))
    bed: np.ndarray = 100 - 0.008 * x + 0.04 * aside + hills / hills.std() * np.minimum(0.3 + aside / 200, 4)
    return bed


def event(dice: np.random.Generator, number: int, minutes: float) -> str:
    """Most are short showers. Lengths are log-normal and depths follow a power law, so a few are long and heavy."""
    length_s = 60 * round(min(max(dice.lognormal(np.log(minutes), 1.0), 5), LONGEST_MINUTES))
    peak_mm_h = min(8 * (1 + dice.pareto(1.6)), 150)
    rates = (peak_mm_h * dice.dirichlet(np.full(4, 2.0)) * 4).round(1)
    rain = [[length_s * part // 4, float(rate)] for part, rate in enumerate(rates)] + [[length_s, 0]]
    return f'[[member]]\nname = "e{number:04}"\nduration_s = {2 * length_s}\nrain_mm_h = {rain}\n'


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--events", type=int, default=5000)
    parser.add_argument("--side", type=int, default=160, help="the terrain's rows; it has a quarter more columns")
    parser.add_argument("--minutes", type=float, default=25, help="the median storm's length")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    dice, (rows, cols) = np.random.default_rng(options.seed), (options.side, options.side * 5 // 4)
    options.folder.mkdir(parents=True, exist_ok=True)
    head = f"ncols {cols}\nnrows {rows}\nxllcorner 0\nyllcorner 0\ncellsize {CELL_M}"
    np.savetxt(options.folder / "bed.asc", terrain(dice, rows, cols), fmt="%.2f", header=head, comments="")
    keys = 'terrain = "bed.asc"\nmanning = 0.05\ninfiltration_mm_h = 4\nmaps = ["max_depth"]\n'
    events = (event(dice, number, options.minutes) for number in range(options.events))
    (options.folder / "scenario.toml").write_text(keys + "".join(events))


if __name__ == "__main__":
    main()
