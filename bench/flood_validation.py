#!/usr/bin/env python3
"""flood_validation.py LEDGERLINE DATA PICTURE: three published floods, solved with the defaults, printed and drawn.

Needs numpy, rasterio and matplotlib. bench/README.md says what the folder DATA holds, and where it comes from.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
import rasterio
from matplotlib.axes import Axes
from matplotlib.colors import LightSource
from numpy.typing import NDArray

Cells = NDArray[np.float64]


def solve(command: str, folder: Path, scenario: str) -> Path:
    (folder / "scenario.toml").write_text(scenario)
    subprocess.run([command, "run", "--out", "out", "flood", "scenario.toml"], cwd=folder, check=True)
    return folder / "out"


def cells(path: Path) -> Cells:
    with rasterio.open(path) as raster:
        return np.asarray(raster.read(1, masked=True).astype(float).filled(np.nan))


def compare(place: Path, out: Path, rival: str, chart: Axes, errors: Axes) -> None:
    """Draws the greatest depths, and the errors of the peak levels at the observed marks."""
    x, y, observed, theirs = np.loadtxt(place / "marks.csv", delimiter=",", skiprows=1).T
    bed, depth = cells(place / "terrain.tif"), cells(out / "max_depth.tif")
    with rasterio.open(place / "terrain.tif") as terrain:
        ours = np.array([(bed + depth)[terrain.index(*point)] for point in zip(x, y, strict=True)])
        (west, south, east, north), cell_m = terrain.bounds, terrain.res[0]
    shade = LightSource().hillshade(np.nan_to_num(bed, nan=np.nanmin(bed)), dx=cell_m, dy=cell_m)
    extent = (west, east, south, north)
    chart.imshow(np.where(np.isnan(bed), np.nan, shade), cmap="gray", vmin=-0.3, extent=extent)
    water = chart.imshow(np.where(depth > 0.05, depth, np.nan), cmap="YlGnBu", vmin=0, extent=extent)
    plt.colorbar(water, ax=chart, label="greatest depth, m", shrink=0.7)
    chart.plot(x, y, "r.")
    chart.set(title=place.name.title(), xticks=[], yticks=[])
    for name, levels, style in (("Ledgerline", ours, "o"), (rival, theirs, "x")):
        label = f"{name}: RMSE {np.sqrt(np.mean((levels - observed) ** 2)):.3g} m"
        print(place.name, label, levels.round(2))
        errors.plot(range(1, len(x) + 1), levels - observed, style, label=label)
    errors.axhline(0, color="gray", linewidth=0.5)
    errors.set(xlabel="mark", ylabel="peak level less observed, m", xticks=range(1, len(x) + 1, 2))
    errors.legend()


def merewether(place: Path) -> str:
    disc = [(east, north) for east in range(-9, 10) for north in range(-9, 10) if east**2 + north**2 < 100]
    inflows = "".join(
        f"[[inflow]]\nx = {382265 + east}\ny = {6354280 + north}\nm3_s = {19.7 / len(disc)}\n" for east, north in disc
    )
    rasters = f'terrain = "{place}/terrain.tif"\nmanning = "{place}/manning.tif"\n'
    return f'{rasters}edges = "free"\nduration_s = 1000\n{inflows}'


def malpasset(place: Path) -> str:
    rasters = f'terrain = "{place}/terrain.tif"\ninitial_depth = "{place}/initial_depth.tif"\n'
    return f'{rasters}manning = 0.033\nedges = "closed"\nduration_s = 3000\n'


def agency_test_3(command: str, data: Path, folder: Path, profile: Axes, gauges: Axes) -> None:
    x = np.arange(2.5, 300, 5)
    along, heights = np.loadtxt(data / "ea3_bed.csv", delimiter=",", skiprows=1).T
    bed = np.interp(x, along, heights)
    header = "ncols 60\nnrows 20\nxllcorner 0\nyllcorner 0\ncellsize 5"
    np.savetxt(folder / "bed.asc", np.tile(bed, (20, 1)), fmt="%.5f", header=header, comments="")
    scenario = """terrain = "bed.asc"
        manning = 0.01
        edges = "closed"
        duration_s = 900
        output_every_s = 2
        inflow = [{ line = [[0, 0], [0, 100]], m3_s = [[5, 0], [15, 65.5], [25, 65.5], [35, 0]] }]
        gauge = [{ name = "first", x = 150.1, y = 50.1 }, { name = "second", x = 250.1, y = 50.1 }]"""
    out = solve(command, folder, scenario)
    profile.fill_between(x, bed, bed + cells(out / "depth.tif")[10], label="water after 900 s")
    profile.plot(x, bed + cells(out / "max_depth.tif")[10], ":", label="greatest level")
    profile.plot(x, bed, "k", label="bed")
    profile.set(title="Environment Agency test 3", xlabel="x, m", ylabel="level, m")
    profile.legend()
    time_s, first, second = np.loadtxt(out / "gauges.csv", delimiter=",", skiprows=1).T
    print(f"test 3: the ponds end at {bed[30] + first[-1]:.3f} m and {bed[50] + second[-1]:.3f} m")
    gauges.plot(time_s, bed[30] + first, label="first pond")
    gauges.plot(time_s, bed[50] + second, label="second pond")
    gauges.axhspan(9.795, 9.835, color="0.9", label="published final levels, second pond")
    gauges.set(xlabel="time, s", ylabel="level, m")
    gauges.legend()


def main(command: str, data: Path, picture: Path) -> None:
    figure, (top, bottom) = plt.subplots(2, 3, figsize=(14, 7.5), layout="constrained")
    with tempfile.TemporaryDirectory() as scratch:
        for column, (scenario, rival) in enumerate(((merewether, "TUFLOW"), (malpasset, "TELEMAC"))):
            place = data / scenario.__name__
            compare(place, solve(command, Path(scratch), scenario(place)), rival, top[column], bottom[column])
        agency_test_3(command, data, Path(scratch), top[2], bottom[2])
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    main(str(Path(sys.argv[1]).resolve()), Path(sys.argv[2]).resolve(), Path(sys.argv[3]))
