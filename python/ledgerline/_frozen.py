"""Numba freezes a function's outer variables when it compiles it, which each node does at its own first use."""

import ast
import contextlib
import dis
import re
import types
from collections.abc import Iterator
from typing import Any

import numpy as np

from ._contents import SCALARS, is_own
from ._native import Session, Slot, Trail, Watch
from ._source import names_in, nested, nodes_around
from ._trials import may_be_address
from ._variables import ANY_READER, END


class Frozen:
    """Has the nodes, and the run's later starts, compare what their tasks have frozen into one function.

    `number` tells it from the others that the same call has in its reach.
    """

    def __init__(self, dispatcher: Any, number: int, session: Session) -> None:
        self._dispatcher, self._session = dispatcher, session
        # The script may make the function anew for each value.
        self._name = f"`{dispatcher.py_func.__name__}` (function {number + 1} of call {Watch.now()})"

    def versions(self) -> int:
        """For how many lists of types it has been compiled."""
        return len(self._dispatcher.overloads)

    def note_since(self, versions: int) -> None:
        """A task has run since it had that many."""
        for kinds in list(self._dispatcher.overloads)[versions:] if self.versions() > versions else ():
            # The types of compiled functions and objects have an address in their names.
            shown = re.sub(r"(#| at 0x)[0-9a-f]+", "", str(kinds))
            values: dict[str, list[object]] = {}
            for name, value in _outer_values(self._dispatcher.py_func, set()):
                if isinstance(value, (*SCALARS, tuple, np.ndarray)) and not may_be_address(value):
                    values.setdefault(name, []).append(value)
            for name, same_named in values.items():
                what = f"the variable `{name}`, as Numba has compiled it into {self._name} for {shown}"
                digest = Slot(same_named, [], Trail()).digest()
                self._session.note_variable(what, digests={0: digest}, readers={ANY_READER: END})


def _outer_values(function: types.FunctionType, seen: set[object]) -> Iterator[tuple[str, object]]:
    """What a function loads from outside, also through modules and the plain functions that are compiled with it."""
    seen.add(function)
    cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
    for code in nested(function.__code__):
        name = ""
        value: object = None
        for step in (step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"):
            owner, value = value, None
            if step.opname == "LOAD_GLOBAL":
                name, value = step.argval, function.__globals__.get(step.argval)
            elif step.opname == "LOAD_DEREF" and step.argval in cells:
                with contextlib.suppress(ValueError):
                    name, value = step.argval, cells[step.argval].cell_contents
            elif step.opname in ("LOAD_ATTR", "LOAD_METHOD") and isinstance(owner, types.ModuleType):
                name, value = f"{name}.{step.argval}", vars(owner).get(step.argval)
            if value is None or _is_in_objmode(code, step):
                continue
            if not isinstance(value, types.FunctionType):
                yield name, value
            elif value not in seen and is_own(value.__module__):
                yield from _outer_values(value, seen)


def _is_in_objmode(code: types.CodeType, step: dis.Instruction) -> bool:
    """What runs there reads its variables at each call. Without the source, any step might."""
    if "objmode" not in code.co_names:
        return False
    around = nodes_around(code, (step.positions and step.positions.lineno) or 0)
    opened = (item for node in around if isinstance(node, ast.With) for item in node.items)
    return not around or any(name == "objmode" for item in opened for name, _ in names_in(item))
