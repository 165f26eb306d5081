"""Runs a task again, on copies of its arguments, to see what its result depends on."""

import contextlib
import copy
import operator
import sys
import threading
import types
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._cells import Layers
from ._native import quietly
from ._values import without_padding

# Functions that give one answer throughout a process, so that the audit can't tell that a kernel depends on them.
_IDENTITIES = [("os", "getpid"), ("os", "getppid"), ("socket", "gethostname"), ("platform", "node")]


def copied(value: Any) -> Any:
    """A task's arguments. An array keeps its strides and alignment, on which compiled code may count."""
    if type(value) in (tuple, list):
        parts = type(value)(map(copied, value))
        # A cell's index is known by its identity.
        return value if type(value) is tuple and all(map(operator.is_, parts, value)) else parts
    if type(value) is Layers:
        return copied(value.base).view(Layers)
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


def outcome(body: Callable[..., Any], args: tuple[Any, ...]) -> object:
    """What a task would leave in its tiles, or the kind of exception that it raises."""
    args = copied(args)
    try:
        returned = quietly(lambda: body(*args))
    except Exception as error:
        return type(error)
    return [without_padding(array) for array in _arrays((*args, returned))]


def _arrays(args: tuple[Any, ...]) -> list[NDArray[Any]]:
    items = [item for arg in args for item in (arg if isinstance(arg, list) else [arg])]
    return [item for item in items if isinstance(item, np.ndarray) and not item.dtype.hasobject]


def identities_named(attributes: set[str]) -> list[tuple[types.ModuleType, str]]:
    """The functions among these names that tell one process or machine from another."""
    return [(sys.modules[module], name) for module, name in _IDENTITIES if name in attributes and module in sys.modules]


@contextlib.contextmanager
def as_if_elsewhere(module: types.ModuleType, name: str) -> Iterator[None]:
    """Has one of those functions give another answer."""
    function = getattr(module, name)
    here = function()
    # A live thread's id is no other process's, so files that are named by it are this one's too. And `/proc` has it.
    done = threading.Event()
    (idle := threading.Thread(target=done.wait)).start()
    setattr(module, name, lambda: idle.native_id if isinstance(here, int) else f"~{here}~")
    try:
        yield
    finally:
        setattr(module, name, function)
        done.set()
        idle.join()
