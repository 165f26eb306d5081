#!/usr/bin/env python3
"""Floods as a modeler has them: terrain files, stated boundaries, and forcing that changes. They are made from a seed.

`flood_sites.py FOLDER` writes them all, for flood_pair.py or any other timing. It needs numpy and rasterio.
"""

import argparse
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import rasterio
from storms import Cells

NODATA = -9999.0
HOUR_S = 3600


@dataclass
class Site:
    folder: Path
    random: np.random.Generator

    def noise(self, rows: int, cols: int, smoothness: float) -> Cells:
        """A field of unit variance, whose amplitudes fall as this power of the wave number."""
        waves = np.hypot(np.fft.fftfreq(rows)[:, None], np.fft.rfftfreq(cols)).clip(4 / max(rows, cols))
        field = np.fft.irfft2(np.fft.rfft2(self.random.normal(size=(rows, cols))) / waves**smoothness)
        return np.asarray((field - field.mean()) / field.std())

    def hills(self, rows: int, cols: int, cell_m: float) -> Cells:
        """Side valleys that drain to a main one, which falls to the east."""
        row, col = np.indices((rows, cols))
        aside = np.abs(row - rows / 2 - 0.06 * rows * np.sin(9 * col / cols))
        ridges = np.abs(self.noise(rows, cols, 2.4)) * np.minimum(aside, 40)
        return np.asarray(100 + cell_m * (0.004 * (cols - col) + 0.03 * aside + 0.0001 * rows * ridges))

    def raster(self, name: str, cells: Cells, cell_m: float) -> str:
        rows, cols = cells.shape
        place = rasterio.Affine(cell_m, 0, 0, 0, -cell_m, rows * cell_m)
        shape = {"tiled": True, "compress": "deflate", "nodata": NODATA}
        with rasterio.open(self.folder / name, "w", "GTiff", cols, rows, 1, None, place, "float32", **shape) as out:
            out.write(np.nan_to_num(cells, nan=NODATA).astype(np.float32), 1)
        return f'"{name}"'


def radar(site: Site) -> str:
    """Two hours of radar frames, five minutes apart, whose storm crosses a clipped catchment that soaks."""
    side, cell_m, pixels, frames = 1600, 10, 64, 24
    row, col = np.indices((side, side)) / side - 0.5
    is_outside = np.hypot(1.15 * row, 0.92 * (col - 0.06)) + 0.015 * site.noise(side, side, 2.6) > 0.47
    terrain = site.raster("bed.tif", np.where(is_outside, np.nan, site.hills(side, side, cell_m)), cell_m)
    showers, across = site.noise(pixels, 4 * pixels, 2.2), np.arange(pixels) / pixels
    spells = []
    for frame in range(frames):
        band = np.exp(-(((across - 1.4 * frame / frames + 0.2) / 0.25) ** 2))
        mm_h = (45 + 30 * np.roll(showers, 3 * frame, 1)[:, :pixels]) * band - 3
        file = site.raster(f"radar{frame}.tif", mm_h.clip(0).round(1), side * cell_m / pixels)
        spells.append(f"[{300 * frame}, {file}]")
    return f"""terrain = {terrain}
duration_s = {3 * HOUR_S}
rain_mm_h = [{", ".join(spells)}, [{300 * frames}, 0]]
infiltration_mm_h = {{ model = "green-ampt", conductivity_mm_h = 3.4, suction_mm = 89, deficit = 0.2 }}
"""


def tide(site: Site) -> str:
    """A surge on a tide, with the sea in the east. The dike in front of the polder fails in three places, late."""
    rows, cols, cell_m, dike = 768, 1024, 20, 800
    col = np.indices((rows, cols))[1]
    bed = np.where(col < dike, 0.004 * (dike - col) - 0.5, -0.035 * (col - dike)) + 0.25 * site.noise(rows, cols, 2)
    times_s = np.arange(0, 14 * HOUR_S + 1, 600)
    levels_m = 1.5 * np.sin(2 * np.pi * times_s / 44700) + 3.5 * np.exp(-(((times_s / HOUR_S - 11) / 3) ** 2))
    terrain = site.raster("bed.tif", bed, cell_m)
    sea = site.raster("sea.tif", np.where(col < dike, 0, -bed).clip(0), cell_m)
    x, third_m = dike * cell_m, rows * cell_m / 3
    dikes = "".join(
        f"[[weir]]\nline = [[{x}, {part * third_m}], [{x}, {(part + 1) * third_m}]]\ncrest_m = 4.5\n"
        f"breach = {{ time_s = {hour * HOUR_S}, duration_s = 1800, x = {x}, y = {(part + 0.5) * third_m}, "
        "width_m = 120 }\n"
        for part, hour in enumerate((10, 11, 12))
    )
    return f"""terrain = {terrain}
initial_depth = {sea}
manning = 0.03
duration_s = {times_s[-1]}
edges = "closed"
[[level]]
edge = "east"
level_m = {np.column_stack([times_s, levels_m.round(3)]).tolist()}
{dikes}"""


def week(site: Site) -> str:
    """A week's flood on a wide, slow floodplain. One scour hole, 30 m deep and a few cells across, sets the step."""
    rows, cols, cell_m = 256, 640, 30
    row, col = np.indices((rows, cols))
    aside = np.abs(row - rows / 2 - 25 * np.sin(np.pi * col / 80) * np.sin(np.pi * col / cols))
    bumps = 0.2 * site.noise(rows, cols, 2) * ((cols - 20 - col) / 40).clip(0, 1)
    bed = 50 - 0.0002 * cell_m * col + 0.02 * aside - 2.5 * np.exp(-((aside / 5) ** 2)) + bumps
    bed -= 30 * np.exp(-((aside / 2.5) ** 2) - ((col - 240) / 2.5) ** 2)
    middle_m, day_s = rows * cell_m / 2, 24 * HOUR_S
    return f"""terrain = {site.raster("bed.tif", bed, cell_m)}
manning = 0.05
duration_s = {7 * day_s}
output_every_s = 900
edges = "closed"
[[boundary]]
edge = "east"
kind = "free"
slope = 0.0002
[[inflow]]
line = [[15, {middle_m - 600}], [15, {middle_m + 600}]]
m3_s = [[0, 100], [{2 * day_s}, 1500], [{3 * day_s}, 1400], [{7 * day_s}, 150]]
"""


def members(site: Site) -> str:
    """A hundred storms on one small catchment."""
    storms = zip(site.random.uniform(20, 100, 100).round(1), site.random.choice([900, 1800, 2700], 100), strict=True)
    tables = "".join(
        f'[[member]]\nname = "m{number}"\nrain_mm_h = [[0, {mm_h}], [{rain_s}, 0]]\n'
        for number, (mm_h, rain_s) in enumerate(storms)
    )
    return f"terrain = {site.raster('bed.tif', site.hills(320, 320, 10), 10)}\nduration_s = {HOUR_S}\n{tables}"


SITES: dict[str, Callable[[Site], str]] = {"radar": radar, "tide": tide, "week": week, "members": members}


def write(name: str, seed: int, folder: Path) -> Path:
    """Writes a flood's files into a folder of its name, and returns its scenario."""
    site = Site(folder / name, np.random.default_rng([seed, *name.encode()]))
    site.folder.mkdir(parents=True, exist_ok=True)
    path = site.folder / f"{name}.toml"
    path.write_text(SITES[name](site), encoding="utf-8")
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=5)
    options = parser.parse_args()
    for name in SITES:
        print(write(name, options.seed, options.folder))


if __name__ == "__main__":
    main()
