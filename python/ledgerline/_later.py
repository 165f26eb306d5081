"""Reads what a script would do after its flow's block."""

import ast
import functools
import types
from collections.abc import Iterable, Iterator

from ._contents import is_own
from ._script import outwards
from ._source import first_line, names_in, nodes_around, tree_of

# crates/python/README.md lists these. None of them looks at a file, so none can take earlier results for this run's.
_PRINTING = {"print", "debug", "info", "warning", "error", "time", "perf_counter", "monotonic", "now", "format"}
_PRINTING |= {"str", "int", "float", "round", "len", "min", "max", "sum", "range", "getLogger", "sleep", "is_alive"}
_SIGNALS = {"set", "clear", "put", "put_nowait", "notify", "notify_all", "release", "stop", "shutdown", "cancel"}
_SIGNALS |= {"terminate", "kill", "join", "wait", "flush", "close", "commit"}
_PLAIN = ast.Assign | ast.AugAssign | ast.AnnAssign | ast.Expr | ast.Return | ast.Pass | ast.Global | ast.Nonlocal
_PLAIN_BLOCKS = ast.If | ast.For | ast.With | ast.Try | ast.Assert
_SCOPES = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef | ast.comprehension


def is_harmless(statement: ast.AST, frame: types.FrameType) -> bool:
    """Whether it only assigns, prints or gives a signal, as to a thread. It may call the file's functions that do."""
    own, bodies = [*ast.walk(statement)], _bodies_in(frame.f_code.co_filename)
    nodes = [*own]
    for node in nodes:
        keys = _keys(node.func, frame if node in own else None, bodies) if isinstance(node, ast.Call) else ()
        called = [part for key in keys for part in bodies.get(key, ())]
        nodes += [inner for part in called if part not in nodes for inner in ast.walk(part)]
        match node:
            case ast.Call(func=ast.Name(id=name)) if name in bodies:
                pass
            case ast.Call(func=ast.Name(id=name) | ast.Attribute(attr=name)) if name in _PRINTING:
                pass
            case ast.Call(func=ast.Attribute(attr=name)) if name in _SIGNALS and len(node.args) <= 1:
                pass
            case ast.Call(func=ast.Attribute(attr="send"), args=[ast.Constant(value=None)]):
                pass
            case ast.Call(func=ast.Attribute(attr="write", value=ast.Attribute(attr="stdout" | "stderr"))):
                pass
            case ast.Call() | ast.stmt() if not isinstance(node, _PLAIN | _PLAIN_BLOCKS):
                return False
    return True


@functools.cache
def _bodies_in(file: str) -> dict[str, list[ast.stmt]]:
    """Those of its functions by name, and of its methods by `Class.name`. A decorated one counts as a definition."""
    bodies: dict[str, list[ast.stmt]] = {}
    for node in ast.walk(tree_of(file) or ast.Pass()):
        for it in (it for it in ast.iter_child_nodes(node) if isinstance(it, ast.FunctionDef)):
            key = f"{node.name}.{it.name}" if isinstance(node, ast.ClassDef) else it.name
            bodies.setdefault(key, []).extend([it] if it.decorator_list else it.body)
    return bodies


def _keys(callee: ast.expr, frame: types.FrameType | None, known: Iterable[str]) -> list[str]:
    """Which of those may be meant. If an object is not at hand, it may be of any class."""
    if not isinstance(callee, ast.Attribute):
        return [getattr(callee, "id", "")]
    keys, name = [key for key in known if key.endswith(f".{callee.attr}")], getattr(callee.value, "id", "")
    if keys and frame and (receiver := {**frame.f_globals, **frame.f_locals}.get(name)) is not None:
        kind = receiver if isinstance(receiver, type) else type(receiver)
        return [f"{base.__name__}.{callee.attr}" for base in kind.__mro__]
    return keys


def lines(frame: types.FrameType) -> dict[int, ast.stmt | ast.ExceptHandler]:
    """The lines that a `return` here would skip, each with its outermost statement or `except` clause."""
    parts = (part for node in _around(frame) for part in _after(node, frame.f_lineno))
    # Statements on one line run together or not at all.
    worst_last = sorted(parts, key=lambda part: not is_harmless(part, frame))
    return {line: part for part in worst_last for line in range(first_line(part), (part.end_lineno or 0) + 1)}


def lines_that_run(frame: types.FrameType, goes_on: bool, is_pending: bool) -> set[int]:
    """Those that may yet run if nothing fails. Harmless statements do while some clean-up or thread `is_pending`."""
    later = {line: part for line, part in lines(frame).items() if isinstance(part, ast.stmt)}
    running = {part for part in {*later.values()} if goes_on or (is_pending and is_harmless(part, frame))}
    found = {line for line, part in later.items() if part in running}
    for block in blocks(frame):
        for part in block.finalbody if isinstance(block, ast.Try) else getattr(block, "items", ()):
            found |= {node.lineno for node in ast.walk(part) if isinstance(node, ast.expr)}
    return found


def blocks(frame: types.FrameType) -> list[ast.stmt]:
    """The script's own blocks round that line which have clean-up to do."""
    return [node for node in _around(frame) if isinstance(node, ast.stmt) and _cleans_up(node, frame)]


def result_goes_to_a_call(frame: types.FrameType) -> bool:
    """As in `plot(main())`. An exit code does reach `sys.exit`."""
    for call in (node for node in (_around(frame.f_back) if frame.f_back else []) if isinstance(node, ast.Call)):
        names = [name for part in [call.func, *call.args, *call.keywords] for name, _ in names_in(part)]
        if frame.f_code.co_name in names[1:] and names[0] not in ("exit", "_exit", "SystemExit", "int"):
            return True
    return False


def missed_by_a_finally(opener: types.FrameType) -> str | None:
    """Says why the script can't end with the flow that `opener` opens, if a `finally` reads what it would skip."""
    unset = set[str]()
    first: tuple[str, int] | None = None
    for frame in outwards(opener):
        for node in _around(frame):
            if first and isinstance(node, ast.Assign):
                unset |= _places([node], ast.Store)
            for part in (part for part in _after(node, frame.f_lineno) if isinstance(part, ast.stmt)):
                first = first or (None if is_harmless(part, frame) else (frame.f_code.co_filename, part.lineno))
                unset |= _places([part], ast.Store) if first else set()
            last = node.finalbody if isinstance(node, ast.Try) and _cleans_up(node, frame) else []
            if first and (missed := unset & _places(last, ast.Load) - _places(last, ast.Store)):
                return (
                    f"a script ends with its flow, so it would skip all from line {first[1]} of {first[0]}. But a "
                    f"`finally` reads `{min(missed)}`, which is set there. Set that right after the flow's block, or "
                    "move the rest to another script"
                )
        unset -= {*frame.f_code.co_varnames}
        if frame.f_back and result_goes_to_a_call(frame):
            first = first or (frame.f_back.f_code.co_filename, frame.f_back.f_lineno)
    return None


def _around(frame: types.FrameType) -> Iterator[ast.AST]:
    """The parts of a frame's code that span its line, innermost first."""
    for node in reversed(nodes_around(frame.f_code, frame.f_lineno)):
        yield node
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
            return


def _after(node: ast.AST, line: int) -> list[ast.stmt | ast.ExceptHandler]:
    """The parts of `node` that may follow that line, but for a `finally`."""
    if isinstance(node, ast.With) and line < node.body[0].lineno:
        return []
    is_in_a_branch = isinstance(node, ast.If) and node.body[0].lineno <= line <= (node.body[-1].end_lineno or 0)
    left_out = getattr(node, "orelse" if is_in_a_branch else "finalbody", ())
    parts = (part for part in ast.iter_child_nodes(node) if isinstance(part, ast.stmt | ast.ExceptHandler))
    return [part for part in parts if first_line(part) > line and part not in left_out]


def _cleans_up(node: ast.AST, frame: types.FrameType) -> bool:
    if not is_own(frame.f_globals.get("__name__")):
        return False
    if isinstance(node, ast.Try):
        return bool(node.finalbody) and frame.f_lineno < node.finalbody[0].lineno
    return isinstance(node, ast.With)


def _places(statements: list[ast.stmt], use: type[ast.expr_context]) -> set[str]:
    """The variables, attributes and items that they read, or that they assign in their own scope."""
    nodes: list[ast.AST] = [*statements]
    for node in nodes:
        nodes += () if use is ast.Store and isinstance(node, _SCOPES) else ast.iter_child_nodes(node)
    return {ast.unparse(node) for node in nodes if isinstance(getattr(node, "ctx", None), use)}
