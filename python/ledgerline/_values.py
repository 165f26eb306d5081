"""Checks the values that a script gives for its tiles."""

import mmap
import sys
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

# Of a mapped file, every node reads only this many runs of this many items.
_RUNS, _RUN = 64, 512


def unmasked(what: str, given: ArrayLike) -> NDArray[Any]:
    """The values as a plain array. A tile has no mask, so it would hold whatever lies under one."""
    values = np.asanyarray(given)
    if (hasattr(values, "mask") and np.ma.is_masked(values)) or _holds_masked(given):
        raise ValueError(f"{what} has masked items, and a tile has no mask. Say what they are, as in `.filled(np.nan)`")
    return np.asarray(values)


def _holds_masked(given: object) -> bool:
    if isinstance(given, list | tuple):
        return any(_holds_masked(item) for item in given if not isinstance(item, int | float))
    return hasattr(given, "mask") and np.ma.is_masked(given)


class _Unmasked(np.ndarray[Any, Any]):
    """A view of a tile that refuses masked items, of which a plain array takes whatever lies under the mask."""

    def __setitem__(self, key: Any, value: Any) -> None:
        if _holds_masked(value):
            unmasked("the value that is stored in the tile", value)
        super().__setitem__(key, value)


def refusing_masks(function: Callable[..., Any]) -> Callable[..., Any]:
    """The function, which writes into its first argument, with a refusal of `tile[:] = masked`."""

    def checked(tile: NDArray[Any], *rest: Any) -> Any:
        return function(tile.view(_Unmasked) if "numpy.ma" in sys.modules else tile, *rest)

    return checked


def fitting(what: str, given: ArrayLike, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Refuses values that would lose more than rounding. Python's whole numbers are signed, and often fit."""
    values = unmasked(what, given)
    if values.dtype.kind in "iu" and dtype.kind in "iu" and not np.can_cast(values.dtype, dtype):
        if values.min() < np.iinfo(dtype).min or values.max() > np.iinfo(dtype).max:
            raise ValueError(f"{what} has numbers that don't fit {dtype}")
    elif not np.can_cast(values.dtype, dtype, "same_kind"):
        raise TypeError(f"{what} is of {values.dtype}, which can't be cast to {dtype} safely")
    return values


def store(what: str, tile: NDArray[Any], values: NDArray[Any]) -> None:
    """Copies values that are `fitting`, unless one would become infinite."""
    try:
        with np.errstate(all="ignore", over="raise"):
            np.copyto(tile, values, casting="unsafe")
    except FloatingPointError:
        raise ValueError(f"{what} has numbers that don't fit {tile.dtype}") from None


def checksum(values: NDArray[Any]) -> int:
    """For nodes to compare. It leaves out padding, and what a broadcast repeats."""
    values = values[*(slice(None if stride else 1) for stride in values.strides), ...]
    if values.dtype.names:
        return zlib.crc32(repr([checksum(values[name]) for name in values.dtype.names]).encode())
    if is_mapped(values) and values.size > _RUNS * _RUN:
        flat = (values.T if values.flags.f_contiguous else values).flat
        values = np.concatenate([flat[at : at + _RUN] for at in np.linspace(0, values.size - _RUN, _RUNS, dtype=int)])
    as_type = np.complex128 if values.dtype.char in "gG" else None
    total = 0
    flags: Any = ["external_loop", "buffered", "zerosize_ok"]
    for run in np.nditer(values, flags, op_dtypes=as_type, casting="unsafe", order="C", buffersize=1 << 16):
        total = zlib.crc32(np.asarray(run).tobytes(), total)
    return total


def is_mapped(values: Any) -> bool:
    """Whether an array is part of a mapped file."""
    while isinstance(values, np.ndarray):
        values = values.base
    return isinstance(values, mmap.mmap)
