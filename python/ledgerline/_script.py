"""Reads the script around a flow's `with` block."""

import ast
import functools
import importlib.util
import inspect
import sys
import types
from collections.abc import Iterator

from ._contents import is_installed_file, is_own
from ._source import names_in, nodes_around, tree_of

_LOOPS = (ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)
_SCOPES = (ast.Module, ast.FunctionDef, ast.Lambda)
# Stands for a name that is computed.
ANY_NAME = "*"
# Stands for what `os.chdir` assigns.
WORKING_FOLDER = "."


def block_around(opener: types.FrameType) -> tuple[types.FrameType, range]:
    """The frame and the lines of the `with` block whose flow `opener` opens. Without one, all later lines."""
    for frame in outwards(opener):
        blocks = [node for node in nodes_around(frame.f_code, frame.f_lineno) if isinstance(node, ast.With)]
        is_manager = frame.f_code.co_flags & inspect.CO_GENERATOR
        if blocks and frame.f_lineno <= blocks[-1].body[0].lineno and not is_manager:
            return frame, range(blocks[-1].lineno, (blocks[-1].end_lineno or 0) + 1)
    frames = (frame for frame in outwards(opener) if is_own(frame.f_globals.get("__name__")))
    frame = next(frames, opener)
    return frame, range(frame.f_lineno, sys.maxsize)


def may_open_another_flow(frame: types.FrameType) -> bool:
    """Whether the rest of the script might, after the `with` block that `frame` is leaving. In doubt, it might."""
    frames = list(outwards(frame))
    packages = _packages(frame)
    files = _files(frame, packages)
    leading = _leading_names(list(filter(None, map(tree_of, files))), {frame.f_code.co_name for frame in frames})
    for callee, frame in zip([None, *frames], frames, strict=False):
        around = nodes_around(frame.f_code, frame.f_lineno)
        if not around or any(isinstance(node, _LOOPS) for node in around):
            return True
        scope = [node for node in around if isinstance(node, _SCOPES)][-1]
        names = [(name, line) for name, line in names_in(scope) if name in leading and line >= frame.f_lineno]
        # The one mention that it takes to get here.
        if [line for _, line in names] != [frame.f_lineno] or _imports_own_module(scope, frame.f_lineno, packages):
            return True
        called = [next(names_in(node.func), ("", 0))[0] for node in around if isinstance(node, ast.Call)]
        if callee and callee.f_code.co_name not in called:
            return True
    return False


def mentions(name: str) -> bool:
    """Whether the source of the script, or of its own modules, uses a name."""
    return any(used == name for tree in _own_trees() for used, _ in names_in(tree))


def assigned_by_functions() -> frozenset[str]:
    """The outer variables and the attributes that any of their functions assigns, unless it sets up a new object."""
    return _assigned_with(len(sys.modules))


@functools.lru_cache(maxsize=1)
def _assigned_with(_modules: int) -> frozenset[str]:
    return frozenset(name for tree in _own_trees() for name in _assigned_in(tree))


@functools.lru_cache(maxsize=64)
def _assigned_in(tree: ast.Module) -> set[str]:
    names = {ANY_NAME for name, _ in names_in(tree) if name in ("setattr", "globals", "exec", "__dict__", "patch")}
    names |= {WORKING_FOLDER for name, _ in names_in(tree) if name == "chdir"}
    for function in (node for node in ast.walk(tree) if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)):
        nodes = list(ast.walk(function))
        # A generator's own variables change between the calls of its closures.
        goes_on = any(isinstance(node, ast.Yield | ast.YieldFrom | ast.Await) for node in nodes)
        for node in nodes:
            match node:
                case ast.Global(names=some) | ast.Nonlocal(names=some):
                    names.update(some)
                case ast.Attribute(ctx=ast.Store(), attr=name) if function.name not in ("__init__", "__post_init__"):
                    names.add(name)
                case ast.Name(ctx=ast.Store(), id=name) if goes_on:
                    names.add(name)
    return names


def makes_unset_arrays() -> bool:
    """Whether they call `np.empty` or its like. If the script's source is not at hand, it might."""
    trees = _own_trees()
    return not trees or any(map(_makes_unset_arrays, trees))


@functools.lru_cache(maxsize=64)
def _makes_unset_arrays(tree: ast.Module) -> bool:
    calls = (node.func for node in ast.walk(tree) if isinstance(node, ast.Call))
    called = {next(names_in(function), ("", 0))[0] for function in calls}
    return any("empty" in name or name in ("ndarray", "masked_all") for name in called)


def _own_trees() -> list[ast.Module]:
    files = (vars(module).get("__file__") or "" for key, module in _loaded().items() if is_own(key))
    return list(filter(None, (tree_of(file) for file in files if file.endswith(".py"))))


def _files(frame: types.FrameType, packages: set[str]) -> set[str]:
    """The script's source files: those that led to `frame`, and the loaded modules that might open a flow."""
    modules = _modules_of(packages)
    return {caller.f_code.co_filename for caller in outwards(frame)} | {
        vars(it).get("__file__") or "" for it in modules
    }


def outwards(frame: types.FrameType | None) -> Iterator[types.FrameType]:
    """A frame and its callers."""
    while frame:
        yield frame
        frame = frame.f_back


def _loaded() -> dict[str, types.ModuleType]:
    return {name: module for name, module in list(sys.modules.items()) if type(module) is types.ModuleType}


def _modules_of(packages: set[str]) -> list[types.ModuleType]:
    return [module for name, module in _loaded().items() if name.partition(".")[0] in packages]


def _packages(frame: types.FrameType) -> set[str]:
    """The script's own packages, and the installed ones that have led here or that hold a name from Ledgerline."""
    ours = sys.modules[__name__.partition(".")[0]]
    names = {str(caller.f_globals.get("__name__")) for caller in outwards(frame)}
    for name, module in _loaded().items():
        if is_own(name) or any(value is ours or value is ours.Flow for value in list(vars(module).values())):
            names.add(name)
    return {name.partition(".")[0] for name in names} - {ours.__name__}


def _imports_own_module(scope: ast.AST, after: int, packages: set[str]) -> bool:
    for node in ast.walk(scope):
        if isinstance(node, ast.Import | ast.ImportFrom) and node.lineno > after:
            names = {(getattr(node, "module", None) or alias.name).partition(".")[0] for alias in node.names}
            if getattr(node, "level", 0) or names & packages or any(map(_is_found_among_own, names - {*sys.modules})):
                return True
    return False


def _is_found_among_own(package: str) -> bool:
    spec = importlib.util.find_spec(package)
    if spec is None or package in sys.stdlib_module_names:
        return False
    return not all(map(is_installed_file, spec.submodule_search_locations or [spec.origin or ""]))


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
