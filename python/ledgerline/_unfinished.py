"""Work of a script's own that would be lost if the script ended now."""

import ast
import contextlib
import functools
import gc
import queue
import sys
import threading
import types
from collections.abc import Iterable, Iterator
from typing import Any


def threads() -> list[Any]:
    """All other threads, and the processes that Python would wait for. A script may wait for a daemon itself."""
    return [it for it in threading.enumerate() if it is not threading.main_thread()] + _processes()


def awaited() -> list[Any]:
    """The threads and processes that Python would wait for."""
    return [it for it in threads() if not it.daemon]


def workers() -> list[Any]:
    """The same, but for those of executors, which end by themselves."""
    of_executors = [it for it in awaited() if isinstance(it, threading.Thread) and _is_an_executors(it)]
    of_executors += [process for it in of_executors for process in list(getattr(it, "processes", {}).values())]
    return [it for it in awaited() if it not in of_executors]


def _is_an_executors(thread: threading.Thread) -> bool:
    code = getattr(thread, "_target", None) or thread
    return hasattr(sys.modules.get(getattr(code, "__module__", "")), "_python_exit")


def _processes() -> list[Any]:
    pools = sys.modules.get("multiprocessing")
    return [child for child in pools.active_children() if not child.daemon] if pools else []


def await_processes() -> None:
    """As Python does at its exit, but without waiting for queues that nobody reads any more."""
    if _processes():
        # This stops managers.
        sys.modules["multiprocessing.util"]._run_finalizers(0)
        for child in _processes():
            child.join()


def is_waited_for(statement: ast.AST, frame: types.FrameType) -> bool:
    """Whether it has a `join()`, and names a daemon thread that is still at work, or a queue that is not done."""
    nodes = list(ast.walk(statement))
    if not any(isinstance(it, ast.Call) and getattr(it.func, "attr", "") == "join" and not it.args for it in nodes):
        return False
    named = _values([it for it in nodes if isinstance(it, ast.Name | ast.Attribute)], frame)
    return any(
        it.daemon and it.is_alive()
        if isinstance(it, threading.Thread)
        else isinstance(it, queue.Queue) and it.unfinished_tasks
        for value in named
        for it in (value if isinstance(value, list | tuple) else [value])
    )


def _values(names: Iterable[ast.AST], frame: types.FrameType) -> Iterator[object]:
    """Those of variables and their attributes, if they have one."""
    for variable, *attributes in (ast.unparse(name).split(".") for name in names):
        with contextlib.suppress(Exception):
            yield functools.reduce(getattr, attributes, {**frame.f_globals, **frame.f_locals}[variable])


def has_transaction(block: ast.AST, frame: types.FrameType) -> bool:
    """Whether it may have a commit to make in compiled code, as a database's connection has."""
    return any(_is_in_transaction(it) for item in getattr(block, "items", ()) for it in _managers(item, frame))


def _managers(item: ast.withitem, frame: types.FrameType) -> Iterator[object]:
    """The objects that it names. If it names none, as in `with connect():`, it may be any."""
    named = [
        it
        for it in (item.context_expr, item.optional_vars)
        if it and all(map(str.isidentifier, ast.unparse(it).split(".")))
    ]
    yield from _values(named, frame)
    if not named and sys.version_info < (3, 14):
        # Until then, a `with` block holds a bound method.
        methods = (it for it in gc.get_objects() if type(it) is types.BuiltinMethodType)
        yield from (it.__self__ for it in methods if it.__name__ == "__exit__")
    elif not named:
        objects = gc.get_objects()
        kinds = {id(kind) for kind in {id(type(it)): type(it) for it in objects}.values() if _commits_unseen(kind)}
        yield from (it for it in objects if id(type(it)) in kinds)


def _commits_unseen(kind: type) -> bool:
    methods = {name: vars(base)[name] for base in kind.__mro__[::-1] for name in {"commit", "__exit__"} & {*vars(base)}}
    return len(methods) == 2 and not isinstance(methods["__exit__"], types.FunctionType)


def _is_in_transaction(manager: object) -> bool:
    # A closed one may raise anything.
    with contextlib.suppress(Exception):
        return _commits_unseen(type(manager)) and bool(getattr(manager, "in_transaction", True))
    return False
