"""Work of a script's own that would be lost if the script ended now."""

import ast
import contextlib
import gc
import sys
import threading
import types
from typing import Any

_SIGNALS = {"put", "send", "set", "notify", "release", "join", "stop", "shutdown", "cancel", "close", "finish"}
_SIGNALS |= {"terminate", "kill", "quit"}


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


def may_signal(statement: ast.AST) -> bool:
    """Whether it looks as if it feeds a thread or a process, stops it or waits for it."""
    for node in ast.walk(statement):
        match node:
            case ast.Call(func=ast.Attribute(attr="join", value=ast.Constant() | ast.Attribute(attr="path"))):
                pass
            case ast.Call(func=ast.Name(id=name) | ast.Attribute(attr=name)) if _SIGNALS & {*name.lower().split("_")}:
                return True
            case ast.Assign(value=ast.Constant(value=bool())):
                return True
    return False


def has_transaction(blocks: list[ast.AST]) -> bool:
    """Whether one of them may have a commit to make in compiled code, as a database's connection has."""
    managers = [item.context_expr for block in blocks if isinstance(block, ast.With) for item in block.items]
    if all(isinstance(it, ast.Call) and ast.unparse(it.func) == "open" for it in managers):
        return False
    objects = gc.get_objects()
    kinds = {id(kind) for kind in {id(type(it)): type(it) for it in objects}.values() if _commits_unseen(kind)}
    return any(_is_open(it) for it in objects if id(type(it)) in kinds)


def _commits_unseen(kind: type) -> bool:
    methods = {name: vars(base)[name] for base in kind.__mro__[::-1] for name in {"commit", "__exit__"} & {*vars(base)}}
    return len(methods) == 2 and not isinstance(methods["__exit__"], types.FunctionType)


def _is_open(connection: object) -> bool:
    # A closed one may raise anything.
    with contextlib.suppress(Exception):
        return bool(getattr(connection, "in_transaction", True))
    return False
