"""Finds the outer variables of kernels that may differ between nodes: random draws, and what other kernels assign."""

import ast
import dis
import functools
import types
import zlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from . import _values
from ._source import first_line, inner, names_in, nested, tree_of, variables_of, with_helpers

_RANDOM = frozenset({"random", "default_rng", "rvs", "secrets", "urandom", "uuid4"})
# What these give depends on no values that are passed to them.
_BLANK = frozenset({"empty", "empty_like", "zeros", "zeros_like", "ones", "ones_like", "len"})

# The script's functions that run as tasks, by name, since one may be defined anew for each call.
_TASKS: dict[tuple[str, str, int], Callable[..., Any]] = {}


def register(function: Callable[..., Any]) -> None:
    """Notes that a function runs as a task."""
    if isinstance(found := inner(function).function, types.FunctionType):
        line = found.__code__.co_firstlineno if found.__name__ == "<lambda>" else 0
        _TASKS[found.__module__, found.__qualname__, line] = function


def refuse_handovers(function: types.FunctionType) -> None:
    """Refuses a function that reads a variable which it never assigns, and another task's function does."""
    reads = _variables(function, "LOAD") - _variables(function, "STORE")
    for other in (inner(task).function for task in list(_TASKS.values())):
        if handed := sorted(name for _, name in reads & _variables(other, "STORE")):
            raise RuntimeError(
                f"{function.__name__} reads `{handed[0]}`, which {other.__name__} assigns. Each node would see only "
                "what its own tasks assigned. Pass the value in a tile"
            )


def _variables(function: types.FunctionType, action: str) -> set[tuple[int, str]]:
    """The home and name of each outer variable that a function or its helpers load, or store."""
    found = set()
    for known in with_helpers(function):
        cells = dict(zip(known.__code__.co_freevars, known.__closure__ or (), strict=True))
        found |= {(id(known.__globals__), name) for name in _operands(known.__code__, f"{action}_GLOBAL")}
        found |= {(id(cells[name]), name) for name in cells.keys() & _operands(known.__code__, f"{action}_DEREF")}
    return found


@functools.cache
def _operands(code: types.CodeType, operation: str) -> set[str]:
    return {step.argval for part in nested(code) for step in dis.get_instructions(part) if step.opname == operation}


def checksums_of_draws(files: set[str]) -> list[int]:
    """Of the outer variables that tasks only read, and that the source derives from a random generator.

    They agree between nodes if it was seeded. Other variables, such as start times and work arrays, may well differ.
    """
    tasks = [(task, inner(task)) for task in _TASKS.values()]
    functions = [known for _, found in tasks for known in with_helpers(found.function)]
    starts = {(known.__code__.co_filename, known.__code__.co_firstlineno) for known in functions}
    nodes = [(file, node) for file in sorted(files) for node in ast.walk(tree_of(file) or ast.Pass())]
    sources = [node for file, node in nodes if isinstance(node, ast.FunctionDef) and (file, first_line(node)) in starts]
    drawn = _drawn([node for _, node in nodes]) - {name for source in sources for name in _written(source, sources)}
    drawn &= {name for known in functions for code in nested(known.__code__) for name in _all_names(code)}
    named = [item for known in functions for item in sorted(variables_of(known).items())]
    owners = [value for _, value in named] + [value for _, found in tasks for value in found.bound]
    named += [item for task, _ in tasks if isinstance(task, functools.partial) for item in task.keywords.items()]
    named += [item for owner in owners for item in list(getattr(owner, "__dict__", {}).items())]
    values = {id(value): value for name, value in named if name in drawn}.values() if drawn else ()
    return sorted({checksum for value in values for checksum in _checksums(value)})


def _all_names(code: types.CodeType) -> tuple[str, ...]:
    return code.co_names + code.co_freevars + code.co_varnames


def _checksums(value: object, depth: int = 3) -> Iterator[int]:
    """Of the numbers in a value. Text is left out, as a temporary file's name is random too."""
    if isinstance(value, np.ndarray) and value.dtype.kind in "biufc":
        yield _values.checksum(np.asarray(value))
    elif isinstance(value, int | float | complex | np.number | np.bool_):
        yield zlib.crc32(repr(value).encode())
    elif isinstance(value, list | tuple | dict) and depth:
        items = value.values() if isinstance(value, dict) else value
        yield zlib.crc32(repr([checksum for item in items for checksum in _checksums(item, depth - 1)]).encode())


def _written(function: ast.FunctionDef, helpers: list[ast.FunctionDef]) -> set[str]:
    """The variables and attributes that a task's function may change. Nodes run different tasks, so these differ."""
    names, others = set[str](), {helper.name: helper for helper in helpers if helper is not function}
    for node in ast.walk(function):
        match node:
            case ast.Call(func=ast.Name(id=name), args=args) if name in others:
                changed = _written(others[name], [])
                pairs = zip(others[name].args.args, args, strict=False)
                names |= _targets(arg for parameter, arg in pairs if parameter.arg in changed)
            case ast.Expr(value=ast.Call(func=ast.Name(id=name))) if name in others:
                pass
            case ast.Expr(value=ast.Call(keywords=[*_, ast.keyword(arg="out")])):
                pass
            case ast.Global(names=shared) | ast.Nonlocal(names=shared):
                names |= set(shared)
            case ast.Subscript(ctx=ast.Store()) | ast.Attribute(ctx=ast.Store()):
                names |= _targets([node])
            case ast.AugAssign(target=target) | ast.keyword(arg="out", value=target):
                names |= _targets([target])
            case ast.Expr(value=ast.Call(func=ast.Attribute(value=owner), args=args)):
                names |= _targets([owner, *args])
            case ast.Expr(value=ast.Call(args=args)):
                names |= _targets(args)
            case ast.Attribute(attr="setdefault" | "pop", value=owner):
                names |= _targets([owner])
    return names


def _targets(nodes: Iterable[ast.AST]) -> set[str]:
    """The variables and attributes that an assignment to each of these would change."""
    names = set()
    for node in nodes:
        match node:
            case ast.Name(id=name) | ast.Attribute(attr=name):
                names.add(name)
            case ast.Subscript(value=whole) | ast.Starred(value=whole):
                names |= _targets([whole])
            case ast.Tuple(elts=parts) | ast.List(elts=parts):
                names |= _targets(parts)
    return names


def _drawn(nodes: list[ast.AST]) -> set[str]:
    """The names that are given a value which comes from a random generator, in any number of steps."""
    drawn = set(_RANDOM)
    for node in nodes:
        if isinstance(node, ast.Import | ast.ImportFrom):
            paths = {alias.asname or alias.name: f"{getattr(node, 'module', '')}.{alias.name}" for alias in node.names}
            drawn |= {name for name, path in paths.items() if _RANDOM.intersection(path.split("."))}
    functions = {node.name: node for node in nodes if isinstance(node, ast.FunctionDef)}
    steps = [step for node in nodes for step in _assignments(node, functions)]
    uses = [(targets, {name for name, _ in names_in(value)}) for targets, value in steps if not _is_blank(value)]
    while more := {name for names, used in uses if used & drawn for name in names} - drawn:
        drawn |= more
    return drawn


def _is_blank(value: ast.AST) -> bool:
    return isinstance(value, ast.Call) and bool(_targets([value.func]) & _BLANK)


def _assignments(node: ast.AST, functions: dict[str, ast.FunctionDef]) -> Iterator[tuple[set[str], ast.AST]]:
    """The names to which a piece of code gives a value, with the expression for it."""
    match node:
        case ast.Assign(targets=[ast.Tuple(elts=targets)], value=ast.Tuple(elts=values)):
            yield from ((_targets([target]), value) for target, value in zip(targets, values, strict=False))
        case ast.Assign(targets=targets, value=value):
            yield _targets(targets), value
        case ast.AugAssign() | ast.AnnAssign() | ast.NamedExpr() if node.value:
            yield _targets([node.target]), node.value
        case ast.For(target=target, iter=value):
            yield _targets([target]), value
        case ast.FunctionDef(name=name):
            yield from (({name}, part) for part in ast.walk(node) if isinstance(part, ast.Return | ast.Yield))
        case ast.Call(func=ast.Attribute(attr="append" | "extend" | "fill" | "update", value=owner)):
            yield _targets([owner]), node
        case ast.Call(func=ast.Attribute(attr="shuffle"), args=args):
            yield _targets(args), node
        case ast.Call(func=called, args=args, keywords=keywords):
            for keyword in keywords:
                is_output = keyword.arg == "out"
                yield (_targets([keyword.value]), node) if is_output else ({keyword.arg or ""}, keyword.value)
            for name in _targets([called]) & functions.keys():
                parameters = [parameter.arg for parameter in functions[name].args.args if parameter.arg != "self"]
                yield from (({parameter}, value) for parameter, value in zip(parameters, args, strict=False))
