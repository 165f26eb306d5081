"""Finds the code behind a callable, and its syntax tree."""

import ast
import contextlib
import functools
import inspect
import linecache
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

_NUMBERS: dict[object, int] = {}


class Inner(NamedTuple):
    """What a wrapper calls in the end, and the values that the wrappers pass to it."""

    function: Any
    bound: list[object]


def inner(function: Any) -> Inner:
    """Looks through decorators, `partial`s, methods and objects that can be called."""
    bound: list[object] = []
    while True:
        if isinstance(function, functools.partial):
            bound += [*function.args, *function.keywords.values()]
            function = function.func
        elif isinstance(function, types.MethodType):
            bound.append(function.__self__)
            function = function.__func__
        elif (unwrapped := inspect.unwrap(function)) is not function:
            function = unwrapped
        elif isinstance(type(function).__call__, types.FunctionType):
            function = function.__call__
        else:
            return Inner(function, bound)


def name_of(function: Any) -> str:
    """A callable's name, for people and for the list's hash."""
    if isinstance(function, functools.partial) and not hasattr(function, "__name__"):
        return name_of(function.func)
    return str(getattr(function, "__name__", type(function).__name__))


def variables_of(function: types.FunctionType) -> dict[str, object]:
    """The present values of the outer variables that a function's own code names."""
    names = {name for code in nested(function.__code__) for name in code.co_names}
    values = {name: function.__globals__[name] for name in names if name in function.__globals__}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):
            values[name] = cell.cell_contents
    return values


def nested(code: types.CodeType) -> Iterator[types.CodeType]:
    """A function's code, and that of the functions and comprehensions inside it."""
    yield code
    for part in code.co_consts:
        if isinstance(part, types.CodeType):
            yield from nested(part)


def number_of(function: Callable[..., Any], label: str = "") -> int:
    """A number for a function's code and the functions that are bound to it, the same each time that it is defined."""
    found, bound = inner(function)
    if isinstance(found, types.FunctionType):
        bound += [*(found.__defaults__ or ()), *(value for _, value in sorted(variables_of(found).items()))]
    parts = (getattr(part, "__code__", None) or name_of(part) for part in [found, *bound] if callable(part))
    return _NUMBERS.setdefault((label, *parts), len(_NUMBERS))


def tree_of(file: str) -> ast.Module | None:
    """A file's syntax tree, if its source is at hand."""
    return _parse("".join(linecache.getlines(file)))


@functools.lru_cache(maxsize=64)
def _parse(source: str) -> ast.Module | None:
    try:
        return ast.parse(source) if source else None
    except SyntaxError:
        return None


def nodes_around(code: types.CodeType, line: int) -> list[ast.AST]:
    """The parts of a file's syntax tree that span `line`, outermost first, or none if there is no source."""
    tree = tree_of(code.co_filename)
    around: list[ast.AST] = [tree] if tree else []
    for node in around:
        around += [child for child in ast.iter_child_nodes(node) if _spans(child, line)]
    return around


def first_line(node: ast.AST) -> int:
    """Where a piece of code begins, with its decorators."""
    return min(getattr(part, "lineno", 0) for part in [node, *getattr(node, "decorator_list", ())])


def _spans(node: ast.AST, line: int) -> bool:
    return bool(first_line(node) <= line <= getattr(node, "end_lineno", line))


def names_in(node: ast.AST) -> Iterator[tuple[str, int]]:
    """The variables and attributes that some code reads, each with its line."""
    for part in ast.walk(node):
        if isinstance(part, ast.Name | ast.Attribute) and isinstance(part.ctx, ast.Load):
            yield part.id if isinstance(part, ast.Name) else part.attr, part.lineno
