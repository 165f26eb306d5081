"""A flood's result files as arrays and tables."""

import csv
import dataclasses
import io
import json
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from ._files import Files, InMemory, listed, read_once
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
    """Some of an ensemble's members have failed, or a program has lost some of its results."""

    __module__ = "ledgerline.flood"

    result: Any
    """What the call would have returned: the results of the others."""


def checked(result: _T, error: str | None) -> _T:
    """Raises the `error` of a run that has failed in part."""
    if error is not None:
        failure = FailedInPart(error)
        failure.result = result
        raise failure
    return result


class _OnDemand(Mapping[str, _T], Generic[_T]):
    """Makes each value from its files when it is first asked for. It lists those that were fetched."""

    def __init__(self, keys: Mapping[str, Collection[str]], files: Files, make: Callable[[str], _T]) -> None:
        self._keys, self._files, self._make = keys, files, make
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
        return iter(listed(self._keys, self._files))

    def __len__(self) -> int:
        return len(listed(self._keys, self._files))

    def __repr__(self) -> str:
        return f"<read on demand: {', '.join(self._keys)}>"


class _Folder:
    """The results' own folder, or a member's. It refers to no `Result`, so that one's files go as soon as it does."""

    def __init__(self, files: Files, path: str, names: Collection[str]) -> None:
        self.files, self.path, self.names = files, path, names
        self.transform: tuple[float, ...] = ()

    def stems(self, ending: str) -> dict[str, list[str]]:
        own = (name for name in self.names if name.endswith(ending) and "/" not in name)
        return {name.removesuffix(ending): [self.path + name] for name in own}

    def files_of_the_run(self) -> list[str]:
        return [self.path + name for name in self.names]

    def fetched(self) -> list[str]:
        return [name for name in self.files_of_the_run() if name not in self.files.not_fetched]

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
        folder, members = self._folder, self._folder.members()
        self.maps = _OnDemand(folder.stems(".tif"), folder.files, folder.map)
        self.readings = _OnDemand(folder.stems(".csv"), folder.files, folder.table)
        inside = {name: it.files_of_the_run() for name, it in members.items()}
        self.members = _OnDemand(inside, folder.files, lambda name: LazyResult(members[name]))
        if not self._is_partial():
            self.members = dict(self.members)

    @read_once
    def transform(self) -> tuple[float, ...]:
        if not self._folder.transform:
            next(iter(self.maps.values()), None)
        return self._folder.transform

    @read_once
    def volume(self) -> dict[str, Any]:
        return dict(json.loads(self._folder.read("volume.json") or "{}"))

    @read_once
    def boundaries(self) -> dict[str, Any]:
        return dict(json.loads(self._folder.read("boundaries.geojson") or "{}"))

    @read_once
    def notes(self) -> list[str]:
        return [] if self._folder.path else [*map(self._explain, self._folder.files.report.get("notes", []))]

    @read_once
    def report(self) -> dict[str, Any]:
        return {} if self._folder.path else {key: it for key, it in self._folder.files.report.items() if key != "notes"}

    @read_once
    def state(self) -> State | None:
        return State._among(self._folder.files, self._folder.path, self._folder.names)

    @read_once
    def picture(self) -> bytes | None:
        return self._folder.read("max_depth.png") or None

    def _is_partial(self) -> bool:
        return len(self._folder.fetched()) < len(self._folder.names)

    def __repr__(self) -> str:
        if not self._is_partial():
            return super().__repr__()
        return f"Result(fetched={self._folder.fetched()})"

    def _repr_png_(self) -> bytes | None:
        return None if f"{self._folder.path}max_depth.png" in self._folder.files.not_fetched else self.picture

    def __reduce__(self) -> tuple[Any, ...]:
        if not self._is_partial():
            return Result, self._fields()
        # The copy must know what it lacks.
        folder, files, names = self._folder, self._folder.files, self._folder.fetched()
        copy = InMemory(dict(zip(names, files.read(names), strict=True)), files.report, files.not_fetched)
        return LazyResult, (_Folder(copy, folder.path, folder.names), self._explain)

    def whole(self) -> Result:
        """One that has read everything."""
        return Result(*self._fields())

    def _fields(self) -> tuple[Any, ...]:
        members = {name: it.whole() for name, it in self.members.items() if isinstance(it, LazyResult)}
        read = {"maps": dict(self.maps), "readings": dict(self.readings), "members": members}
        return tuple(read.get(field.name, getattr(self, field.name)) for field in dataclasses.fields(Result))
