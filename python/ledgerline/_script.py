"""Reads the script around a flow's `with` block."""

import ast
import sys
import types
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from ._source import names_in, nodes_around, tree_of

_LOOPS = (ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)
_SCOPES = (ast.Module, ast.FunctionDef, ast.Lambda)


class Reads(NamedTuple):
    """The variables and attributes that some code reads, outside the functions that it defines, and those it calls."""

    names: frozenset[str]
    calls: frozenset[str]


class Block:
    """The `with` block that a frame is entering."""

    def __init__(self, frame: types.FrameType) -> None:
        around = nodes_around(frame.f_code, frame.f_lineno)
        self._own = [_reads(node) for node in around if isinstance(node, ast.With)][-1:]
        self._functions: dict[str, list[Reads]] = {}
        for node in ast.walk(around[0]) if around else ():
            if isinstance(node, ast.FunctionDef):
                self._functions.setdefault(node.name, []).append(_reads(node))

    def names_read(self, skipped: set[str]) -> set[str]:
        """What it reads, also through the functions and methods of its file, other than those in `skipped`."""
        found, seen = list(self._own), set(skipped)
        for reads in found:
            found += [more for name in reads.calls - seen for more in self._functions.get(name, ())]
            seen |= reads.calls
        return {name for reads in found for name in reads.names}


def _reads(code: ast.AST) -> Reads:
    nodes = list(ast.iter_child_nodes(code))
    for node in nodes:
        if not isinstance(node, ast.FunctionDef | ast.Lambda):
            nodes += ast.iter_child_nodes(node)
    names = {name for node in nodes if isinstance(node, ast.Name | ast.Attribute) for name, _ in names_in(node)}
    calls = {next(names_in(node.func), ("", 0))[0] for node in nodes if isinstance(node, ast.Call)}
    if isinstance(code, ast.FunctionDef):
        stored = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}
        shared = {name for node in nodes if isinstance(node, ast.Global | ast.Nonlocal) for name in node.names}
        # Its own variables are others than a kernel's of the same name, unless it defines that kernel.
        if not any(isinstance(node, ast.FunctionDef | ast.Lambda) for node in nodes):
            names -= (stored - shared) | {node.arg for node in nodes if isinstance(node, ast.arg)}
    return Reads(frozenset(names), frozenset(calls))


def may_open_another_flow(frame: types.FrameType) -> bool:
    """Whether the rest of the script might, after the `with` block that `frame` is leaving. In doubt, it might."""
    frames = list(_outwards(frame))
    files = files_of(frame)
    leading = _leading_names(list(filter(None, map(tree_of, files))), {frame.f_code.co_name for frame in frames})
    for callee, frame in zip([None, *frames], frames, strict=False):
        around = nodes_around(frame.f_code, frame.f_lineno)
        if not around or any(isinstance(node, _LOOPS) for node in around):
            return True
        scope = [node for node in around if isinstance(node, _SCOPES)][-1]
        names = [(name, line) for name, line in names_in(scope) if name in leading and line >= frame.f_lineno]
        # The one mention that it takes to get here.
        if [line for _, line in names] != [frame.f_lineno] or _imports_own_module(scope, frame.f_lineno):
            return True
        called = [next(names_in(node.func), ("", 0))[0] for node in around if isinstance(node, ast.Call)]
        if callee and callee.f_code.co_name not in called:
            return True
    return False


def files_of(frame: types.FrameType) -> set[str]:
    """The script's source files: those that led to `frame`, and those imported from its folder."""
    return {caller.f_code.co_filename for caller in _outwards(frame)} | _own_files()


def _outwards(frame: types.FrameType | None) -> Iterator[types.FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _folder() -> Path:
    return Path(sys.path[0])


def _own_files() -> set[str]:
    """Those of the modules and packages that have been imported from the script's folder."""
    modules = [(name, module) for name, module in list(sys.modules.items()) if isinstance(module, types.ModuleType)]
    files = [(name.partition(".")[0], vars(module).get("__file__") or "") for name, module in modules]
    folder = _folder()
    return {file for top, file in files if file.startswith(f"{folder}/{top}")}


def _imports_own_module(scope: ast.AST, after: int) -> bool:
    imports = [
        node for node in ast.walk(scope) if isinstance(node, ast.Import | ast.ImportFrom) and node.lineno > after
    ]
    names = [getattr(node, "module", None) or alias.name for node in imports for alias in node.names]
    paths = [_folder() / name.partition(".")[0] for name in names]
    return any(path.is_dir() or path.with_suffix(".py").exists() for path in paths)


def _leading_names(trees: list[ast.Module], running: set[str]) -> set[str]:
    """The names of `Flow`, and of the functions, classes and variables whose definitions lead to it."""
    definitions: list[tuple[str, set[str]]] = []
    for node in (node for tree in trees for node in ast.walk(tree)):
        match node:
            case ast.FunctionDef(name=name) | ast.ClassDef(name=name) | ast.Assign(targets=[ast.Name(id=name)]):
                definitions.append((name, {used for used, _ in names_in(node)}))
            case ast.alias(name=original, asname=str(name)):
                definitions.append((name, {original}))
    leading = {"Flow", *running}
    while more := {name for name, used in definitions if name not in leading and used & leading}:
        leading |= more
    return leading
