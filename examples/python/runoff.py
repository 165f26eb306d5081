"""A spring floods a valley, by the local inertial equations. The results are `maps.zarr` and `series.csv`.

    pip install rasterio
    python runoff.py --make-terrain valley.tif
    ledgerline run --out out runoff.py valley.tif

Your own terrain is a GeoTIFF in metres, with square cells. Give `--spring` and `--gauge` on it.
"""

import argparse
import sys

import ledgerline as ll
import numpy as np
import rasterio
from numpy.typing import NDArray

GRAVITY, MANNING, DRY_M, WALL_M = 9.81, 0.04, 1e-3, 1e4
DEPTH, EAST, SOUTH = range(3)


def discharge(q: NDArray[np.float64], h: ll.Read, z: ll.Read, dt: float, dx: float) -> None:
    """Updates the flow per metre of width from each column to the next. A face takes at most a quarter of a cell."""
    level = z + h
    deep = np.maximum(level[:, :-1], level[:, 1:]) - np.maximum(z[:, :-1], z[:, 1:])
    old, wet = q[:, :-1], np.maximum(deep, DRY_M)
    pushed = old - GRAVITY * wet * dt * np.diff(level) / dx
    new = pushed / (1 + GRAVITY * dt * MANNING**2 * abs(old) / wet ** (7 / 3))
    most = h * dx / (4 * dt)
    old[:] = np.where(deep > DRY_M, np.clip(new, -most[:, 1:], most[:, :-1]), 0)


@ll.kernel
def step(water: ll.Update, bed: ll.Read, dt: float, dx: float) -> None:
    h, east, south = water
    discharge(east, h, bed, dt, dx)
    discharge(south.T, h.T, bed.T, dt, dx)
    h[1:-1, 1:-1] -= dt / dx * (np.diff(east[1:-1, :-1]) + np.diff(south[:-1, 1:-1], axis=0))


@ll.kernel
def pour(water: ll.Update, at: tuple[int, ...], depth: float) -> None:
    water[at] += depth


@ll.kernel
def record(water: ll.Read, at: tuple[int, ...], depths: ll.Update, row: int) -> None:
    depths[row] = water[at]


@ll.kernel
def measure(water: ll.Read, part: ll.Fill) -> None:
    part[0] = water[DEPTH, 1:-1, 1:-1].sum()


def make_terrain(path: str) -> None:
    """A valley of 10 m cells that falls to the east, in UTM zone 12."""
    row, col = np.ogrid[:50, :90]
    heights = 1000 - 0.02 * col + 0.004 * (row - 25) ** 2
    place = {"crs": "EPSG:32612", "transform": rasterio.Affine(10, 0, 270_000, 0, -10, 5_195_000)}
    with rasterio.open(path, "w", "GTiff", 90, 50, 1, dtype="float32", **place) as file:
        file.write(heights, 1)


def read_terrain(cells: NDArray[np.float64], block: tuple[slice, ...]) -> None:
    """Each owner reads only its own blocks. Nodata is a wall."""
    with rasterio.open(args.terrain) as file:
        window = tuple((side.start, side.stop) for side in block)
        cells[:] = file.read(1, window=window, masked=True, out_dtype="float64").filled(WALL_M)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("terrain")
parser.add_argument("--make-terrain", action="store_true", help="write the terrain, and stop")
parser.add_argument("--spring", type=float, nargs=2, default=(270_105, 5_194_745), metavar=("X", "Y"))
parser.add_argument("--gauge", type=float, nargs=2, default=(270_455, 5_194_745), metavar=("X", "Y"))
parser.add_argument("--inflow", type=float, default=10, help="cubic metres a second")
parser.add_argument("--minutes", type=int, default=30)
parser.add_argument("--steps", type=int, default=60, help="time steps a minute; deep water and small cells need more")
parser.add_argument("--block", type=int, default=32, help="cells along each side of a block")
args = parser.parse_args()
if args.make_terrain:
    make_terrain(args.terrain)
    sys.exit()

with rasterio.open(args.terrain) as terrain, ll.Flow() as flow:
    (dx, dy), dt = terrain.res, 60 / args.steps
    if dx != dy:
        raise ValueError(f"{args.terrain} has cells of {dx} by {dy}, and they must be square")
    bed = flow.grid("bed", terrain.shape, block=args.block, init=read_terrain, boundary=WALL_M)
    water = flow.grid("water", (3, *terrain.shape), block=args.block)
    spring, gauge = water.cell(*terrain.index(*args.spring)), water.cell(*terrain.index(*args.gauge))
    depths, stored = flow.tile("depths", args.minutes, group=gauge), flow.reduction("stored", water)
    units = {"time": "s", "bed": "m", "depth": "m", "east": "m2 s-1", "south": "m2 s-1"}
    maps = flow.dataset("maps", terrain.transform, terrain.crs, units)

    volumes = []
    for minute in range(1, args.minutes + 1):
        for _ in range(args.steps):
            spring.visit(pour, spring.at(DEPTH), args.inflow * dt / dx**2)
            water.sweep(step, bed, dt, dx)
        gauge.visit(record, gauge.at(DEPTH), depths, minute - 1)
        water.sweep(measure, stored.parts)
        volumes.append(flow.read(stored.sum()).item() * dx**2)
        if minute % 10 == 0 or minute == args.minutes:
            maps.export_now(60 * minute, depth=(water, DEPTH))
        flow.progress(minute / args.minutes)

    maps.export(bed=bed, east=(water, EAST), south=(water, SOUTH))
    rows = enumerate(zip(flow.read(depths), volumes, strict=True), 1)
    lines = "".join(f"{60 * minute},{depth},{volume}\n" for minute, (depth, volume) in rows)
    flow.write_file("series.csv", "time_s,gauge_depth_m,volume_m3\n" + lines)
