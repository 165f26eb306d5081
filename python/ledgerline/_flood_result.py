"""A flood's result files as arrays and tables."""

import csv
import dataclasses
import io
import json
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import cached_property
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from ._files import Files
from ._kept import State
from ._native import Error, read_map

_T = TypeVar("_T")
_Table = dict[str, NDArray[Any]]


@dataclasses.dataclass(eq=False, repr=False)
class Result:
    """What the command would write as files. Maps and tables have those files' names, without the ending."""

    __module__ = "ledgerline.flood"

    maps: Mapping[str, NDArray[np.float32]] = dataclasses.field(default_factory=dict)
    """Such as "max_depth" and "depth_003600s". Row 0 is the northernmost, and NaN is nodata."""
    transform: tuple[float, ...] = ()
    """Where the maps lie, in rasterio's order."""
    readings: Mapping[str, _Table] = dataclasses.field(default_factory=dict)
    """The columns of "gauges", "levels", "sections", "culverts" and "structures". Each of those also has "time_s".
    Tables with a row for each place, such as "receptors" and "fit", have a "name" instead."""
    volume: dict[str, Any] = dataclasses.field(default_factory=dict)
    """Such as "rain_m3" and "stored_m3"."""
    boundaries: dict[str, Any] = dataclasses.field(default_factory=dict)
    """The open stretches and what has passed them, as GeoJSON."""
    members: Mapping[str, "Result"] = dataclasses.field(default_factory=dict)
    """An ensemble's members, and the groups that `reduce` has joined."""
    notes: list[str] = dataclasses.field(default_factory=list)
    """What the command's summary would point out. An ensemble has those of all its members."""
    report: dict[str, Any] = dataclasses.field(default_factory=dict)
    """The solver's other figures, such as "steps"."""
    state: State | None = None
    """With `keep_state`, what another scenario's `continue_from` takes."""
    picture: bytes | None = None
    """The greatest depth over shaded terrain, as a PNG. A notebook shows it."""

    def __repr__(self) -> str:
        return (
            f"Result(maps={[*self.maps]}, readings={[*self.readings]}, members={[*self.members]}, notes={self.notes})"
        )

    def _repr_png_(self) -> bytes | None:
        return self.picture


class FailedInPart(Error):
    """Some of an ensemble's members have failed."""

    __module__ = "ledgerline.flood"

    result: Result
    """The results of the others."""


def checked(result: Result, error: str | None) -> Result:
    """Raises the `error` of an ensemble that has failed in part."""
    if error is not None:
        failure = FailedInPart(error)
        failure.result = result
        raise failure
    return result


class _OnDemand(Mapping[str, _T], Generic[_T]):
    """Makes each value when it is first asked for."""

    def __init__(self, keys: Collection[str], make: Callable[[str], _T]) -> None:
        self._keys, self._make = dict.fromkeys(keys), make
        self._made: dict[str, _T] = {}

    def __getitem__(self, key: str) -> _T:
        if key not in self._keys:
            raise KeyError(key)
        if key not in self._made:
            self._made[key] = self._make(key)
        return self._made[key]

    def __contains__(self, key: object) -> bool:
        return key in self._keys

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __len__(self) -> int:
        return len(self._keys)

    def __repr__(self) -> str:
        return f"<read on demand: {', '.join(self)}>"


class _Folder:
    """The results' own folder, or a member's. It refers to no `Result`, so that one's files go as soon as it does."""

    def __init__(self, files: Files, path: str, names: Collection[str]) -> None:
        self.files, self.path, self.names = files, path, names
        self.transform: tuple[float, ...] = ()

    def stems(self, ending: str) -> list[str]:
        return [name.removesuffix(ending) for name in self.names if name.endswith(ending) and "/" not in name]

    def read(self, name: str) -> bytes:
        return self.files.read([self.path + name])[0] if name in self.names else b""

    def map(self, name: str) -> NDArray[np.float32]:
        cells, gdal = read_map(f"{self.path}{name}.tif", self.read(f"{name}.tif"))
        self.transform = tuple(gdal[place] for place in (1, 2, 0, 4, 5, 3))
        return cells

    def table(self, name: str) -> _Table:
        """The file has each number's shortest exact digits, so nothing is lost. Names and dates stay text."""
        columns: _Table = {}
        text = io.StringIO(self.read(f"{name}.csv").decode(), newline="")
        for heading, *cells in zip(*csv.reader(text), strict=True):
            if (heading in ("name", "kind") and "time_s" not in columns) or any(":" in cell for cell in cells[:1]):
                columns[heading] = np.array([_unmarked(cell) for cell in cells])
            else:
                values = np.array([float(cell or "nan") for cell in cells])
                columns[_unmarked(heading)] = values if heading == "time_s" else values.astype(np.float32)
        return columns

    def members(self) -> dict[str, "_Folder"]:
        inside: dict[str, list[str]] = {}
        for member, slash, name in (name.partition("/") for name in self.names):
            if slash and not (member == "state" and "state/state.json" in self.names):
                inside.setdefault(member, []).append(name)
        return {member: _Folder(self.files, f"{member}/", names) for member, names in inside.items()}


def _unmarked(name: str) -> str:
    """The mark that keeps a spreadsheet from running a name as a formula is no part of the name."""
    return name[1:] if name.startswith("'") and name[1:].lstrip().startswith(("=", "+", "-", "@")) else name


class LazyResult(Result):
    """It reads each file when that is first needed. `explain` rewords a note."""

    def __init__(self, files: Files | _Folder, explain: Callable[[str], str] = str) -> None:
        self._folder = files if isinstance(files, _Folder) else _Folder(files, "", dict.fromkeys(files.names))
        self._explain = explain
        self.maps = _OnDemand(self._folder.stems(".tif"), self._folder.map)
        self.readings = _OnDemand(self._folder.stems(".csv"), self._folder.table)
        self.members = {name: LazyResult(folder) for name, folder in self._folder.members().items()}

    @cached_property
    def transform(self) -> tuple[float, ...]:  # type: ignore[override]
        if not self._folder.transform:
            next(iter(self.maps.values()), None)
        return self._folder.transform

    @cached_property
    def volume(self) -> dict[str, Any]:  # type: ignore[override]
        return dict(json.loads(self._folder.read("volume.json") or "{}"))

    @cached_property
    def boundaries(self) -> dict[str, Any]:  # type: ignore[override]
        return dict(json.loads(self._folder.read("boundaries.geojson") or "{}"))

    @cached_property
    def notes(self) -> list[str]:  # type: ignore[override]
        return [] if self._folder.path else [*map(self._explain, self._folder.files.report.get("notes", []))]

    @cached_property
    def report(self) -> dict[str, Any]:  # type: ignore[override]
        return {} if self._folder.path else {key: it for key, it in self._folder.files.report.items() if key != "notes"}

    @cached_property
    def state(self) -> State | None:  # type: ignore[override]
        return State._among(self._folder.files, self._folder.path, self._folder.names)

    @cached_property
    def picture(self) -> bytes | None:  # type: ignore[override]
        return self._folder.read("max_depth.png") or None

    def __reduce__(self) -> tuple[Any, ...]:
        return Result, self._fields()

    def whole(self) -> Result:
        """One that has read everything."""
        return Result(*self._fields())

    def _fields(self) -> tuple[Any, ...]:
        members = {name: it.whole() for name, it in self.members.items() if isinstance(it, LazyResult)}
        read = {"maps": dict(self.maps), "readings": dict(self.readings), "members": members}
        return tuple(read.get(field.name, getattr(self, field.name)) for field in dataclasses.fields(Result))
