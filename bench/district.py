#!/usr/bin/env python3
"""Writes the inputs of a district's flood, of any size: terrain tiles, radar rain, culverts and the scenario.

A cell's height follows from its place and the seed alone, by exact arithmetic. So several machines can each write a
part of the tiles, and a smaller district is the same kind of land. It needs numpy, rasterio and netCDF4.
"""

import argparse
import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import rasterio
from numpy.typing import NDArray

Array = NDArray[Any]

CELL_M = 2.0
WEST, NORTH, CRS = 400_000.0, 5_800_000.0, "EPSG:25832"
NODATA = -9999.0
# Valleys run from north to south, and roads cross them on embankments. Each crossing can have a culvert.
VALLEYS_APART, ROADS_APART, ROAD_CELLS = 96, 96, 3
RADAR_PIXELS, FRAMES = 64, 12


@dataclass(frozen=True)
class District:
    rows: int
    cols: int
    seed: int = 1
    tile: int = 1000
    culverts: int = 1000
    duration_s: int = 1200
    block: int | None = None

    def corners(self) -> list[tuple[int, int]]:
        return [(row, col) for row in range(0, self.rows, self.tile) for col in range(0, self.cols, self.tile)]

    def contains(self, row: Any, col: Any) -> Any:
        """The outline is the grid without its four corners."""
        return abs(row / self.rows - 0.5) + abs(col / self.cols - 0.5) < 0.9

    def noise(self, row: Array, col: Array, period: int) -> Array:
        """Values from 0 to 1, drawn every `period` cells and interpolated between."""
        down, across = (np.arange(it.min() // period, it.max() // period + 2, dtype=np.uint64) for it in (row, col))
        bits = (down[:, None] << np.uint64(32)) + across + np.uint64((self.seed * 1009 + period) << 16)
        for _ in range(2):
            bits = (bits ^ bits >> np.uint64(29)) * np.uint64(0x9E3779B97F4A7C15)
        values: Array = (bits >> np.uint64(40)) / (1 << 24)
        for axis, cells in ((1, col), (0, row)):
            before, part = (cells // period - cells.min() // period).ravel(), cells % period / period
            values = values.take(before, axis) * (1 - part) + values.take(before + 1, axis) * part
        return values

    def heights(self, row: Array, col: Array) -> Array:
        land = 0.004 * (self.rows - row) + 0.06 * abs(col % VALLEYS_APART - VALLEYS_APART // 2)
        land = land + sum(m * self.noise(row, col, period) for period, m in ((700, 2.0), (60, 0.4), (7, 0.06)))
        land += 20 + 1.5 * ((row - ROADS_APART // 2) % ROADS_APART < ROAD_CELLS)
        return np.where(self.contains(row, col), np.round(land * 100) / 100, NODATA).astype("f4")

    def write_tile(self, folder: Path, corner: tuple[int, int]) -> None:
        top, left = corner
        row, col = np.ogrid[top : min(top + self.tile, self.rows), left : min(left + self.tile, self.cols)]
        heights = self.heights(row, col)
        if (heights == NODATA).all():
            return
        place = rasterio.Affine(CELL_M, 0, WEST + left * CELL_M, 0, -CELL_M, NORTH - top * CELL_M)
        form = {"count": 1, "dtype": "float32", "nodata": NODATA, "tiled": True, "compress": "zstd", "zstd_level": 1}
        size = {"height": row.size, "width": col.size}
        with rasterio.open(folder / f"{top:06}_{left:06}.tif", "w", crs=CRS, transform=place, **size, **form) as file:
            file.write(heights, 1)

    def write_radar(self, path: Path) -> None:
        """A band of heavy rain crosses the district from west to east, in steady light rain."""
        pixel_m = np.ceil(max(self.rows, self.cols) * CELL_M / RADAR_PIXELS)
        centres = (np.arange(RADAR_PIXELS) + 0.5) * pixel_m
        axes = {
            "time": (np.arange(FRAMES + 1) * self.duration_s / FRAMES, "seconds since 2024-05-01 00:00:00", "time"),
            "y": (NORTH - centres, "m", "projection_y_coordinate"),
            "x": (WEST + centres, "m", "projection_x_coordinate"),
        }
        frame, y, x = np.ogrid[: FRAMES + 1, :RADAR_PIXELS, :RADAR_PIXELS]
        band = np.maximum(0, 1 - 4 * abs((x + y / 4) / RADAR_PIXELS - 1.25 * frame / FRAMES))
        with netCDF4.Dataset(path, "w") as file:
            for name, (values, units, meaning) in axes.items():
                file.createDimension(name, len(values))
                axis = file.createVariable(name, "f8", (name,))
                axis[:] = values
                axis.setncatts({"units": units, "standard_name": meaning})
            file.createVariable("crs", "i4").setncatts({"crs_wkt": rasterio.CRS.from_string(CRS).to_wkt()})
            rain = file.createVariable("rain", "f4", tuple(axes))
            rain[:] = 10 + 70 * band
            rain.setncatts({"units": "mm/h", "grid_mapping": "crs"})

    def scenario(self) -> str:
        lines = ['terrain = "tiles"', "start = 2024-05-01T00:00:00Z", f"duration_s = {self.duration_s}"]
        lines += ['rain_mm_h = { file = "radar.nc", variable = "rain" }']
        lines += ["[solver]", f"block = {self.block}"] if self.block else []
        roads = range(ROADS_APART // 2, self.rows - 10, ROADS_APART)
        valleys = range(VALLEYS_APART // 2, self.cols - 10, VALLEYS_APART)
        crossings = [(r, c) for r in roads for c in valleys if self.contains(r - 20, c) and self.contains(r + 20, c)]
        for row, col in sorted(random.Random(self.seed).sample(crossings, min(self.culverts, len(crossings)))):
            ends = [[WEST + (col + 0.5) * CELL_M, NORTH - (row + by + 0.5) * CELL_M] for by in (-3, ROAD_CELLS + 2)]
            lines += ["[[culvert]]", f"line = {ends}", "diameter_m = 0.8"]
        return "\n".join(lines) + "\n"

    def write(self, folder: Path, part: int = 0, parts: int = 1) -> Path:
        """Writes one of so many parts of the tiles, and the other files. Returns the scenario's path."""
        (folder / "tiles").mkdir(parents=True, exist_ok=True)
        with ProcessPoolExecutor() as pool:
            list(pool.map(partial(self.write_tile, folder / "tiles"), self.corners()[part::parts]))
        self.write_radar(folder / "radar.nc")
        (folder / "district.toml").write_text(self.scenario(), encoding="utf-8")
        return folder / "district.toml"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("folder", type=Path)
    add("rows", type=int)
    add("cols", type=int)
    add("--seed", type=int, default=District.seed, help="of the terrain and the culverts' places")
    add("--tile", type=int, default=District.tile, help="cells along a file's side")
    add("--culverts", type=int, default=District.culverts, help="how many, if there are enough crossings")
    add("--duration-s", type=int, default=District.duration_s, help="of the flood")
    add("--block", type=int, help="cells along a block's side, to have many blocks on a small grid")
    add("--part", type=int, nargs=2, default=(0, 1), metavar=("K", "N"), help="write every Nth tile, from the Kth")
    args = vars(parser.parse_args())
    folder, part = args.pop("folder"), args.pop("part")
    print(District(**args).write(folder, *part))


if __name__ == "__main__":
    main()
