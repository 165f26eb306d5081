#!/usr/bin/env python3
"""Solves channels that bend or are at a slant to the grid, and prints how much too deep each would be if it were long.

The figures are in percent of Manning's depth, and go by the friction between two reaches. It needs numpy and rasterio.
"""

import argparse
import itertools
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import rasterio
from storms import Cells


class Flow(NamedTuple):
    """A channel's uniform flow, and how much of it is solved."""

    width_m: float
    depth_m: float
    manning: float
    slope: float
    length_m: float
    duration_s: float


FLOWS = {
    "river": Flow(100, 2.61, 0.035, 2e-4, 1800, 12000),
    "concrete": Flow(10, 1.5, 0.015, 6e-4, 600, 2500),
    "chute": Flow(10, 1, 0.015, 5e-3, 600, 900),
}
#: The bed in normal depths, by the distance from the middle in half widths. Weirs stand on a flat bed.
SHAPES: dict[str, Callable[[Cells], Cells]] = {
    "walls": lambda aside: 4.0 * (aside > 1),
    "weirs": lambda aside: 4.0 * (aside > 1),
    "berms": lambda aside: 0.8 * (aside > 0.5) + 3.2 * (aside > 1),
    "steep": lambda aside: np.clip((aside - 0.925) / 0.15, 0, 8 / 3),
    "blurred": lambda aside: 3 * np.clip((aside - 0.9) / 0.3, 0, 1),
    "trapezoid": lambda aside: np.clip((aside - 0.6) / 0.4, 0, 4),
    "parabola": lambda aside: np.minimum(aside**2, 4),
}


class Course(NamedTuple):
    """A channel's middle line, which starts at 0. Its places are complex: the way along it, and the way to its left."""

    turn: complex
    #: It bends to the left, unless this is 0.
    radius_m: float

    def point(self, place: Any) -> Any:
        if not self.radius_m:
            return self.turn * place
        return 1j * self.turn * (self.radius_m - (self.radius_m - place.imag) * np.exp(1j * place.real / self.radius_m))

    def place(self, point: Any) -> Any:
        if not self.radius_m:
            return point / self.turn
        spoke = self.radius_m - point / (1j * self.turn)
        return self.radius_m * ((np.angle(spoke) + 0.5) % (2 * np.pi) - 0.5) + 1j * (self.radius_m - abs(spoke))


class TooDeep(NamedTuple):
    """By how many percent a channel is."""

    if_long: float
    at_outlet: float


def too_deep(options: argparse.Namespace, shape: str, name: str, degrees: float, bend: float = 0) -> TooDeep:
    """The channel starts at some `degrees`. It may `bend` with a radius of some widths, for up to 3/4 of a circle."""
    flow, side = FLOWS[name], options.pixels
    cell_m, course = flow.width_m / options.cells, Course(np.exp(1j * np.radians(degrees)), bend * flow.width_m)
    flow = flow._replace(length_m=min(flow.length_m, 1.5 * np.pi * course.radius_m or np.inf))
    across = flow.depth_m * SHAPES[shape](np.linspace(0, 2, 20001))

    def moment(depth_m: float, power: float) -> float:
        return float(2 * flow.width_m * ((depth_m - across[across < depth_m]) ** power).sum() / across.size)

    m3_s = moment(flow.depth_m, 5 / 3) * flow.slope**0.5 / flow.manning
    middle = course.point(np.linspace(0, flow.length_m, 1000) + 0j)
    cols, rows = (side * int((np.ptp(it) + 2.5 * flow.width_m) / cell_m) for it in (middle.real, middle.imag))
    place = rasterio.Affine(cell_m / side, 0, 0, 0, -cell_m / side, rows * cell_m / side)
    x, y = place * np.meshgrid(np.arange(cols) + 0.5, np.arange(rows) + 0.5)
    start = flow.width_m * (1.2 + 1.2j) + 0.13j * cell_m * (degrees > 0) - complex(min(middle.real), min(middle.imag))
    at = course.place(x + 1j * y - start)
    bank = flow.depth_m * SHAPES[shape](2 * abs(at.imag) / flow.width_m) * (shape != "weirs")
    bed = 20 - flow.slope * at.real + bank + options.noise_m * np.random.default_rng(0).normal(size=bank.shape)
    is_in = (at.real > 0) & (at.real < flow.length_m) & (abs(at.imag) < 0.8 * flow.width_m)

    def line(along_m: float, half: float) -> list[list[float]]:
        ends = (complex(start + course.point(along_m + 1j * way * half * flow.width_m)) for way in (-1, 1))
        return [[end.real, end.imag] for end in ends]

    with tempfile.TemporaryDirectory() as folder:
        with rasterio.open(Path(folder, "bed.tif"), "w", "GTiff", cols, rows, 1, None, place, "float32", -9999) as out:
            out.write(np.where(is_in, bed, -9999).astype(np.float32), 1)
        terrain = f"{{ file = 'bed.tif', cell_m = {cell_m}, subgrid = true }}" if side > 1 else "'bed.tif'"
        scenario = f"terrain = {terrain}\nedges = 'closed'\nmanning = {flow.manning}\nduration_s = {flow.duration_s}\n"
        scenario += f"[[inflow]]\nline = {line(1.5 * cell_m, 0.4 if shape == 'weirs' else 0.5)}\nm3_s = {m3_s}\n"
        scenario += f"[[boundary]]\nline = {line(flow.length_m, 0.8)}\nkind = 'free'\nslope = {flow.slope}\n"
        for side_m in (-flow.width_m / 2, flow.width_m / 2) * (shape == "weirs"):
            wall = start + course.point(np.linspace(-cell_m, flow.length_m + cell_m, 99 if bend else 2) + 1j * side_m)
            scenario += f"[[weir]]\nline = {np.c_[wall.real, wall.imag].tolist()}\ncrest_m = 30\n"
        Path(folder, "channel.toml").write_text(scenario, encoding="utf-8")
        words = ["run", "--sequential", "--out", "out", "flood", "channel.toml"]
        subprocess.run([options.command.resolve(), *words], cwd=folder, capture_output=True, check=True)
        with rasterio.open(Path(folder, "out/depth.tif")) as raster:
            levels = raster.read(1) + bank
    is_middle = abs(at.imag) < 0.3 * flow.width_m
    reaches = (is_middle & (abs(at.real / flow.length_m - it) < 0.05) for it in (0.4, 0.8, 0.92))
    upper_m, lower_m, last_m = (levels[reach].mean() for reach in reaches)
    depth_m = float(upper_m + lower_m) / 2
    froude2 = m3_s**2 * moment(depth_m, 0) / (9.81 * moment(depth_m, 1) ** 3)
    friction = flow.slope + (upper_m - lower_m) / (0.4 * flow.length_m) * (1 - froude2)
    depths_m = np.linspace(0.2, 1.5, 131) * flow.depth_m
    normal_m = np.interp(m3_s * flow.manning / friction**0.5, [moment(it, 5 / 3) for it in depths_m], depths_m)
    return TooDeep(100 * (depth_m / float(normal_m) - 1), 100 * (float(last_m) / flow.depth_m - 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", type=Path, help="the ledgerline command")
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--flows", nargs="+", choices=FLOWS, default=list(FLOWS))
    parser.add_argument("--degrees", nargs="+", type=float, default=[0, 2, 5, 10, 20, 30, 43], help="up to 90")
    parser.add_argument("--bend", type=float, default=0, help="the radius of the middle line, in widths")
    parser.add_argument("--cells", type=int, default=10, help="across the channel")
    parser.add_argument("--pixels", type=int, default=1, help="along a cell; over 1 makes sub-grid terrain")
    parser.add_argument("--noise-m", type=float, default=0, help="the standard deviation of the bed's noise")
    parser.add_argument("--outlet", action="store_true", help="print how much too deep it is near its outlet instead")
    parser.add_argument("--jobs", type=int, default=7)
    options = parser.parse_args()
    print(f"| channel | {' | '.join(f'{it:g}°' for it in options.degrees)} |\n|{' --- |' * (len(options.degrees) + 1)}")
    with ThreadPoolExecutor(options.jobs) as pool:
        for shape, name in itertools.product(options.shapes, options.flows):
            errors = pool.map(partial(too_deep, options, shape, name, bend=options.bend), options.degrees)
            print(f"| {shape}, {name} | {' | '.join(f'{it[options.outlet]:.1f}' for it in errors)} |", flush=True)


if __name__ == "__main__":
    main()
