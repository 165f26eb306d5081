"""Refuses a function that assigns to an output's name, as in `h = h + 1`, which leaves the tile as it was."""

import ast
import dis
import functools
import inspect
import itertools
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from ._source import inner, name_of, nodes_around


def guard(function: Callable[..., Any], outputs: dict[str, int]) -> Callable[..., Any]:
    """The function, with a check after each run if it needs one. `outputs` has each one's place among the arguments."""
    code = getattr(inner(function).function, "__code__", None)
    if not isinstance(code, types.CodeType) or not _assigned(code):
        return function
    lost = _plainly_lost(code, frozenset(outputs))
    for name in lost & outputs.keys():
        raise _refusal(function, name)
    rebound = {name: at for name, at in outputs.items() if name in _assigned(code) and not _has_stand_in(code, name)}
    if not (rebound or lost):
        return function

    def checked(*args: Any) -> Any:
        returned, variables = _call_and_look(function, code, args)
        for name, place in rebound.items():
            if not _is_kept(variables.get(name, args[place]), args[place]):
                raise _refusal(function, name)
        # Only a run shows whether `h[i]` is a part of the tile, or a number.
        for name in lost:
            if not np.isscalar(variables.get(name, 0)):
                raise _refusal(function, name)
        return returned

    return checked


def guard_first(function: Callable[..., Any]) -> Callable[..., Any]:
    """`guard`, for a function whose first parameter is its output."""
    try:
        names = list(inspect.signature(function).parameters)
    except ValueError:
        return function
    return guard(function, dict.fromkeys(names[:1], 0))


def _refusal(function: Callable[..., Any], name: str) -> TypeError:
    return TypeError(f"{name_of(function)}: `{name} = ...` leaves the tile as it was; write `{name}[:] =`")


@functools.lru_cache(maxsize=1024)
def _assigned(code: types.CodeType) -> set[str]:
    """The variables that a function assigns to, other than in place as by `+=`."""
    names: set[str] = set()
    for before, step in itertools.pairwise(dis.get_instructions(code)):
        in_place = before.opname == "BINARY_OP" and before.argrepr.endswith("=")
        if step.opname.startswith(("STORE_FAST", "STORE_DEREF")) and not in_place:
            names.update(step.argval if isinstance(step.argval, tuple) else [step.argval])
    return names


def _call_and_look(function: Callable[..., Any], code: types.CodeType, args: tuple[Any, ...]) -> tuple[Any, Any]:
    """What the call returns, and the variables of `code` when it ended."""
    frames: list[types.FrameType] = []
    before = sys.gettrace()

    def catch(frame: types.FrameType, event: Any, arg: object) -> Any:
        if frame.f_code is code:
            frames.append(frame)
            sys.settrace(before)
        return before and before(frame, event, arg)

    sys.settrace(catch)
    try:
        returned = function(*args)
    finally:
        sys.settrace(before)
    return returned, dict(frames.pop().f_locals) if frames else {}


def _is_kept(value: Any, given: Any) -> bool:
    """Whether an output's last value is in its tile: it is a view of the tile, or has been copied there."""
    if isinstance(given, list):
        items = value if isinstance(value, list | tuple) else [value]
        return all(any(_is_kept(item, tile) for tile in given) for item in items)
    if given is None or (isinstance(value, np.ndarray) and (not value.size or np.may_share_memory(value, given))):
        return True
    return isinstance(value, np.ndarray) and value.tobytes() == given.tobytes()


@functools.lru_cache(maxsize=1024)
def _statements(code: types.CodeType) -> list[ast.stmt]:
    """A function's, in the order of their lines, if its source is at hand."""
    functions = [node for node in nodes_around(code, code.co_firstlineno) if isinstance(node, ast.FunctionDef)]
    if not functions or functions[-1].name != code.co_name:
        return []
    return sorted((node for node in ast.walk(functions[-1]) if isinstance(node, ast.stmt)), key=lambda it: it.lineno)


@functools.lru_cache(maxsize=1024)
def _plainly_lost(code: types.CodeType, outputs: frozenset[str]) -> set[str]:
    """The names of outputs, or of parts of them, that the source gives a new value which then goes nowhere."""
    nodes, views, lost = _statements(code), set(outputs), set()
    for node in nodes:
        match node:
            case ast.Assign(targets=[ast.Name(id=name)], value=value) | ast.For(target=ast.Name(id=name), iter=value):
                if _root(value) in views:
                    views.add(name)
                elif name in views and isinstance(node, ast.Assign):
                    if name not in code.co_cellvars and _goes_nowhere(name, node, nodes):
                        lost.add(name)
                    if name not in outputs:
                        views.remove(name)
    return lost


@functools.lru_cache(maxsize=1024)
def _has_stand_in(code: types.CodeType, output: str) -> bool:
    """Whether the source gives the output's name to something else, and then writes the tile under another."""
    views = {output}
    for node in _statements(code):
        match node:
            case ast.Assign(targets=[ast.Name(id=name)], value=value):
                (views.add if _root(value) in views else views.discard)(name)
            case ast.Assign(targets=[target]) | ast.AugAssign(target=target):
                if output not in views and _root(target) in views:
                    return True
    return False


def _root(node: ast.AST) -> str | None:
    """The variable that an expression is, or picks from."""
    while isinstance(node, ast.Subscript):
        node = node.value
    return node.id if isinstance(node, ast.Name) else None


def _goes_nowhere(name: str, assignment: ast.Assign, statements: list[ast.stmt]) -> bool:
    """Whether nothing reads the new value, or it is a new array that is only worked on further."""
    loops = [node for node in statements if isinstance(node, ast.For | ast.While) and assignment in ast.walk(node)]
    first = loops[0].lineno if loops else assignment.lineno
    later = [node for node in statements if node.lineno >= first and node is not assignment]
    readers = [node for node in later if name in _own_names(node)]
    if isinstance(assignment.value, ast.BinOp | ast.UnaryOp):
        return all(_changes_only(name, node) for node in readers)
    return not readers and not any(word.arg == "out" for word in getattr(assignment.value, "keywords", ()))


def _own_names(statement: ast.stmt) -> Iterator[str]:
    """The variables in a statement, less a loop's own and those of the statements inside it."""
    children = [statement.iter] if isinstance(statement, ast.For) else ast.iter_child_nodes(statement)
    parts = (part for part in children if not isinstance(part, ast.stmt))
    return (node.id for part in parts for node in ast.walk(part) if isinstance(node, ast.Name))


def _changes_only(name: str, statement: ast.stmt) -> bool:
    match statement:
        case ast.Assign(targets=[target]) | ast.AugAssign(target=target):
            return _root(target) == name
    return False
