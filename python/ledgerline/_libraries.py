"""What the objects of some libraries hold besides their data: caches, unused room, pointers and random ids."""

import functools
import re
import sys
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np

# The attributes that SciPy fills when first asked.
_FILLED_LATER = {"_has_sorted_indices", "_has_canonical_format", "_transform", "_vertex_neighbor_vertices"}
_FILLED_LATER |= {"_vertex_to_simplex"}

# What dask works out from a graph's layers, and the hash with which it ends each name.
_OF_LAYERS = {"dependencies", "key_dependencies", "_dependencies", "_dims", "_cached_dict", "_to_dict"}
_OF_LAYERS |= {"_all_external_keys"}
_TOKEN = re.compile("[0-9a-f]{32}$")

_TABLES = {"pandas": {"DataFrame", "Series"}, "xarray": {"Dataset", "DataArray"}, "scipy": {"_spbase", "spmatrix"}}
_MOST_COLUMNS = 256

# Each factorization that has been compared, by its id, with the checksum of one solution.
_SOLVED: dict[int, tuple[Any, list[int]]] = {}


class _Lazy:
    """The arrays of xarray's that load their file's values when all are first read, which changes no value."""

    def __init__(self) -> None:
        # Each array, what stood for its values before, and the checksum of the file's values once that is needed.
        self._known: dict[int, tuple[Any, Any, int | None]] = {}
        self._limit = 64

    def data(self, cached: Any) -> object:
        if len(self._known) > self._limit:
            # The record holds one reference, and the call another.
            self._known = {key: known for key, known in self._known.items() if sys.getrefcount(known[0]) > 2}
            self._limit = 64 + 2 * len(self._known)
        _, source, in_file = self._known.setdefault(id(cached), (cached, cached.array, None))
        if source is cached.array:
            return source
        if in_file is None:
            self._known[id(cached)] = cached, source, (in_file := _checksum(source))
        return source if _checksum(cached.array) == in_file else cached.array


def _checksum(array: Any) -> int:
    values = np.asarray(array.get_duck_array())
    return zlib.crc32(repr(values.tolist()).encode() if values.dtype.hasobject else values.tobytes())


# By package and class: the data of one of its objects, and whether saves cover it in that form.
_DATA: dict[tuple[str, str], tuple[Callable[[Any], object], bool]] = {
    ("scipy", "UnivariateSpline"): (lambda spline: (spline._eval_args, spline.ext), False),
    ("scipy", "cKDTree"): (lambda tree: (tree.data, tree.indices, tree.leafsize, tree.size, tree.boxsize), False),
    ("xarray", "CachingFileManager"): (lambda file: (file._opener, file._args, file._mode, file._kwargs), True),
    # A lock holds no data, only a random name.
    ("xarray", "SerializableLock"): (lambda _: None, True),
    ("xarray", "MemoryCachedArray"): (_Lazy().data, False),
}


def data_of(value: Any, for_saves: bool) -> object:
    """The data of an object whose pickle holds more than that, or else `None`."""
    for kind in type(value).__mro__:
        known = _DATA.get((kind.__module__.partition(".")[0], kind.__name__))
        if known and (known[1] or not for_saves):
            # Another release of the library may have other attributes, and then the whole pickle counts.
            try:
                return [known[0](value)]
            except AttributeError:
                return None
    return None


def data_of_argument(value: Any) -> object:
    """The same for a task's argument. The task gets a copy, so only what differs between processes is left out."""
    return data_of(value, for_saves=False) if _has_noise(type(value)) else None  # type: ignore[arg-type]


@functools.cache
def _has_noise(kind: type) -> bool:
    """A class of the script's that is derived from one may hold more data."""
    names = {"UnivariateSpline", "cKDTree", "CachingFileManager", "SerializableLock"}
    return kind.__module__.partition(".")[0] in ("scipy", "xarray") and any(it.__name__ in names for it in kind.__mro__)


def hidden_data_of(value: Any) -> object:
    """What a compiled object that can't be pickled or changed shows of its data, if its class is known."""
    if type(value).__name__ != "SuperLU" or "scipy" not in sys.modules:
        return None
    if id(value) not in _SOLVED:
        # It takes no weak reference. The record holds one reference, and the call another.
        for key in [key for key, known in list(_SOLVED.items()) if sys.getrefcount(known[0]) <= 2]:
            _SOLVED.pop(key, None)
        # To ask for its factors would have it keep a copy of them.
        solution = value.solve(np.arange(1, value.shape[0] + 1, dtype=np.float32))
        _SOLVED[id(value)] = value, [zlib.crc32(solution.tobytes())]
    return _SOLVED[id(value)][1]


def is_table(value: object) -> bool:
    """Whether `columns_of` knows its class."""
    return _kind_of_table(type(value)) is not None  # type: ignore[arg-type]


def columns_of(table: Any) -> dict[object, Any]:
    """The arrays of numbers that an object of pandas, xarray or `scipy.sparse` has in memory, by their names."""
    match _kind_of_table(type(table)):  # type: ignore[arg-type]
        case "DataFrame":
            kinds = list(table.dtypes.items())[:_MOST_COLUMNS]
            found = {name: table.iloc[:, at].values for at, (name, kind) in enumerate(kinds) if kind.kind in "biufc"}
        case "Series":
            found = {"": table.values}
        case "Dataset":
            found = {name: variable._data for name, variable in table.variables.items()}
        case "DataArray":
            found = {"": table.variable._data}
        case _:
            found = {"": getattr(table, "data", None)}
    return {name: it for name, it in found.items() if isinstance(it, np.ndarray) and it.dtype.kind in "biufc"}


@functools.cache
def _kind_of_table(kind: type) -> str | None:
    bases = ((base.__module__.partition(".")[0], base.__name__) for base in kind.__mro__)
    return next((name for package, name in bases if name in _TABLES.get(package, ())), None)


def without_cached_properties(value: object, attributes: dict[str, Any]) -> dict[str, Any]:
    """A library's object's attributes, less those that it works out from the others when first asked."""
    cached = _cached_properties(type(value))  # type: ignore[arg-type]
    return {name: part for name, part in attributes.items() if name not in cached}


@functools.cache
def _cached_properties(kind: type) -> set[str]:
    members = (member for base in kind.__mro__ for member in vars(base).items())
    return {name for name, member in members if isinstance(member, functools.cached_property)}


def without_caches(value: object, state: object) -> object:
    """The state that a library's object pickles, less what reading it fills."""
    if isinstance(state, dict):
        state = without_cached_properties(value, state)
    if type(value).__module__.partition(".")[0] not in ("pandas", "xarray", "scipy"):
        return state
    # Attributes are pickled as dicts, alone or in a tuple, and an empty one may be left out.
    parts = state if isinstance(state, tuple) else [state]
    attributes = (item for part in parts if isinstance(part, dict) for item in part.items())
    others = [part for part in parts if not isinstance(part, dict | None)]
    return others, [(key, part) for key, part in attributes if not _is_filled_later(key, part)]


def without_tokens(value: object) -> object:
    """The parts of one of dask's objects. Its names hold hashes of paths, and its graph has the data itself."""
    if isinstance(value, dict):
        return [without_tokens(item) for item in value.items() if item[0] not in _OF_LAYERS]
    if isinstance(value, set | frozenset):
        return len(value)
    if type(value) in (list, tuple):
        return [without_tokens(item) for item in value]  # type: ignore[attr-defined]
    return (_TOKEN.sub("", value) or None) if isinstance(value, str) else value


def is_data_of_a_base(kind: type, name: str, value: object) -> bool:
    """For an attribute that a library's class keeps in an object of the script's. Other libraries' may hold ids."""
    packages = {base.__module__.partition(".")[0] for base in kind.__mro__}
    if packages.isdisjoint({"collections", "numpy", "pandas", "scipy", "xarray"}):
        return isinstance(value, np.ndarray)
    return not (isinstance(value, int | str | None) or callable(value) or _is_filled_later(name, value))


def _is_filled_later(key: object, part: object) -> bool:
    is_empty = part is None or (type(part) is dict and not part)
    return isinstance(key, str) and key.startswith("_") and (is_empty or key.endswith("_cache") or key in _FILLED_LATER)
