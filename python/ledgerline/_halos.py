"""The first values of a grid's block with its halo."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from types import EllipsisType
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

# Rows and columns of the whole grid.
_Area: TypeAlias = tuple[slice, ...]
# What picks an area out of an array, which may have layers.
_Key: TypeAlias = tuple[EllipsisType | slice, ...]
_Recipe: TypeAlias = Callable[[NDArray[Any], _Area], Any]


def by_blocks(init: _Recipe, shape: Sequence[int], block: Sequence[int]) -> _Recipe:
    """Fills any area from what `init` gives for each whole block that it touches.

    A halo is then its neighbours' cells, also if the values depend on the block, as those of a seeded draw do.
    """

    def fill(cells: NDArray[Any], area: _Area) -> Any:
        for whole in blocks_over(area, shape, block):
            made = np.zeros((*cells.shape[:-2], *(span.stop - span.start for span in whole)), cells.dtype)
            if (returned := init(made, whole)) is not None:
                return returned
            shared = overlap(whole, area)
            cells[relative(shared, area)] = made[relative(shared, whole)]
        return None

    return fill


def blocks_over(area: _Area, shape: Sequence[int], block: Sequence[int]) -> Iterator[_Area]:
    """The whole blocks that an area touches."""
    spans = [
        [slice(start, min(start + step, size)) for start in range(span.start // step * step, span.stop, step)]
        for span, size, step in zip(area, shape, block, strict=True)
    ]
    return itertools.product(*spans)


def rims(block: _Area, halo: int) -> list[_Area]:
    """The four strips of a block that its neighbours' halos hold."""
    rows, cols = block
    down, across = ([slice(it.start, it.start + halo), slice(it.stop - halo, it.stop)] for it in block)
    return [overlap(block, rim) for rim in [*((it, cols) for it in down), *((rows, it) for it in across)]]


def overlap(one: _Area, other: _Area) -> _Area:
    """The cells that two areas share."""
    return tuple(slice(max(a.start, b.start), min(a.stop, b.stop)) for a, b in zip(one, other, strict=True))


def relative(part: _Area, whole: _Area) -> tuple[EllipsisType, slice, slice]:
    """Where a part lies in the array of a whole."""
    rows, cols = (slice(a.start - b.start, a.stop - b.start) for a, b in zip(part, whole, strict=True))
    return ..., rows, cols


def sides(part: _Area, whole: _Area) -> list[_Key]:
    """Where the rest of the whole lies in its array."""
    _, rows, cols = relative(part, whole)
    return [
        np.s_[..., : rows.start, :],
        np.s_[..., rows.stop :, :],
        np.s_[..., rows, : cols.start],
        np.s_[..., rows, cols.stop :],
    ]
