"""The flood solver as a function of arrays.

result = ll.flood.run({"terrain": ll.flood.Raster(heights, 2.0), "rain_mm_h": 50, "duration_s": 3600})
deepest = np.nanmax(result.maps["max_depth"])
"""

import csv
import dataclasses
import io
import json
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._native import Error, allow_flood_solver, solve_flood
from ._process import LAUNCHED
from ._scenario import Document, Raster

__all__ = ["FailedInPart", "Raster", "Result", "run"]


@dataclasses.dataclass(eq=False, repr=False)
class Result:
    """What the command would write as files. Maps and tables have those files' names, without the ending."""

    maps: dict[str, NDArray[np.float32]] = dataclasses.field(default_factory=dict)
    """Such as "max_depth" and "depth_003600s". Row 0 is the northernmost, and NaN is nodata."""
    transform: tuple[float, ...] = ()
    """Where the maps lie, in rasterio's order."""
    readings: dict[str, dict[str, NDArray[Any]]] = dataclasses.field(default_factory=dict)
    """The columns of "gauges", "levels", "sections", "culverts" and "structures". Each of those also has "time_s".
    The tables "receptors" and "fit" have a "name" instead."""
    volume: dict[str, Any] = dataclasses.field(default_factory=dict)
    """Such as "rain_m3" and "stored_m3"."""
    boundaries: dict[str, Any] = dataclasses.field(default_factory=dict)
    """The open stretches and what has passed them, as GeoJSON."""
    members: dict[str, "Result"] = dataclasses.field(default_factory=dict)
    """An ensemble's members, and the groups that `reduce` has joined."""
    notes: list[str] = dataclasses.field(default_factory=list)
    """What the command's summary would point out. An ensemble has those of all its members."""
    report: dict[str, Any] = dataclasses.field(default_factory=dict)
    """The solver's other figures, such as "steps"."""

    def __repr__(self) -> str:
        return (
            f"Result(maps={[*self.maps]}, readings={[*self.readings]}, members={[*self.members]}, notes={self.notes})"
        )


class FailedInPart(Error):
    """Some of an ensemble's members have failed."""

    result: Result
    """The results of the others."""


def run(scenario: Mapping[str, object], *, threads: int | None = None) -> Result:
    """Solves a flood in this process, with the bits that `ledgerline run flood` gives. It leaves no file.

    `scenario` has the keys of a scenario file. A raster is a path, a `Raster`, or a plain array on the terrain's grid.
    Bad input raises `ValueError`, and a flood that can't be solved `ll.Error`.

    It uses all cores. Under the command, whose nodes have the cores, it uses one. `threads` overrules both.
    """
    if not isinstance(scenario, Mapping):
        raise TypeError(f"the scenario must be a dict, and not {scenario!r:.60}. Read a file with tomllib.load")
    if threads is not None and threads < 1:
        raise ValueError(f"`threads` is {threads}, and must be at least 1")
    allow_flood_solver()
    document = Document(scenario)
    try:
        files, fields = solve_flood(document.text(), threads or (1 if LAUNCHED else None))
    except (ValueError, Error) as error:
        raise (Error if isinstance(error, Error) else ValueError)(document.explain(str(error))) from None
    result = Result(report=json.loads(fields))
    result.notes = [document.explain(note) for note in result.report.pop("notes", [])]
    for path, content in files.items():
        folder, _, name = path.rpartition("/")
        _take(result.members.setdefault(folder, Result()) if folder else result, name, content)
    if "error" in result.report:
        failure = FailedInPart(result.report["error"])
        failure.result = result
        raise failure
    return result


def _take(result: Result, file: str, content: Any) -> None:
    name, _, ending = file.rpartition(".")
    if ending == "tif":
        result.maps[name], gdal = content
        result.transform = tuple(gdal[place] for place in (1, 2, 0, 4, 5, 3))
    elif ending == "csv":
        result.readings[name] = _columns(content.decode())
    elif file == "volume.json":
        result.volume = json.loads(content)
    elif file == "boundaries.geojson":
        result.boundaries = json.loads(content)


def _columns(text: str) -> dict[str, NDArray[Any]]:
    """The table has each number's shortest exact digits, so nothing is lost. Names and dates stay text."""
    columns: dict[str, NDArray[Any]] = {}
    for heading, *cells in zip(*csv.reader(io.StringIO(text, newline="")), strict=True):
        if (heading in ("name", "kind") and "time_s" not in columns) or any(":" in cell for cell in cells[:1]):
            columns[heading] = np.array([_unmarked(cell) for cell in cells])
        else:
            values = np.array([float(cell or "nan") for cell in cells])
            columns[_unmarked(heading)] = values if heading == "time_s" else values.astype(np.float32)
    return columns


def _unmarked(name: str) -> str:
    """The mark that keeps a spreadsheet from running a name as a formula is no part of the name."""
    return name[1:] if name.startswith("'") and name[1:].lstrip().startswith(("=", "+", "-", "@")) else name
