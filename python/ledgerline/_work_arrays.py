"""Finds data in work arrays: items that the script has set, no task has changed, and a task's result depends on.

The rest of a work array may be unset, and differ between nodes. So only items that are shown to count are compared.
A task is run with some of them nudged. That is safe for floats, and not for whole numbers, which may be indices.
"""

import functools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _tasks
from ._trials import Subject, undone

# Up to this many items are tried one by one. Of more, the first, a middle one and the last that count are found.
_FEW = 16

_Items = NDArray[np.intp]


def compare_data(subject: Subject, args: tuple[Any, ...]) -> None:
    """For a task that has been shown to ignore what other tasks leave in its variables."""

    def outcome(array: NDArray[Any], items: _Items) -> object:
        with undone(subject):
            array.flat[items] = _nudged(array.flat[items])
            return _tasks.outcome(subject.body, args)

    for outer in subject.changed():
        if not outer.scripts or outer.scripts.value is not outer.slot.value() or subject.name in outer.scripts.searched:
            continue
        outer.scripts.searched.add(subject.name)
        for index, (array, first) in enumerate(outer.scripts.small_arrays()):
            if array.dtype.kind in "fc" and array.flags.writeable and array.shape == first.shape:
                facts = _facts(first.real, array.real, functools.partial(outcome, array.real))
                # Nodes speak of the same array only if the same call gave it to the same place.
                key = *outer.met, outer.slot.since(), index
                outer.variable.note_data({hash((*key, item)): hash(value) for item, value in facts})


def _facts(first: NDArray[Any], now: NDArray[Any], outcome: Callable[[_Items], object]) -> Iterator[tuple[int, Any]]:
    """Items that count, with their values. Under -1 is whether the array had anything but zeros."""
    if not first.any():
        yield -1, False
        return
    # An array that tasks leave alone is compared whole.
    if np.array_equal(first, now, equal_nan=True):
        return
    # Compiled code may keep whole numbers in an array of floats, where they look subnormal.
    is_normal = np.isfinite(first) & (np.abs(first) >= np.finfo(first.dtype).tiny)
    is_kept = first == now
    nonzero, every = np.flatnonzero(is_kept & is_normal), np.flatnonzero(is_kept & (is_normal | (first == 0)))
    if not every.size:
        return
    plain = outcome(every[:0])

    def counts(items: _Items) -> bool:
        return bool(items.size) and outcome(items) != plain

    if not counts(every):
        return
    found = _some_that_count(nonzero, first.size, counts)
    if found:
        yield -1, True
    if every.size > nonzero.size:
        found |= _some_that_count(every, first.size, counts)
    yield from ((item, float(first.flat[item])) for item in found)


def _some_that_count(items: _Items, size: int, counts: Callable[[_Items], bool]) -> set[int]:
    if items.size <= _FEW:
        singles = list(items.reshape(-1, 1))
    else:
        singles = [_first(part, counts) for part in (items, items[items >= size // 2], items[::-1]) if counts(part)]
    return {int(single[0]) for single in singles if counts(single)}


def _first(items: _Items, counts: Callable[[_Items], bool]) -> _Items:
    while items.size > 1:
        head, tail = np.array_split(items, 2)
        items = head if counts(head) else tail
    return items


def _nudged(values: NDArray[Any]) -> NDArray[Any]:
    """A little further from zero. A whole number keeps its whole part."""
    with np.errstate(all="ignore"):
        size = np.abs(values)
        step = np.maximum(np.minimum(np.where(size == 0, 1, size) / 1024, 0.25), np.spacing(size))
        nudged: NDArray[Any] = np.copysign(size + step, values)
        return np.where(np.isfinite(nudged), nudged, values)
