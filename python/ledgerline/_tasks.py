"""Runs a task again, on copies of its arguments, to see what its result depends on."""

import copy
import sys
import types
import zlib
from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._values import without_padding

Outcome: TypeAlias = list[int] | type[Exception]

# Functions that give one answer throughout a process, so that the audit can't tell that a kernel depends on them.
_IDENTITIES = [("os", "getpid"), ("os", "getppid"), ("socket", "gethostname"), ("platform", "node")]


def copied(value: Any) -> Any:
    """A task's arguments. An array keeps its strides and alignment, on which compiled code may count."""
    if type(value) in (tuple, list):
        return type(value)(map(copied, value))
    # The base of a tile's view is `...`.
    if not isinstance(getattr(value, "base", None), types.EllipsisType | _Memory):
        return copy.deepcopy(value)
    span = value.itemsize + sum((size - 1) * stride for size, stride in zip(value.shape, value.strides, strict=True))
    memory = _Memory(span + 64)
    start = -np.frombuffer(memory, np.uint8).ctypes.data % 64
    array: NDArray[Any] = np.ndarray(value.shape, value.dtype, memory, start, value.strides)
    array[...] = value
    array.flags.writeable = value.flags.writeable
    return array


class _Memory(bytearray):
    """What a tile's copy lies in."""


def size(args: tuple[Any, ...]) -> int:
    """The bytes in the arrays among a task's arguments."""
    return sum(array.nbytes for array in _arrays(args))


def outcome(body: Callable[..., Any], args: tuple[Any, ...]) -> Outcome:
    """What a task leaves in its tiles, or the built-in kind of exception that it raises."""
    args = copied(args)
    try:
        returned = body(*args)
    except Exception as error:
        return next(kind for kind in type(error).__mro__ if kind.__module__ == "builtins")
    return left_in(args, returned)


def left_in(args: tuple[Any, ...], returned: Any) -> list[int]:
    """Checksums of the arrays of a task that has run."""
    return [zlib.crc32(without_padding(array)) for array in _arrays((*args, returned))]


def _arrays(args: tuple[Any, ...]) -> list[NDArray[Any]]:
    items = [item for arg in args for item in (arg if isinstance(arg, list) else [arg])]
    return [item for item in items if isinstance(item, np.ndarray) and not item.dtype.hasobject]


def identities_named(attributes: set[str]) -> list[tuple[types.ModuleType, str]]:
    """The functions among these names that tell one process or machine from another."""
    return [(sys.modules[module], name) for module, name in _IDENTITIES if name in attributes and module in sys.modules]
