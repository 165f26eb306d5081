"""The flood solver as a function of arrays.

result = ll.flood.run({"terrain": ll.flood.Raster(heights, 2.0), "rain_mm_h": 50, "duration_s": 3600})
deepest = np.nanmax(result.maps["max_depth"])
"""

import json
import os
from collections.abc import Mapping
from pathlib import Path

from ._files import InFolder, InMemory
from ._flood_result import FailedInPart, LazyResult, Result, checked
from ._kept import State
from ._native import Error, allow_flood_solver, solve_flood
from ._process import LAUNCHED
from ._scenario import Document, Raster

__all__ = ["FailedInPart", "Raster", "Result", "State", "load", "run", "save"]


def run(scenario: Mapping[str, object], *, threads: int | None = None) -> Result:
    """Solves a flood in this process, with the bits that `ledgerline run flood` gives. It leaves no file.

    `scenario` has the keys of a scenario file. A raster is a path, a `Raster`, or a plain array on the terrain's grid.
    Bad input raises `ValueError`, and a flood that can't be solved `ll.Error`.

    It uses all cores. Under the command, whose nodes have the cores, it uses one. `threads` overrules both.
    """
    if threads is not None and threads < 1:
        raise ValueError(f"`threads` is {threads}, and must be at least 1")
    allow_flood_solver()
    document = Document(scenario)
    try:
        files, fields = solve_flood(document.text(), threads or (1 if LAUNCHED else None), not LAUNCHED)
    except (ValueError, Error) as error:
        raise (Error if isinstance(error, Error) else ValueError)(document.explain(str(error))) from None
    result = LazyResult(InMemory(files, json.loads(fields)), document.explain).whole()
    return checked(result, result.report.get("error"))


def save(scenario: Mapping[str, object], file: str | os.PathLike[str]) -> None:
    """Writes a dict as a scenario file for the command, with its arrays and states in a folder beside it.

    As in any scenario file, relative paths then count from the file's folder.
    """
    Document(scenario, Path(file).parent).write(Path(file))


def load(folder: str | os.PathLike[str]) -> Result:
    """The flood that the command has left in `folder`. Each file is read and checked when it is first used."""
    files = InFolder(Path(folder).absolute())
    return checked(LazyResult(files), files.report.get("error"))
