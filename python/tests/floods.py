"""Small floods, through the command or on arrays. A known issue's test fails only at its last line."""

import subprocess
from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
import rasterio
from conftest import COMMAND, PATIENCE

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")

CLOSED = 'terrain = "dem.asc"\nedges = "closed"\n'


def centres(rows, cols, cell_m):
    return np.meshgrid(cell_m * (np.arange(cols) + 0.5), cell_m * (np.arange(rows)[::-1] + 0.5))


def on_array(ground, cell_m, duration_s, pixels=1, **keys):
    """A flood with closed edges, in this process. With more `pixels` along a cell it is sub-grid."""
    terrain = ll.flood.Raster(ground, cell_m)
    if pixels > 1:
        terrain = {"files": terrain, "cell_m": pixels * cell_m, "subgrid": True}
    return ll.flood.run({"terrain": terrain, "duration_s": duration_s, "edges": "closed", **keys}, threads=1)


def write_grid(rows, cols, cell_m, value, name="dem.asc"):
    x, y = centres(rows, cols, cell_m)
    header = f"ncols {cols}\nnrows {rows}\nxllcorner 0\nyllcorner 0\ncellsize {cell_m}\nNODATA_value -9999"
    np.savetxt(name, value(x, y) + 0.0 * x, "%.6g", header=header, comments="")


def attempt(name, duration_s, keys):
    Path(f"{name}.toml").write_text(f"duration_s = {duration_s}\n{keys}")
    words = [COMMAND, "run", "--sequential", "--out", name, "flood", f"{name}.toml"]
    return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE)


def solve(name, duration_s, keys):
    attempt(name, duration_s, keys).check_returncode()
    return Path(name)


def mended(keys: str) -> str:
    """A scenario that doesn't say where water may leave, with the lines that its refusal proposes."""
    why, edges, *tables, _ = attempt("refused", 60, keys).stderr.split("\n\n")
    assert "must say where water may leave" in why
    return "\n".join([edges, keys, *tables])


def cells(file):
    with rasterio.open(file) as raster:
        return raster.read(1)


def is_refused(why, ground, cell_m, **keys):
    try:
        on_array(ground, cell_m, 1, **keys)
    except ValueError as refusal:
        assert why in str(refusal)
        return True
    return False


def assert_same_results(one, other):
    """The maps, readings and volumes of two `ll.flood.Result`s."""

    def bits(arrays):
        return {name: values.tobytes() for name, values in arrays.items()}

    assert one.maps and bits(one.maps) == bits(other.maps) and one.transform == other.transform
    assert {name: bits(it) for name, it in one.readings.items()} == {
        name: bits(it) for name, it in other.readings.items()
    }
    assert (one.volume, one.picture, [*one.members]) == (other.volume, other.picture, [*other.members])
    for name, member in one.members.items():
        assert_same_results(member, other.members[name])
