"""Checks the values that a script gives for its tiles."""

import functools
import mmap
import sys
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

# Of a mapped file, every node reads only this many runs of this many items.
_RUNS, _RUN = 64, 512


def with_mask(given: Any) -> NDArray[Any]:
    """The values as an array, with any mask. dask drops its mask when NumPy asks for its values."""
    values: ArrayLike = given.compute() if hasattr(given, "__dask_graph__") else given
    return np.asanyarray(values)


def unmasked(what: str, given: ArrayLike) -> NDArray[Any]:
    """The values as a plain array. A tile has no mask, so it would hold whatever lies under one."""
    values = with_mask(given)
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
    """Refuses values of another kind than the tile's. Python's whole numbers are signed, and often fit."""
    values = unmasked(what, given)
    if not (values.dtype.kind in "iu" and dtype.kind in "iu") and not np.can_cast(values.dtype, dtype, "same_kind"):
        raise TypeError(f"{what} is of {values.dtype}, which can't be cast to {dtype} safely")
    return values


def store(what: str, tile: NDArray[Any], values: NDArray[Any]) -> None:
    """Copies values, unless one would lose more than a float's rounding."""
    if tile.dtype.names and len(values.dtype.names or tile.dtype.names) == len(tile.dtype.names):
        for index, name in enumerate(tile.dtype.names):
            field = values[values.dtype.names[index]] if values.dtype.names else values
            store(what, tile[name], np.expand_dims(field, tuple(range(field.ndim, tile[name].ndim))))
        return
    try:
        with np.errstate(all="ignore", over="raise"):
            np.copyto(tile, values if tile.dtype.kind == "c" else values.real, casting="unsafe")
            fits = values.dtype == tile.dtype or _is_kept(values, tile)
    except (FloatingPointError, OverflowError, UnicodeError):
        fits = False
    if not fits:
        raise ValueError(f"{what} has values that don't fit {tile.dtype}")


def _is_kept(values: NDArray[Any], stored: NDArray[Any]) -> bool:
    kind = stored.dtype.kind
    if values.dtype.kind == "c" and kind != "c" and values.imag.any():
        return False
    if kind in "iub":
        return bool((stored == values).all())
    if kind in "SU":
        return bool((stored == values.astype(kind)).all())
    if kind in "Mm" and values.dtype.kind in "Mm":
        return bool((stored.astype(values.dtype).astype(np.int64) == values.astype(np.int64)).all())
    return kind != "V" or values.dtype.kind not in "SV" or values.itemsize <= stored.itemsize


@functools.cache
def padding_mask(dtype: np.dtype[Any]) -> bytes:
    """For each byte of an item, 0 if it is padding and else 255, or nothing if none is."""
    if dtype.subdtype:
        mask = padding_mask(dtype.base) * (dtype.itemsize // max(dtype.base.itemsize, 1))
    elif dtype.fields:
        used = np.zeros(dtype.itemsize, np.uint8)
        for field, start, *_ in dtype.fields.values():
            used[start : start + field.itemsize] |= np.frombuffer(padding_mask(field) or b"\xff", np.uint8)
        mask = used.tobytes()
    elif dtype.char in "gG" and np.finfo(dtype).nmant == 63:
        number = (b"\xff" * 10).ljust(np.dtype("g").itemsize, b"\0")[:: 1 if dtype.isnative else -1]
        mask = number * (dtype.itemsize // len(number))
    else:
        mask = b""
    return mask if 0 in mask else b""


def without_padding(values: NDArray[Any]) -> bytes:
    """An array's bytes, with zeros for padding."""
    data, mask = values.tobytes(), np.frombuffer(padding_mask(values.dtype), np.uint8)
    return (np.frombuffer(data, np.uint8).reshape(-1, mask.size) & mask).tobytes() if mask.size else data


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
