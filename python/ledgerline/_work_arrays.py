"""Finds data in work arrays: items that the script has set, and that no task has changed.

It only looks. A task that ran on other values might miss the mark that ends its search, or write them to a file.
"""

import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _libraries, _values
from ._trials import Subject, may_be_address
from ._unset import may_be_unset
from ._variables import Baseline


def compare_data(subject: Subject) -> None:
    """Has the nodes compare them, unless some may be unset."""
    for outer in subject.changed():
        baseline = outer.scripts
        if not baseline or not baseline.is_to_compare or baseline.value is not outer.slot.value():
            continue
        baseline.is_to_compare = False
        for index, (array, first) in enumerate(_parts(baseline)):
            if array is not None and array.dtype.kind in "biufc" and array.shape == first.shape:
                # Nodes speak of the same array only if the same call gave it to the same place.
                key = *outer.met, outer.slot.since(), index
                outer.variable.note_data({hash((*key, items)): digest for items, digest in _facts(first, array)})


def _parts(baseline: Baseline) -> Iterator[tuple[NDArray[Any] | None, NDArray[Any]]]:
    """Each array, field or column as it is now, if it is to be compared, and as the script left it."""
    for array, first in baseline.scripts_arrays():
        # An array that tasks leave alone is compared whole.
        is_left_alone = array.shape == first.shape and array.tobytes() == first.tobytes()
        is_comparable = not is_left_alone and _is_private(array) and not may_be_unset(array)
        for now, then in zip(_fields(array), _fields(first), strict=False):
            yield now if is_comparable else None, then
    for table, firsts in baseline.columns:
        columns = _libraries.columns_of(table)
        yield from ((columns.get(name), first) for name, first in firsts.items())


def _fields(array: NDArray[Any]) -> list[NDArray[Any]]:
    return [part for name in array.dtype.names for part in _fields(array[name])] if array.dtype.names else [array]


def _facts(first: NDArray[Any], now: NDArray[Any]) -> Iterator[tuple[int, int]]:
    """The unchanged items together, and the first and the last by themselves, as another node may have others."""
    kept = np.flatnonzero(first == now)
    if not kept.size:
        return
    values = first.flat[kept]
    if values.dtype.kind in "iu" and values.itemsize == 8 and any(map(may_be_address, np.unique(values).tolist())):
        return
    for part in (slice(None), slice(1), slice(-1, None)):
        yield zlib.crc32(kept[part].tobytes()), _values.checksum(values[part])


def _is_private(array: Any) -> bool:
    """Whether NumPy or Numba allocated its memory."""
    while isinstance(array, np.ndarray):
        array = array.base
    return array is None or type(array).__name__ == "_MemInfo"
