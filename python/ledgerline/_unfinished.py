"""Work of a script's own that would be lost if the script ended now."""

import ast
import contextlib
import functools
import sys
import threading
import types
from typing import Any


def workers() -> list[Any]:
    """The threads and processes that Python would wait for, but for those of executors, which end by themselves."""
    threads = [it for it in threading.enumerate() if not it.daemon and it is not threading.main_thread()]
    of_executors = [it for it in threads if _is_an_executors(it)]
    of_executors += [process for it in of_executors for process in list(getattr(it, "processes", {}).values())]
    return [it for it in [*threads, *_processes()] if it not in of_executors]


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


def has_transaction(block: ast.AST, frame: types.FrameType) -> bool:
    """Whether it has a commit to make in compiled code, as a database's connection has."""
    named = (it for item in getattr(block, "items", ()) for it in (item.context_expr, item.optional_vars))
    for name in (ast.unparse(it) for it in named if isinstance(it, ast.Name | ast.Attribute)):
        variable, *attributes = name.split(".")
        # A closed one may raise anything.
        with contextlib.suppress(Exception):
            manager = functools.reduce(getattr, attributes, {**frame.f_globals, **frame.f_locals}[variable])
            is_compiled = not isinstance(type(manager).__exit__, types.FunctionType)
            if is_compiled and hasattr(manager, "commit") and getattr(manager, "in_transaction", True):
                return True
    return False
