"""Finds data in work arrays: items that the script has set, and that no task has changed.

It only looks. A task that ran on other values might miss the mark that ends its search, or write them to a file.
"""

import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _values
from ._trials import Subject, may_be_address
from ._unset import may_be_unset


def compare_data(subject: Subject) -> None:
    """Has the nodes compare them, unless some may be unset."""
    for outer in subject.changed():
        baseline = outer.scripts
        if not baseline or not baseline.is_to_compare or baseline.value is not outer.slot.value():
            continue
        baseline.is_to_compare = False
        if baseline.has_library_objects:
            continue
        for index, (array, first) in enumerate(baseline.small_arrays()):
            is_comparable = array.dtype.kind in "biufc" and array.shape == first.shape and _is_numpys(array)
            if is_comparable and not may_be_unset(array):
                # Nodes speak of the same array only if the same call gave it to the same place.
                key = *outer.met, outer.slot.since(), index
                outer.variable.note_data({hash((*key, items)): digest for items, digest in _facts(first, array)})


def _facts(first: NDArray[Any], now: NDArray[Any]) -> Iterator[tuple[int, int]]:
    """The unchanged items together, and the first and the last by themselves, as another node may have others."""
    kept = np.flatnonzero(first == now)
    # An array that tasks leave alone is compared whole.
    if not kept.size or np.array_equal(first, now, equal_nan=True):
        return
    values = first.flat[kept]
    if values.dtype.kind in "iu" and values.itemsize == 8 and any(map(may_be_address, np.unique(values).tolist())):
        return
    for part in (slice(None), slice(1), slice(-1, None)):
        yield zlib.crc32(kept[part].tobytes()), _values.checksum(values[part])


def _is_numpys(array: Any) -> bool:
    """Whether NumPy allocated its memory."""
    while isinstance(array, np.ndarray):
        array = array.base
    return array is None
