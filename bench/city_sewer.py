#!/usr/bin/env python3
"""Writes a SWMM network that drains a terrain, to time a flood with a sewer. It needs numpy and rasterio.

Manholes lie on a square lattice. Each drains to its lowest neighbour, 2 m under the ground, or else to an outfall.
Pipes are sized for some rain, so a heavier storm surcharges them.
"""

import argparse
import importlib
import math
from pathlib import Path

import numpy as np

DIAMETERS = [0.15, 0.225, 0.3, 0.375, 0.45, 0.6, 0.75, 0.9, 1.2, 1.5, 2.1, 3.0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("terrain")
    parser.add_argument("pipes", type=int)
    parser.add_argument("out", type=Path)
    parser.add_argument("--mm-h", type=float, default=25)
    parser.add_argument("--lake", help="a raster of first depths, under which manholes are sealed")
    given = parser.parse_args()
    rasterio = importlib.import_module("rasterio")
    with rasterio.open(given.terrain) as raster:
        bed, transform = raster.read(1), raster.transform
    lake = rasterio.open(given.lake).read(1) if given.lake else np.zeros_like(bed)
    gap = math.sqrt(bed.size / given.pipes)
    rows, cols = (np.arange(gap / 2, side, gap).astype(int) for side in bed.shape)
    ground, gap_m = bed[np.ix_(rows, cols)].astype(float), gap * transform.a
    m3_s = np.full(ground.shape, gap_m**2 * given.mm_h / 3.6e6)
    text: dict[str, list[str]] = {key: [] for key in ("JUNCTIONS", "OUTFALLS", "CONDUITS", "XSECTIONS", "COORDINATES")}
    for at in np.argsort(-ground, axis=None):
        row, col = divmod(int(at), len(cols))
        name, invert = f"{row}_{col}", ground[row, col] - 2
        around = [(row + down, col + right) for down, right in ((0, 1), (1, 0), (0, -1), (-1, 0))]
        low = min((it for it in around if 0 <= it[0] < len(rows) and 0 <= it[1] < len(cols)), key=ground.__getitem__)
        to, fall = f"{low[0]}_{low[1]}", ground[row, col] - ground[low]
        if fall > 0:
            m3_s[low] += m3_s[row, col]
        else:
            to, fall = f"out{name}", 0.01 * gap_m
            text["OUTFALLS"].append(f"{to} {invert - fall:.3f} FREE")
        capacity = 0.3117 * math.sqrt(max(fall / gap_m, 0.002)) / 0.013
        size = next((it for it in DIAMETERS if capacity * it ** (8 / 3) > m3_s[row, col]), DIAMETERS[-1])
        x, y = transform * (cols[col] + 0.5, rows[row] + 0.5)
        text["JUNCTIONS"].append(f"{name} {invert:.3f} 2 0 {99 if lake[rows[row], cols[col]] > 0 else 0}")
        text["COORDINATES"].append(f"{name} {x} {y}")
        text["CONDUITS"].append(f"{name} {name} {to} {gap_m:.1f} 0.013 0 0")
        text["XSECTIONS"].append(f"{name} CIRCULAR {size} 0 0 0")
    sections = "".join(f"[{key}]\n" + "\n".join(lines) + "\n" for key, lines in text.items())
    given.out.write_text(f"[OPTIONS]\nFLOW_UNITS CMS\nFLOW_ROUTING DYNWAVE\n{sections}")


if __name__ == "__main__":
    main()
