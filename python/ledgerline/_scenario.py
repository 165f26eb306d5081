"""Turns a dict into the text of a scenario file. The solver's own reader then checks it, as it would a file."""

import contextlib
import dataclasses
import datetime
import fcntl
import functools
import glob
import hashlib
import json
import os
import re
import shutil
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._dataset import Crs
from ._kept import State
from ._native import MemoryInput, flood_grid, is_flipped
from ._values import with_mask

# Under these keys, an array of rows and columns is a raster. Elsewhere it is a list of pairs or points.
_RASTER_KEYS = {"terrain", "raster", "manning", "infiltration_mm_h", "initial_depth"}
_RAIN = "rain_mm_h"

_KEEP_IN_A_FILE = r", and the file declares no nodata value\. If it is (.*), write -9999 for the (\d+) in this command"
_KEEP_IN_AN_ARRAY = r". If \2 marks a gap, write NaN in its place. If it is \1, write \2.001"

# The keys and indices that lead to a value.
_Keys = tuple[str | int, ...]


@dataclasses.dataclass(frozen=True, eq=False)
class Raster:
    """An array of rows and columns, and where it lies. NaN and masked cells are nodata.

    Give either `cell_size`, with the `west` and `south` edges if those are not 0, or rasterio's `transform`. With
    `cell_size`, row 0 is the northernmost. Lengths are in the unit of the `crs`, which is by default the terrain's.
    If that has none, they are metres.
    """

    values: ArrayLike
    cell_size: float | None = None
    _: dataclasses.KW_ONLY
    west: float = 0.0
    south: float = 0.0
    transform: Sequence[float] | None = None
    crs: Crs | str | None = None
    """Text such as "EPSG:27700", WKT, or a CRS of rasterio's or pyproj's."""


def _label(keys: _Keys) -> str:
    return "scenario" + "".join(f"[{key!r}]" for key in keys)


def _quoted(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)


def _cells(values: ArrayLike, keys: _Keys) -> NDArray[Any]:
    """The values in C's order, and in a type that the solver reads."""
    has_masked_rows = isinstance(values, list | tuple) and any(map(np.ma.isMaskedArray, values))
    array = np.ma.array(values) if has_masked_rows else with_mask(values)
    if array.ndim != 2 or not array.size or array.dtype.kind not in "biuf":
        raise ValueError(
            f"{_label(keys)} has {array.dtype} in the shape {array.shape}. Give rows and columns of numbers"
        )
    if np.ma.is_masked(array):
        array = np.ma.filled(array.astype(np.float32 if array.dtype == np.float32 else np.float64), np.nan)
    return np.require(array, array.dtype if array.dtype in (np.uint8, np.float32) else np.float64, ["C", "A", "E"])


def _is_labelled_otherwise(array: Any) -> bool:
    """Whether it is an array of xarray's whose own y rises, or whose x falls. Whole numbers may just count."""
    axes = (np.asarray(array.coords.get(name, ())) for name in getattr(array, "dims", ()))
    steps = [np.diff(axis[:2]).sum() if axis.dtype.kind == "f" else 0 for axis in axes]
    return bool(steps) and (steps[0] > 0 or steps[1] < 0)


def _transform(raster: Raster, rows: int, keys: _Keys) -> list[float]:
    """GDAL's six numbers."""
    if raster.cell_size is not None and raster.cell_size > 0 and raster.transform is None:
        size = float(raster.cell_size)
        return [raster.west, size, 0, float(raster.south) + rows * size, 0, -size]
    numbers = [] if raster.transform is None else [*raster.transform][:6]
    if len(numbers) < 6 or raster.cell_size is not None or raster.west or raster.south:
        raise ValueError(f"{_label(keys)} needs either a `cell_size` above 0, or only rasterio's `transform`")
    return [numbers[place] for place in (2, 0, 1, 5, 3, 4)]


class Document:
    """A scenario's text, and the copies of its arrays and states, which the text can name while this exists."""

    def __init__(self, scenario: Mapping[str, object]) -> None:
        if not isinstance(scenario, Mapping):
            raise TypeError(f"the scenario must be a dict, and not {scenario!r:.60}. Read a file with tomllib.load")
        self._scenario = scenario
        self._inputs: dict[int, tuple[object, MemoryInput, _Keys]] = {}
        # What messages call the scenario and those inputs, once they have been written to files.
        self._name = "scenario"
        self._written: dict[str, _Keys] = {}
        self._grid: tuple[Sequence[int], Sequence[float], str] | None = None
        self._terrains: list[str] = []
        self._lines: list[tuple[str, _Keys]] = []

    def text(self) -> str:
        """The TOML. Each key has a line, and so has each table of a list."""
        self._lines.clear()
        # The terrain comes first, since plain arrays take their place from it.
        for key, value in sorted(self._scenario.items(), key=lambda item: item[0] != "terrain"):
            start = f"{_quoted(str(key))} = "
            if isinstance(value, list | tuple) and all(isinstance(item, Mapping) for item in value):
                tables = [(self._value(table, (key, i)) + ",", (key, i)) for i, table in enumerate(value)]
                self._lines += [(start + "[", (key,)), *tables, ("]", (key,))]
            elif value is not None:
                self._lines.append((start + self._value(value, (key,)), (key,)))
        return "\n".join(line for line, _ in self._lines)

    def write(self, file: Path) -> None:
        """Writes a scenario file, with its arrays and states in a folder beside it."""
        file.write_text(self._write_inputs(self.text(), file), "utf-8")

    @contextlib.contextmanager
    def in_working_folder(self) -> Iterator[Path]:
        """A scenario file for the time being. It lies where the dict's paths count from.

        It is named by its contents, since a token or a store knows a job by its files' names too.
        """
        text = named = self.text()
        for _, held, _ in self._inputs.values():
            named = named.replace(held.path, held.digest())
        file = Path(f".scenario-{hashlib.sha256(named.encode()).hexdigest()[:16]}.toml")
        place = file.absolute()
        with _alone_with(place):
            try:
                file.write_text(self._write_inputs(text, file), "utf-8")
                yield file
            finally:
                shutil.rmtree(_inputs_of(place), ignore_errors=True)

    def _write_inputs(self, text: str, file: Path) -> str:
        """Returns the text that names them."""
        folder, self._name = _inputs_of(file), file.name
        for number, (value, held, keys) in enumerate(self._inputs.values()):
            name = f"{number}.{'results' if isinstance(value, State) else 'array'}"
            folder.mkdir(exist_ok=True)
            held.write(folder / name)
            self._written[f"{folder.name}/{name}"] = keys
            text = text.replace(_quoted(held.path), _quoted(f"{folder.name}/{name}"))
        return text + "\n"

    def explain(self, message: str) -> str:
        """Puts the dict's keys in place of the lines and files that a message of the solver names."""
        return self.explanation()(message)

    def explanation(self) -> Callable[[str], str]:
        """The same as a function, which keeps no array."""
        files = self._written or {held.path: keys for _, held, keys in self._inputs.values()}
        return functools.partial(_explain, self._name, [keys for _, keys in self._lines], files)

    def _value(self, value: object, keys: _Keys) -> str:
        match value:
            case bool() | np.bool_():
                return "true" if value else "false"
            case int() | np.integer() if not isinstance(value, np.timedelta64):
                return str(int(value))
            case float() | np.floating():
                return repr(float(value))
            case str() | os.PathLike():
                return self._file(os.fsdecode(value), keys)
            case datetime.date():
                return value.isoformat()
            case Raster():
                return self._raster(value, keys)
            case State():
                if id(value) not in self._inputs:
                    self._inputs[id(value)] = value, value._as_results(), keys
                return _quoted(self._inputs[id(value)][1].path)
            case Mapping():
                given = [(str(key), item) for key, item in value.items() if item is not None]
                return "{" + ", ".join(f"{_quoted(key)} = {self._value(it, (*keys, key))}" for key, it in given) + "}"
            case list() | tuple() | range():
                return "[" + ", ".join(self._value(item, (*keys, i)) for i, item in enumerate(value)) + "]"
        if not hasattr(value, "__array__") or (array := np.asanyarray(value)).dtype.kind in "mM":
            raise ValueError(f"{_label(keys)} is {value!r:.60}. Give numbers, text, paths, lists, dicts or arrays")
        if keys[-1] == _RAIN and array.ndim > 1 and array.shape[1:] != (2,):
            raise ValueError(f"{_label(keys)} needs a time for each frame: give [(0, first), (300, second), ...]")
        if array.ndim > 1 and keys[-1] != _RAIN and {_RAIN, *_RASTER_KEYS} & set(keys):
            return self._raster(value, keys)
        return self._value(array.tolist(), keys)

    def _raster(self, value: Any, keys: _Keys) -> str:
        if id(value) not in self._inputs:
            transform: Sequence[float]
            if isinstance(value, Raster):
                cells = _cells(value.values, keys)
                transform = _transform(value, len(cells), keys)
                crs = value.crs or "" if value.crs is None or isinstance(value.crs, str) else value.crs.to_wkt()
                if keys == ("terrain",):
                    # A system may have a unit of heights, which says nothing of another array's values.
                    self._grid = cells.shape, transform, ""
            else:
                cells, (shape, transform, crs) = _cells(value, keys), self._terrains_grid(keys)
                if _is_labelled_otherwise(value):
                    raise ValueError(
                        f"{_label(keys)} has coordinates that don't start in the north-west, as an array's rows and "
                        "columns must. Sort it, or say where it lies, with ll.flood.Raster(values, transform=...)"
                    )
                if cells.shape != tuple(shape):
                    raise ValueError(
                        f"{_label(keys)} has the shape {cells.shape}, and the terrain {tuple(shape)}. "
                        "Say where it lies, with ll.flood.Raster(values, cell_size, west=..., south=...)"
                    )
            self._inputs[id(value)] = value, MemoryInput.raster(cells, transform, crs), keys
        return self._file(self._inputs[id(value)][1].path, keys)

    def _file(self, text: str, keys: _Keys) -> str:
        if keys[0] == "terrain":
            self._terrains.append(text)
        return _quoted(text)

    def _terrains_grid(self, asker: _Keys) -> tuple[Sequence[int], Sequence[float], str]:
        if asker[0] == "terrain" or self._scenario.get("terrain") is None:
            raise ValueError("scenario['terrain'] must be a path, or ll.flood.Raster(heights, cell_size)")
        if any(is_flipped(file) for text in self._terrains for file in _files_of(text)):
            raise ValueError(
                f"{_label(asker)} could be in the order of the terrain's array, or start in the north-west as maps do. "
                "Say where it lies, with ll.flood.Raster(values, transform=...)"
            )
        if self._grid is None:
            given = [(key, it) for key in ("terrain", "vertical_unit") if (it := self._scenario.get(key)) is not None]
            lines = [f"{key} = {self._value(value, (key,))}" for key, value in given]
            self._grid = *flood_grid("\n".join([*lines, "duration_s = 1", "edges = 'closed'"])), ""
        return self._grid


def _explain(name: str, lines: Sequence[_Keys], files: Mapping[str, _Keys], message: str) -> str:
    def of_line(match: re.Match[str]) -> str:
        return "".join(map(_label, lines[int(match[1]) - 1 :][:1])) or "scenario"

    for file, keys in files.items():
        if file in message:
            # No command of GDAL's can mend an array.
            message = message.replace(file, _label(keys)).partition(". Make a usable copy with:")[0]
            message = re.sub(_KEEP_IN_A_FILE, _KEEP_IN_AN_ARRAY, message)
    message = message.replace(name, "scenario")
    message = message.replace("relative to the scenario file", "relative to the working folder")
    return re.sub(r"scenario: line (\d+)", of_line, message).replace(", above the first [table]", "")


def _inputs_of(file: Path) -> Path:
    return file.with_name(f"{file.stem}-inputs")


@contextlib.contextmanager
def _alone_with(file: Path) -> Iterator[None]:
    """Makes a file, keeps out all others who ask for it here, and deletes it."""
    while True:
        with file.open("a") as held:
            # On a file system without locks, two who write the same bytes can still fail each other, but no more.
            with contextlib.suppress(OSError):
                fcntl.flock(held, fcntl.LOCK_EX)
            # The one before has deleted the file that this one waited for.
            if os.fstat(held.fileno()).st_nlink:
                try:
                    yield
                finally:
                    file.unlink(missing_ok=True)
                    # A child that was forked meanwhile would keep the lock.
                    with contextlib.suppress(OSError):
                        fcntl.flock(held, fcntl.LOCK_UN)
                return


def _files_of(text: str) -> list[str]:
    """Those that a path, a folder or a pattern may name."""
    pattern = f"{glob.escape(text)}/**" if Path(text).is_dir() else text
    return [text, *glob.glob(pattern, recursive=True)]  # noqa: PTH207
