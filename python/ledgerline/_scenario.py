"""Turns a dict into the text of a scenario file. The solver's own reader then checks it, as it would a file."""

import contextlib
import dataclasses
import datetime
import fcntl
import functools
import hashlib
import json
import os
import re
import shutil
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from . import _labels
from ._dataset import Crs
from ._kept import State
from ._labels import Grid
from ._native import MemoryInput, flood_grid, unit_ratio
from ._process import LAUNCHED

# Under these keys, an array of rows and columns is a raster. Elsewhere it is a list of pairs or points.
_RASTER_KEYS = {"terrain", "raster", "manning", "infiltration_mm_h", "initial_depth"}
_RAIN = "rain_mm_h"
# Under these, a table with headings is read as its CSV file would be.
_TABLE_KEYS = {_RAIN, "m3_s", "level_m", "observed", "opening", "speed_m_s", "from_deg", "rating"}
# The unit of a key's numbers, by the end of its name.
_UNITS = {"_mm_h": "mm/h", "m3_s": "m3/s", "_m_s": "m/s", "_s": "s", "_mm": "mm", "_m": "m", "initial_depth": "m"}
_UNITS |= {"terrain": "m", "raster": "m", "opening": "share", "from_deg": "degrees"}
_SAY_WHERE = "Say where it lies, with ll.flood.Raster(values, transform=...)"

_KEEP_IN_A_FILE = r", and the file declares no nodata value\. If it is (.*), write -9999 for the (\d+) in this command"
_KEEP_IN_AN_ARRAY = r". If \2 marks a gap, write NaN in its place. If it is \1, write \2.001"

# The keys and indices that lead to a value.
_Keys = tuple[str | int, ...]


@dataclasses.dataclass(frozen=True, eq=False)
class Raster:
    """An array of rows and columns, and where it lies. NaN and masked cells are nodata.

    Give either `cell_size`, with the `west` and `south` edges if those are not 0, or rasterio's `transform`. With
    `cell_size`, row 0 is the northernmost. Lengths are in the unit of the `crs`, which is by default the terrain's.
    If that has none, they are metres. The unit and the coordinates that an array of xarray's states are followed.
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


def _key(keys: _Keys) -> str:
    """The key that says what a value is."""
    return next(key for key in reversed(keys) if isinstance(key, str) and key not in ("file", "files"))


def _unit_of_key(keys: _Keys, stated: str) -> str | None:
    """The unit in which the solver takes a number there."""
    key = _key(keys)
    if key in _TABLE_KEYS - {"rating"} and keys[-1] == 0 and isinstance(keys[-2], int):
        return "s"
    if key in ("rating", "observed"):
        return "m3/s" if unit_ratio(stated, "m3/s") else "m"
    return next((unit for ending, unit in _UNITS.items() if key.endswith(ending)), None)


def _sorted(table: Mapping[Any, object], keys: _Keys) -> list[tuple[str, object]]:
    """Equal dicts give one text. The terrain comes first, since plain arrays take their place from it."""
    items = [(str(key), value) for key, value in table.items()]
    # A matrix names its members in its order, and `reduce` takes its steps in its own.
    is_ordered = "reduce" in keys or (keys[:1] == ("matrix",) and len(keys) < 3)
    return items if is_ordered else sorted(items, key=lambda item: (item[0] != "terrain", item[0]))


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

    def __init__(self, scenario: Mapping[str, object], folder: Path = Path()) -> None:
        """Its relative paths count from `folder`."""
        if not isinstance(scenario, Mapping):
            raise TypeError(f"the scenario must be a dict, and not {scenario!r:.60}. Read a file with tomllib.load")
        self._scenario, self._folder = scenario, folder
        self._inputs: dict[int, tuple[object, MemoryInput, _Keys]] = {}
        self._endings: dict[str, str] = {}
        # What messages call the scenario and those inputs, once they have been written to files.
        self._name = "scenario"
        self._written: dict[str, _Keys] = {}
        # The terrain's cells, and whether an array of it starts elsewhere than in the north-west.
        self._grid: tuple[Grid, bool] | None = None
        # The terrain's array, if its Raster has put it elsewhere than its coordinates say.
        self._moved_terrain: _labels.Cells | None = None
        self._lines: list[tuple[str, _Keys]] = []

    def text(self) -> str:
        """The TOML. Each key has a line, and so has each table of a list."""
        self._lines.clear()
        for key, value in _sorted(self._scenario, ()):
            start = f"{_quoted(key)} = "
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
                try:
                    shutil.rmtree(_inputs_of(place), ignore_errors=True)
                except BaseException:
                    # An interruption waits for the end of this.
                    shutil.rmtree(_inputs_of(place), ignore_errors=True)
                    raise

    def _write_inputs(self, text: str, file: Path) -> str:
        """Returns the text that names them."""
        folder, self._name = _inputs_of(file), file.name
        names: dict[str, str] = {}
        for _, held, keys in self._inputs.values():
            # Equal arrays are one file, whether or not they are one object.
            if (digest := held.digest()) not in names:
                names[digest] = f"{folder.name}/{len(names)}.{self._endings[held.path]}"
                folder.mkdir(exist_ok=True)
                held.write(folder.parent / names[digest])
                self._written[names[digest]] = keys
            text = text.replace(_quoted(held.path), _quoted(names[digest]))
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
                return _quoted(os.fsdecode(value))
            case datetime.date():
                return value.isoformat()
            case Raster():
                return self._held(value, keys, "array", lambda: self._placed(value, keys))
            case State():
                return self._held(value, keys, "results", value._as_results)
            case Mapping():
                if (keys[0], len(keys)) in (("member", 2), ("matrix", 3)):
                    self._check_member(value, keys)
                given = [(key, it) for key, it in _sorted(value, keys) if it is not None]
                return "{" + ", ".join(f"{_quoted(key)} = {self._value(it, (*keys, key))}" for key, it in given) + "}"
            case list() | tuple() | range():
                return "[" + ", ".join(self._value(item, (*keys, i)) for i, item in enumerate(value)) + "]"
        return self._array(value, keys)

    def _check_member(self, member: Mapping[str, object], keys: _Keys) -> None:
        """A `None` takes a key away. A member can only set keys, so it would keep the scenario's value."""
        for key, value in member.items():
            if value is None and self._scenario.get(key) is not None:
                raise ValueError(
                    f"{_label((*keys, key))} is None, but a member can't take the scenario's `{key}` away. "
                    "Give it a value, such as 0, or set that key only in the members that have it"
                )

    def _array(self, value: Any, keys: _Keys) -> str:
        """Any array or table."""
        what, key, unit = _label(keys), _key(keys), _labels.unit_of(value)
        if table := _labels.columns(value, is_a_series=key in _TABLE_KEYS):
            if unit:
                raise ValueError(f"{what} states the unit `{unit}` for all its columns. Put it in a heading instead")
            if key in _TABLE_KEYS:
                return self._held(value, keys, "csv", lambda: MemoryInput.file(_labels.as_csv(table)))
            if not _RASTER_KEYS & {*keys}:
                return self._value(_labels.as_points(table), keys)
        if not hasattr(value, "__array__"):
            raise ValueError(f"{what} is {value!r:.60}. Give numbers, text, paths, lists, dicts or arrays")
        shape = np.shape(value)
        if keys[-1] == _RAIN and len(shape) > 1 and shape[1:] != (2,):
            raise ValueError(f"{what} needs a time for each frame: give [(0, first), (300, second), ...]")
        if len(shape) > 1 and keys[-1] != _RAIN and {_RAIN, *_RASTER_KEYS} & set(keys):
            return self._held(value, keys, "array", lambda: self._on_the_terrain(value, keys))
        array = _labels.numbers(value, what)
        if array.dtype.kind in "mM":
            raise ValueError(f"{what} is {value!r:.60}. Give numbers, text, paths, lists, dicts or arrays")
        if unit and (wanted := _unit_of_key(keys, unit)):
            _labels.refuse_a_stale_unit(value, wanted, what)
            converted = _labels.in_unit(array, unit, wanted, what)
            if converted is not array and shape and key in _TABLE_KEYS:
                raise ValueError(f"{what} states the unit `{unit}` for both its columns. Give {wanted}")
            array = converted
        return self._value(array.tolist(), keys)

    def _held(self, value: object, keys: _Keys, ending: str, make: Callable[[], MemoryInput]) -> str:
        """The path of a value's copy, which is made once."""
        if id(value) not in self._inputs:
            held = make()
            self._inputs[id(value)], self._endings[held.path] = (value, held, keys), ending
        return _quoted(self._inputs[id(value)][1].path)

    def _cells(self, array: object, keys: _Keys) -> _labels.Cells:
        """A unit in the scenario overrules the array's, so that one can't be in doubt then."""
        holder: Any = self._scenario
        is_overruled = keys[0] == "terrain" and holder.get("vertical_unit") is not None
        for key in keys[:-1]:
            holder = (
                {str(name): it for name, it in holder.items()}[str(key)] if isinstance(holder, Mapping) else holder[key]
            )
            is_overruled |= isinstance(holder, Mapping) and holder.get("unit") is not None
        wanted = _unit_of_key(keys, "")
        if not is_overruled:
            _labels.refuse_a_stale_unit(array, wanted, _label(keys))
        cells = _labels.cells(array, _label(keys))
        # No roughness, class or share is a length. Such an array has its unit from the terrain that it was made like.
        is_left_over = wanted is None and _labels.may_be_stale(array) and unit_ratio(cells.unit, "m") is not None
        return cells._replace(unit="") if is_left_over else cells

    def _placed(self, raster: Raster, keys: _Keys) -> MemoryInput:
        """The place that it is given overrules its array's coordinates, but those still say which way it runs."""
        cells = self._cells(raster.values, keys)
        grid = Grid(cells.values.shape, _transform(raster, len(cells.values), keys))
        crs = raster.crs or "" if raster.crs is None or isinstance(raster.crs, str) else raster.crs.to_wkt()
        values, is_vouched_for = (found := cells.on(grid)) or (cells.values, False)
        if found is None and cells.runs_against(grid.transform):
            raise ValueError(
                f"{_label(keys)} has coordinates that run the other way than its Raster. Sort it by them, or give the "
                "Raster the place that they have"
            )
        if keys[0] == "terrain" and str(_labels.attributes(raster.values).get("positive")).lower() == "down":
            if _labels.may_be_stale(raster.values):
                raise ValueError(
                    f"{_label(keys)} has the attribute `positive` = 'down', but may have been turned over since it got "
                    "that. Give heights, and take the attribute away"
                )
            values = -values.astype(np.float64)
        if keys == ("terrain",):
            self._grid = grid, grid.transform[1] < 0 or grid.transform[5] > 0
            self._moved_terrain = cells if found is None else None
        return MemoryInput.raster(values, grid.transform, crs or (cells.crs if is_vouched_for else ""), cells.unit)

    def _on_the_terrain(self, array: object, keys: _Keys) -> MemoryInput:
        """It lies where its coordinates say, and with none it has the terrain's cells."""
        what = _label(keys)
        cells, (grid, is_flipped) = self._cells(array, keys), self._terrains_grid(keys)
        if self._moved_terrain is not None and (beside := cells.beside(self._moved_terrain)) is not None:
            return MemoryInput.raster(beside, grid.transform, "", cells.unit)
        if (found := cells.on(grid)) is None:
            if (transform := cells.own_transform()) is None:
                raise ValueError(
                    f"{what} has coordinates that are neither the terrain's, nor an even x and y in its system. "
                    + _SAY_WHERE
                )
            return MemoryInput.raster(cells.values, transform, cells.crs, cells.unit)
        values, is_vouched_for = found
        if is_flipped and not is_vouched_for:
            raise ValueError(
                f"{what} could be in the order of the terrain's array, or start in the north-west as maps do. "
                + _SAY_WHERE
            )
        if values.shape != tuple(grid.shape):
            raise ValueError(
                f"{what} has the shape {values.shape}, and the terrain {tuple(grid.shape)}. "
                "Say where it lies, with ll.flood.Raster(values, cell_size, west=..., south=...)"
            )
        return MemoryInput.raster(values, grid.transform, cells.crs, cells.unit)

    def _terrains_grid(self, asker: _Keys) -> tuple[Grid, bool]:
        if asker[0] == "terrain" or self._scenario.get("terrain") is None:
            raise ValueError("scenario['terrain'] must be a path, or ll.flood.Raster(heights, cell_size)")
        if self._grid is None:
            given = [(key, it) for key in ("terrain", "vertical_unit") if (it := self._scenario.get(key)) is not None]
            lines = [f"{key} = {self._value(value, (key,))}" for key, value in given]
            text = "\n".join([*lines, "duration_s = 1", "edges = 'closed'"])
            place, is_flipped = flood_grid(text, self._folder, not LAUNCHED)
            self._grid = Grid(*place), is_flipped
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
