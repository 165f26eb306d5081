"""Runs a task again, on copies of its arguments, to see what its result depends on."""

import copy
import hashlib
import subprocess
import sys
import types
from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._values import without_padding

Outcome: TypeAlias = list[bytes] | type[Exception]

# A check's process has no other threads, no connections and few files to write, so these say nothing of the task.
_OF_THE_CHECK = (OSError, RuntimeError, MemoryError, subprocess.SubprocessError)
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


def outcome(body: Callable[..., Any], args: tuple[Any, ...]) -> Outcome | None:
    """Digests of what a task leaves in its tiles, or the built-in kind of exception that it raises."""
    args = copied(args)
    try:
        returned = body(*args)
    except _OF_THE_CHECK:
        return None
    except Exception as error:
        return next(kind for kind in type(error).__mro__ if kind.__module__ == "builtins")
    return [hashlib.sha256(without_padding(array)).digest() for array in _arrays((*args, returned))]


def _arrays(args: tuple[Any, ...]) -> list[NDArray[Any]]:
    items = [item for arg in args for item in (arg if isinstance(arg, list) else [arg])]
    return [item for item in items if isinstance(item, np.ndarray) and not item.dtype.hasobject]


def identities_named(attributes: set[str]) -> list[tuple[types.ModuleType, str]]:
    """The functions among these names that tell one process or machine from another."""
    return [(sys.modules[module], name) for module, name in _IDENTITIES if name in attributes and module in sys.modules]
