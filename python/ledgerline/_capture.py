"""Fixes what a kernel sees of the script as it was when its task was added.

A sequential run calls a kernel at once. A node calls it later, when the script has moved on, and again after a
restart. So a kernel that used a loop's variable would silently give other results on a cluster. Variables that are
assigned again are bound into a copy of the function. Objects that are changed in place can be too large to copy, so
they are checksummed, and a change fails the run.
"""

import argparse
import dataclasses
import dis
import functools
import io
import pickle
import random
import types
import zlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from ._native import Error

_UNBOUND = object()
_WATCHED = (list, tuple, dict, set, bytearray, np.ndarray, types.SimpleNamespace, argparse.Namespace)


def _dump(value: object, file: Any) -> None:
    pickler = pickle.Pickler(file, protocol=5)
    # Without the memo, the bytes don't depend on which parts happen to be the same object.
    pickler.fast = True
    pickler.dump(value)


def pickle_argument(value: object) -> bytes:
    """The bytes that stand for an argument in the walk's hash, and from which the kernel gets its copy."""
    file = io.BytesIO()
    _dump(value, file)
    return file.getvalue()


class _Checksum:
    value = 0

    def write(self, data: Any) -> None:
        self.value = zlib.crc32(pickle.PickleBuffer(data).raw(), self.value)


def _checksum(value: object) -> int | None:
    checksum = _Checksum()
    try:
        _dump(value, checksum)
    except Exception:
        # Any exception can come out of pickling, and all mean that this object can't be watched.
        return None
    return checksum.value


def _is_watched(value: object, module: str) -> bool:
    """Whether it is data. Other libraries' objects may fill caches as they are used, and a mapped file may be huge."""
    if isinstance(value, np.memmap | type):
        return False
    is_generator = isinstance(value, random.Random) or type(value).__module__.startswith("numpy.random")
    return (
        is_generator
        or isinstance(value, _WATCHED)
        or dataclasses.is_dataclass(value)
        or type(value).__module__ == module
    )


@functools.cache
def _globals_used(code: types.CodeType) -> tuple[str, ...]:
    own = [step.argval for step in dis.get_instructions(code) if step.opname in ("LOAD_GLOBAL", "LOAD_NAME")]
    inner = [name for part in code.co_consts if isinstance(part, types.CodeType) for name in _globals_used(part)]
    return tuple(dict.fromkeys(own + inner))


def _content(cell: types.CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return _UNBOUND


class _Frozen:
    """A copy of a function, and of the functions of its module that it uses, with their variables' present values."""

    def __init__(self, function: types.FunctionType) -> None:
        self.original = function
        self._namespace = dict(function.__globals__)
        self._globals: dict[str, object] = {}
        self._cells: list[tuple[str, types.CellType, object]] = []
        self._copies: dict[types.FunctionType, types.FunctionType] = {}
        self.function: types.FunctionType = self._copy(function)

    def is_current(self) -> bool:
        names = self.original.__globals__
        for name, value in self._globals.items():
            if names.get(name, _UNBOUND) is not value:
                return False
        return not self._cells or all(_content(cell) is value for _, cell, value in self._cells)

    def values(self) -> Iterator[tuple[str, object]]:
        yield from self._globals.items()
        yield from ((name, value) for name, _, value in self._cells)
        for function in self._copies:
            yield from ((f"a default of {function.__name__}", value) for value in function.__defaults__ or ())

    def _copy(self, value: Any) -> Any:
        if not isinstance(value, types.FunctionType) or value.__globals__ is not self.original.__globals__:
            return value
        if value not in self._copies:
            code, cells = value.__code__, value.__closure__ or ()
            new_cells = tuple(types.CellType() for _ in cells)
            copy = self._copies[value] = types.FunctionType(code, self._namespace, None, value.__defaults__, new_cells)
            copy.__kwdefaults__, copy.__dict__ = value.__kwdefaults__, value.__dict__
            for name, cell, new_cell in zip(code.co_freevars, cells, new_cells, strict=True):
                self._cells.append((name, cell, content := _content(cell)))
                if content is not _UNBOUND:
                    new_cell.cell_contents = self._copy(content)
            for name in _globals_used(code):
                self._globals[name] = content = value.__globals__.get(name, _UNBOUND)
                if content is not _UNBOUND:
                    self._namespace[name] = self._copy(content)
        return self._copies[value]


@dataclasses.dataclass
class _Watch:
    what: str
    value: object
    checksum: int | None

    def check(self) -> None:
        if self.checksum is not None and _checksum(self.value) != self.checksum:
            raise Error(
                f"{self.what} was changed in place while tasks may still use it. Tasks run later than they are added, "
                "so pass it to the kernel as an argument, change a copy, or keep the state in a tile"
            )


class Captures:
    """The functions that one flow has frozen, and the objects that they use."""

    def __init__(self) -> None:
        self._frozen: dict[types.CodeType, _Frozen] = {}
        self._watches: dict[object, dict[int, _Watch]] = {}

    def freeze(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """A function that goes on seeing the variables' present values."""
        if not isinstance(function, types.FunctionType):
            return function
        frozen = self._frozen.get(function.__code__)
        if frozen is None or frozen.original is not function or not frozen.is_current():
            frozen = self._frozen[function.__code__] = _Frozen(function)
            used = [(name, value) for name, value in frozen.values() if _is_watched(value, function.__module__)]
            self._watch(function.__code__, [(f"`{name}`, which {function.__name__} uses,", it) for name, it in used])
        return frozen.function

    def watch(self, what: str, value: object) -> None:
        """Has `check` fail if `value` changes."""
        if _is_watched(value, ""):
            self._watch(id(value), [(what, value)])

    def check(self) -> None:
        """Raises an error if a watched object has changed."""
        for watches in self._watches.values():
            for watch in watches.values():
                watch.check()

    def _watch(self, user: object, values: list[tuple[str, object]]) -> None:
        """Replaces what `user` watches. What it lets go of is checked once more, so that memory doesn't grow."""
        old = self._watches.get(user, {})
        new = {id(value): old.get(id(value)) or _Watch(what, value, _checksum(value)) for what, value in values}
        for key in old.keys() - new.keys():
            old[key].check()
        self._watches[user] = new
