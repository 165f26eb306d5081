"""First values from an array that is not in memory: one of xarray, dask, Zarr, HDF5 or NetCDF."""

import functools
import inspect
import io
import itertools
import pickle
import sys
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _halos, _values
from ._native import ignores_caches, reads_lazily

_PACKAGES = {"dask", "h5netcdf", "h5py", "netCDF4", "zarr"}
# Every node reads so many items along each axis, at both ends, for the nodes to compare.
_SAMPLE = 8
# The modules of generators, and of the tasks that hold them.
_COPIED = "numpy.random", "dask._task_spec"

_Area = tuple[slice, ...]


def is_lazy(values: Any, shape: Sequence[int]) -> bool:
    """Whether it has this shape, and a part of it can be read for less than the whole."""
    package = type(values).__module__.partition(".")[0]
    if package == "xarray":
        # One node's kernel may have loaded a file's array, and that must not change how the nodes compare it.
        is_of_a_file = ignores_caches() and bool(getattr(values, "encoding", None))
        if getattr(values, "_in_memory", True) and not is_of_a_file:
            return False
    elif package not in _PACKAGES:
        return False
    return [*getattr(values, "shape", ())] == [*shape] and reads_lazily() and not _needs_much_for_a_part(values)


def _needs_much_for_a_part(values: Any) -> bool:
    """Such as a dask array less its mean, which would be worked out again for each tile."""
    if "dask" not in sys.modules or not sys.modules["dask"].is_dask_collection(values):
        return False
    array = values if hasattr(values, "npartitions") else values.data
    first = (array.name, *[0] * array.ndim)
    return len(array.dask.cull({first})) > max(array.npartitions, len(array.dask) // 4)


class Reader:
    """Reads only the areas that it is asked for."""

    def __init__(self, what: str, values: Any, dtype: np.dtype[Any], leading: int) -> None:
        self._what, self._values, self._dtype, self._leading = what, values, dtype, [slice(None)] * leading
        self._graph = _Graph.of(values)
        self._rims: dict[tuple[int, int], list[tuple[_Area, NDArray[Any]]]] = {}

    def checksum(self) -> int:
        """Of its two corners."""
        sizes = self._values.shape[len(self._leading) :]
        firsts = tuple(slice(0, min(size, _SAMPLE)) for size in sizes)
        lasts = tuple(slice(max(size - _SAMPLE, 0), size) for size in sizes)
        return _values.checksum(np.stack([self._read(firsts), self._read(lasts)]))

    def fill(self, tile: NDArray[Any], area: _Area) -> None:
        _values.store(self._what, tile, self._read(area))

    def fill_with_halo(self, cells: NDArray[Any], area: _Area, block: Sequence[int], halo: int) -> None:
        """Each of a grid's blocks lies in eight halos. Its rims are kept for those, so it is read at most twice."""
        for whole in _halos.blocks_over(area, self._values.shape[-2:], block):
            shared, key = _halos.overlap(whole, area), (whole[0].start, whole[1].start)
            known = (rim for rim in self._rims.get(key, ()) if _halos.overlap(rim[0], shared) == shared)
            part, values = next(known, None) or (whole, self._read(whole))
            _values.store(self._what, cells[_halos.relative(shared, area)], values[_halos.relative(shared, part)])
            if key not in self._rims:
                self._rims[key] = [
                    (rim, values[_halos.relative(rim, whole)].copy()) for rim in _halos.rims(whole, halo)
                ]

    def _read(self, area: _Area) -> NDArray[Any]:
        whole = (*self._leading, *area)
        return _values.fitting(self._what, self._graph.part(whole) if self._graph else self._values[whole], self._dtype)


class _Graph:
    """The tasks of a dask array. dask itself would go through all of them for each part that is read."""

    def __init__(self, array: Any) -> None:
        # A layer that is a formula is cheap to cut down. One that is a list would be copied each time.
        has_lists = any(layer.is_materialized() and len(layer) > 1 for layer in array.dask.layers.values())
        self._array, self._tasks = array, dict(array.dask) if has_lists else None
        self._ends = [np.cumsum(sizes) for sizes in array.chunks]

    @classmethod
    def of(cls, values: Any) -> "_Graph | None":
        if "dask.array" not in sys.modules or not sys.modules["dask"].is_dask_collection(values):
            return None
        array = values if hasattr(values, "npartitions") else values.data
        return cls(array) if isinstance(array, sys.modules["dask.array"].core.Array) else None

    def part(self, area: _Area) -> Any:
        """An array with only the tasks that this area needs. It has the same values however often it is made."""
        from dask.optimization import cull

        array, spans = self._array, []
        for side, ends in zip(area, self._ends, strict=True):
            start, stop, _ = side.indices(ends[-1])
            spans.append(range(np.searchsorted(ends, start, "right"), np.searchsorted(ends, stop, "left") + 1))
        if not all(spans) or any(span.stop > len(ends) for span, ends in zip(spans, self._ends, strict=True)):
            return array[area]
        keys = [(array.name, *index) for index in itertools.product(*spans)]
        needed = dict(array.dask.cull(keys)) if self._tasks is None else cull(self._tasks, keys)[0]
        return type(array)(_with_own_generators(needed), array.name, array.chunks, meta=array._meta)[area]


def _with_own_generators(tasks: dict[Any, Any]) -> dict[Any, Any]:
    """A copy that shares all but the random generators. dask's `choice` moves its own on whenever it is computed."""
    shared: list[object] = []

    class Writer(pickle.Pickler):
        def persistent_id(self, it: object) -> int | None:
            is_structure = type(it) in (tuple, list, dict, set, frozenset, str, int, functools.partial)
            if is_structure or (type(it).__module__.startswith(_COPIED) and not inspect.isroutine(it)):
                return None
            shared.append(it)
            return len(shared) - 1

    class Copier(pickle.Unpickler):
        def persistent_load(self, number: int) -> object:
            return shared[number]

    Writer(stream := io.BytesIO()).dump(tasks)
    return dict(Copier(io.BytesIO(stream.getvalue())).load())
