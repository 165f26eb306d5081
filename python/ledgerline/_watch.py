"""Notices changes to what a kernel shares with the script.

Data can be too large to copy, so it is checksummed. Methods, and functions that are kept inside objects, go on reading
the script's own variables, so those variables must keep their values.
"""

import argparse
import dataclasses
import dis
import functools
import pickle
import random
import types
import zlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from ._native import Error

UNBOUND = object()
_DATA = (list, tuple, dict, set, bytearray, np.ndarray, types.SimpleNamespace, argparse.Namespace)
_SCALARS = (int, float, complex, str, bytes, np.generic)


def _nested(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for part in code.co_consts:
        if isinstance(part, types.CodeType):
            yield from _nested(part)


@functools.cache
def globals_used(code: types.CodeType) -> tuple[str, ...]:
    steps = (step for part in _nested(code) for step in dis.get_instructions(part))
    return tuple(dict.fromkeys(step.argval for step in steps if step.opname in ("LOAD_GLOBAL", "LOAD_NAME")))


@functools.cache
def names_used(code: types.CodeType) -> frozenset[str]:
    return frozenset(name for part in _nested(code) for name in part.co_names + part.co_freevars)


def content_of(cell: types.CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return UNBOUND


def defaults_of(function: types.FunctionType) -> list[tuple[str, object]]:
    values = (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
    return [(f"a default of {function.__name__}", value) for value in values]


def parts_of(value: Any) -> list[Any]:
    """The function that a wrapper calls, and then what it passes to it. Anything else has no parts."""
    match value:
        case types.MethodType():
            return [value.__func__, value.__self__]
        case functools.partial():
            return [value.func, *value.args, *value.keywords.values()]
        case staticmethod() | classmethod():
            return [value.__func__]
        case property():
            return [value.fget]
    if callable(value) and "__wrapped__" in getattr(value, "__dict__", ()):
        return [value.__wrapped__]
    return []


def _is_data(value: object, module: str) -> bool:
    """Other libraries' objects may fill caches as they are used, and a mapped file may be huge."""
    if isinstance(value, np.memmap | type):
        return False
    kind = type(value).__module__
    is_generator = isinstance(value, random.Random) or kind.startswith("numpy.random")
    return is_generator or isinstance(value, _DATA) or dataclasses.is_dataclass(value) or kind == module


class Dumper(pickle.Pickler):
    """Pickles without the memo, so that the bytes don't depend on which parts happen to be the same object."""

    def __init__(self, file: Any) -> None:
        super().__init__(file, protocol=5)
        self.fast = True


class _Checksum:
    value = 0

    def write(self, data: Any) -> None:
        self.value = zlib.crc32(pickle.PickleBuffer(data).raw(), self.value)


class _CodeFinder(Dumper):
    """Notes the functions and classes inside a value, and writes their addresses, since a lambda can't be pickled."""

    def __init__(self, file: Any) -> None:
        super().__init__(file)
        self.code: dict[int, object] = {}

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, types.FunctionType | type) and value is not int:
            self.code[id(value)] = value
            return int, (id(value),)
        parts = parts_of(value)
        return (tuple, (parts,)) if parts else NotImplemented


def _examine(value: object) -> tuple[int | None, list[object]]:
    """A value's checksum, and the code inside it."""
    checksum = _Checksum()
    finder = _CodeFinder(checksum)
    try:
        finder.dump(value)
    except Exception:
        # Any exception can come out of pickling, and all mean that this object has no checksum.
        return None, list(finder.code.values())
    return checksum.value, list(finder.code.values())


class _Data:
    def __init__(self, what: str, value: object) -> None:
        self.what, self.value = what, value
        self.checksum, self.code = _examine(value)

    def check(self) -> None:
        if self.checksum is not None and _examine(self.value)[0] != self.checksum:
            raise Error(
                f"{self.what} was changed in place while tasks may still use it. Tasks run later than they are added, "
                "so pass it to the kernel as an argument, change a copy, or keep the state in a tile"
            )


class _Variable:
    def __init__(self, what: str, read: Callable[[], object]) -> None:
        self.what, self.read, self.value = what, read, read()

    def check(self) -> None:
        now = self.read()
        if now is not self.value and not (isinstance(now, _SCALARS) and _examine(now)[0] == _examine(self.value)[0]):
            raise Error(
                f"{self.what} was assigned again while tasks may still use it. Tasks run later than they are added, "
                "so pass its value to the kernel as an argument"
            )


class _Search:
    """Follows values to the data and the variables that a task may read through them. It stays within one module."""

    def __init__(self, module: str, names: set[str], known: dict[object, Any]) -> None:
        self.found: dict[object, Any] = {}
        self._module, self._names, self._known = module, names, known
        self._seen: dict[int, object] = {}
        self._classes: list[type] = []
        self._todo: list[tuple[str, str, object]] = []

    def run(self, user: str, values: list[tuple[str, object]]) -> None:
        self._todo += [(user, name, value) for name, value in values]
        while self._todo:
            while self._todo:
                self._visit(*self._todo.pop())
            for kind in self._classes:
                self._visit_attributes(user, kind)

    def _visit(self, user: str, name: str, value: object) -> None:
        if isinstance(value, _SCALARS) or id(value) in self._seen:
            return
        self._seen[id(value)] = value
        inside = parts_of(value)
        if isinstance(value, types.FunctionType):
            if value.__globals__.get("__name__") == self._module:
                self._visit_variables(value)
        elif isinstance(value, type):
            self._classes += [kind for kind in value.__mro__ if kind.__module__ == self._module]
        elif _is_data(value, self._module):
            data = self.found[id(value)] = self._known.get(id(value)) or _Data(f"`{name}`, which {user} uses,", value)
            inside += data.code
        self._todo += [(user, name, part) for part in inside]

    def _visit_variables(self, function: types.FunctionType) -> None:
        code, names, user = function.__code__, function.__globals__, function.__qualname__
        self._names |= names_used(code)
        self._todo += [(user, name, value) for name, value in defaults_of(function)]
        for name in globals_used(code):
            self._variable((id(names), name), user, name, functools.partial(names.get, name, UNBOUND))
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            self._variable((id(cell), name), user, name, functools.partial(content_of, cell))

    def _visit_attributes(self, user: str, kind: type) -> None:
        """Only special methods, and attributes that some code names: a method that prints the step is harmless."""
        attributes = vars(kind)
        unused = () if kind.__name__ in self._names else ("__init__", "__post_init__")
        for name, value in list(attributes.items()):
            is_special = name.startswith("__") and isinstance(value, types.FunctionType) and name not in unused
            if is_special or name in self._names:
                read = functools.partial(attributes.get, name, UNBOUND)
                self._variable((id(kind), name), user, f"{kind.__name__}.{name}", read)

    def _variable(self, key: object, user: str, name: str, read: Callable[[], object]) -> None:
        if key not in self.found:
            self.found[key] = self._known.get(key) or _Variable(f"`{name}`, which {user} uses,", read)
            self._todo.append((user, name, self.found[key].value))


class Watches:
    """What is watched for one function."""

    def __init__(self) -> None:
        self._watches: dict[object, _Data | _Variable] = {}

    def add(self, what: str, value: object) -> None:
        """Watches one value, if it is data."""
        if id(value) not in self._watches and _is_data(value, ""):
            self._watches[id(value)] = _Data(what, value)

    def replace(self, user: str, module: str, values: list[tuple[str, object]], names: set[str]) -> None:
        """Watches what `values` lead to. What it lets go of is checked once more, so that memory doesn't grow."""
        search = _Search(module, names, self._watches)
        search.run(user, values)
        for key in self._watches.keys() - search.found.keys():
            self._watches[key].check()
        self._watches = search.found

    def check(self) -> None:
        """Raises an error if anything has changed."""
        for watch in self._watches.values():
            watch.check()
