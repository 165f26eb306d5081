"""Small floods of many kinds, on terrains made from a seed. Each writes rasters, and returns a scenario's keys."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import rasterio
from numpy.typing import NDArray

Cells = NDArray[np.float64]

ROWS, COLS = 150, 230
EAST_IS_FREE = 'edges = "closed"\n[[boundary]]\nedge = "east"\nkind = "free"\n'
BURST = "rain_mm_h = [[0, 25], [600, 90], [1200, 35], [1800, 0]]\n"


@dataclass
class Site:
    folder: Path
    random: np.random.Generator
    duration_s: int = 3600
    solver: str = ""
    cell_m: float = 10

    def noise(self, smoothness: float) -> Cells:
        """A field of unit variance, whose amplitudes fall as this power of the wave number."""
        waves = np.hypot(np.fft.fftfreq(ROWS)[:, None], np.fft.rfftfreq(COLS)).clip(0.02)
        field = np.fft.irfft2(np.fft.rfft2(self.random.normal(size=(ROWS, COLS))) / waves**smoothness)
        return np.asarray((field - field.mean()) / field.std())

    def raster(self, name: str, cells: Cells) -> str:
        transform = rasterio.Affine(self.cell_m, 0, 0, 0, -self.cell_m, ROWS * self.cell_m)
        with rasterio.open(self.folder / name, "w", "GTiff", COLS, ROWS, 1, None, transform, "float32") as out:
            out.write(cells.astype(np.float32), 1)
        return f'"{name}"'

    def valley(self, cell_m: float, slope: float, bumps: float, datum_m: float = 100) -> str:
        """It winds down to the east. `bumps` are in cells' falls, and fade out before the outlet."""
        self.cell_m = cell_m
        row, col = np.indices((ROWS, COLS))
        inland = ((COLS - 20 - col) / 20).clip(0, 1)
        axis = ROWS / 2 + 12 * inland * np.sin(col / self.random.uniform(15, 30))
        falls = COLS - col + 1.5 * np.hypot(row - axis, 4) + bumps * inland * self.noise(2)
        return f"terrain = {self.raster('bed.tif', datum_m + falls * slope * cell_m)}\n"


def hills(cell_m: float, keys: str = "", slope: float = 0.02) -> Callable[[Site], str]:
    return lambda site: site.valley(cell_m, slope, 6) + keys + BURST + EAST_IS_FREE


def paved(cell_m: float, manning: float, slope: float, bumps: float) -> Callable[[Site], str]:
    def storm(site: Site) -> str:
        site.duration_s = int(600 * cell_m**0.5)
        rain = f"rain_mm_h = [[0, 120], [{site.duration_s // 3}, 40], [{site.duration_s // 2}, 0]]\n"
        return site.valley(cell_m, slope, bumps) + f"manning = {manning}\n{rain}{EAST_IS_FREE}"

    return storm


def land_cover(site: Site) -> str:
    terrain = site.valley(5, 0.015, 5)
    manning = np.array([0.012, 0.03, 0.06, 0.2])[np.digitize(site.noise(1.5), [-0.6, 0, 0.8])]
    return f"{terrain}manning = {site.raster('n.tif', manning)}\n{BURST}{EAST_IS_FREE}"


def radar(site: Site) -> str:
    terrain = site.valley(20, 0.02, 6)
    frames = [f"[{300 * k}, {site.raster(f'rain{k}.tif', 80 * site.noise(3).clip(0))}]" for k in range(7)]
    return f"{terrain}rain_mm_h = [{', '.join(frames)}, [2100, 0]]\n{EAST_IS_FREE}"


def short_steps(site: Site) -> str:
    site.solver, site.duration_s = ", max_dt_s = 1", 7200
    return site.valley(30, 0.02, 6) + "rain_mm_h = [[0, 30], [3600, 0]]\n" + EAST_IS_FREE


def coarse(site: Site) -> str:
    site.duration_s = 21600
    return site.valley(100, 0.005, 6) + "rain_mm_h = [[0, 15], [3600, 40], [7200, 0]]\n" + EAST_IS_FREE


def river(site: Site) -> str:
    site.duration_s = 10800
    inflow = "[[inflow]]\nline = [[25, 500], [25, 1000]]\nm3_s = [[0, 20], [2400, 500], [7200, 20]]\n"
    return site.valley(10, 0.002, 6) + "manning = 0.035\n" + EAST_IS_FREE + "slope = 0.002\n" + inflow


def tide(site: Site) -> str:
    site.duration_s = 21600
    levels = [[time, round(2.5 + 1.5 * float(np.sin(time / 3000)), 4)] for time in range(0, 21601, 200)]
    keys = 'manning = 0.025\ninitial_level_m = 2.5\ninitial_fills = "all"\nedges = "closed"\n'
    return site.valley(30, 0.0008, 10, 0) + f'{keys}[[level]]\nedge = "east"\nlevel_m = {levels}\n'


def on_terrain(path: Path) -> Callable[[Site], str]:
    return lambda _: f'terrain = "{path.resolve()}"\nedges = "closed"\n{BURST}'


def soil(law: str) -> Callable[[Site], str]:
    return hills(10, f"infiltration_mm_h = {law}\n")


STORMS: dict[str, Callable[[Site], str]] = {
    "hills-3m": hills(3),
    "hills-10m": hills(10),
    "steep-10m": hills(10, slope=0.15),
    "plain-10m": hills(10, slope=0.002),
    "hills-100m": coarse,
    "short-steps-30m": short_steps,
    "paved-1m": paved(1, 0.013, 0.01, 3),
    "paved-plane-2m": paved(2, 0.011, 0.03, 0),
    "paved-5m": paved(5, 0.016, 0.01, 5),
    "gravel-2m": paved(2, 0.023, 0.04, 1),
    "land-cover": land_cover,
    "constant-soil": soil("25"),
    "horton": soil('{ model = "horton", initial_mm_h = 70, final_mm_h = 10, decay_per_h = 4 }'),
    "green-ampt": soil('{ model = "green-ampt", conductivity_mm_h = 6.5, suction_mm = 167, deficit = 0.3 }'),
    "radar": radar,
    "river": river,
    "tide": tide,
}
