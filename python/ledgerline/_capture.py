"""Fixes what a kernel sees of the script as it was when its task was added.

A sequential run calls a kernel at once. A node calls it later, when the script has moved on, and again after a
restart. So a kernel that used a loop's variable would silently give other results on a cluster. Variables that are
assigned again are bound into a copy of the function. What can't be copied is watched, and a change fails the run.
"""

import io
import types
from collections.abc import Callable
from typing import Any

from ._watch import UNBOUND, Dumper, Watches, content_of, defaults_of, globals_used, names_used, parts_of


def pickle_argument(value: object) -> bytes:
    """The bytes that stand for an argument in the walk's hash, and from which the kernel gets its copy."""
    file = io.BytesIO()
    Dumper(file).dump(value)
    return file.getvalue()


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
            if names.get(name, UNBOUND) is not value:
                return False
        return not self._cells or all(content_of(cell) is value for _, cell, value in self._cells)

    def names(self) -> set[str]:
        """The names and attributes that the copied code mentions."""
        return {name for function in self._copies for name in names_used(function.__code__)}

    def shared(self) -> list[tuple[str, object]]:
        """The values that the copy still shares with the script."""
        used = [*self._globals.items(), *((name, value) for name, _, value in self._cells)]
        for function in self._copies:
            used += defaults_of(function)
        return [(name, value) for name, value in used if not self._is_copied(value)]

    def _is_copied(self, value: object) -> bool:
        return isinstance(value, types.FunctionType) and value.__globals__ is self.original.__globals__

    def _copy(self, value: Any) -> Any:
        if not self._is_copied(value):
            return value
        if value not in self._copies:
            code, cells = value.__code__, value.__closure__ or ()
            new_cells = tuple(types.CellType() for _ in cells)
            copy = self._copies[value] = types.FunctionType(code, self._namespace, None, None, new_cells)
            copy.__dict__ = value.__dict__
            if value.__defaults__:
                copy.__defaults__ = tuple(map(self._copy, value.__defaults__))
            if value.__kwdefaults__:
                copy.__kwdefaults__ = {name: self._copy(default) for name, default in value.__kwdefaults__.items()}
            for name, cell, new_cell in zip(code.co_freevars, cells, new_cells, strict=True):
                self._cells.append((name, cell, content := content_of(cell)))
                if content is not UNBOUND:
                    new_cell.cell_contents = self._copy(content)
            for name in globals_used(code):
                self._globals[name] = content = value.__globals__.get(name, UNBOUND)
                if content is not UNBOUND:
                    self._namespace[name] = self._copy(content)
        return self._copies[value]


class Captures:
    """The functions that one flow has frozen, and the objects that they use."""

    def __init__(self) -> None:
        self._frozen: dict[types.CodeType, _Frozen] = {}
        self._watches: dict[object, Watches] = {}

    def freeze(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """A function that goes on seeing the variables' present values. Any other callable is watched."""
        if not isinstance(function, types.FunctionType):
            if callable(function):
                self._watch_callable(function)
            return function
        frozen = self._frozen.get(function.__code__)
        if frozen is None or frozen.original is not function or not frozen.is_current():
            frozen = self._frozen[function.__code__] = _Frozen(function)
            watches = self._watches.setdefault(function.__code__, Watches())
            watches.replace(function.__name__, function.__module__, frozen.shared(), frozen.names())
        return frozen.function

    def watch(self, what: str, value: object) -> None:
        """Has `check` fail if `value` changes."""
        self._watches.setdefault(id(value), Watches()).add(what, value)

    def check(self) -> None:
        """Raises an error if something that is watched has changed."""
        for watches in self._watches.values():
            watches.check()

    def _watch_callable(self, function: Callable[..., Any]) -> None:
        """A method, a `partial` or an object that can be called. Only the script's own code in it is followed."""
        inner = (parts_of(function) or [function])[0]
        name = getattr(inner, "__qualname__", type(inner).__name__)
        watches = self._watches.setdefault(getattr(inner, "__code__", type(inner)), Watches())
        watches.replace("a task", "__main__", [(name, function)], set())
