"""Closes a flow once its script has exited. The interpreter stays, since other nodes may yet ask for first values."""

import atexit
import contextlib
import functools
import os
import sys
import threading
import types
from collections.abc import Callable
from typing import Any, ClassVar, NoReturn

from . import _process, _unfinished
from ._native import Error, Session, leave_on_purpose
from ._own_files import finish_files
from ._returning import Frames
from ._script import outwards

_AFTER_THE_BLOCK = (
    "the script went on after its flow, to clean up or since it may open another, and failed. "
    "The results don't exist yet"
)
# How long threads and processes get to end, once the lines that might stop them have been skipped.
_PATIENCE_S = 60.0
_exit_at_once = os._exit


class Script:
    """A script whose flow has ended in `frame`. It goes on, unless it is to `stop` there."""

    _ending: ClassVar[dict[int, "Script"]] = {}

    def __init__(self, session: Session, frame: types.FrameType, stop: bool) -> None:
        self._session, self._pid = session, os.getpid()
        # Sequentially the command sees the exit code, and a debugger may be tracing.
        self._frames = Frames(list(outwards(frame)) if stop or _process.ON_NODE else [], stop, self._refuse)
        self._timer = threading.Timer(_PATIENCE_S, self._give_up)
        self._timer.daemon = True
        Script._ending[self._pid] = self
        atexit.register(self._finish)
        with contextlib.suppress(RuntimeError):
            threading._register_atexit(self._before_threads)  # type: ignore[attr-defined]

    def _before_threads(self) -> None:
        if os.getpid() != self._pid:
            return
        uncaught, code = getattr(sys, "last_value", None), self._frames.exit_code
        failure = f"{_AFTER_THE_BLOCK}\n{_process.describe(uncaught)}" if uncaught else _failure_of(code)
        if failure:
            self._finish(failure) if _process.ON_NODE else self._close(failure)
        elif self._frames.has_stopped:
            self._timer.start()

    def _finish(self, failure: str | None = None) -> None:
        if os.getpid() != self._pid:
            return
        frames = self._frames.release()
        atexit.unregister(self._finish)
        pools = sys.modules.get("multiprocessing.util")
        if pools and _process.ON_NODE:
            atexit.unregister(pools._exit_function)
        atexit._run_exitfuncs()
        if not failure:
            _unfinished.await_processes()
        self._timer.cancel()
        # Python would halt the daemon threads here. They miss their variables instead.
        threading.excepthook = lambda _: None
        self._close(finish_files(frames) or failure)

    def _give_up(self) -> None:
        if names := ", ".join(f"`{it.name}`" for it in _unfinished.workers()):
            self._refuse(
                f"the script has ended with its flow, while {names} goes on and on. "
                "Stop and join that right after the flow's block, or in a `finally`"
            )

    def _refuse(self, failure: str) -> NoReturn:
        self._close(failure)
        _fail(failure)

    def _close(self, failure: str | None) -> None:
        """A node never returns from this."""
        Script._ending.pop(self._pid, None)
        try:
            self._session.close(failure)
        except Error as error:
            _fail(error)


def _fail(why: object) -> NoReturn:
    print(why, file=sys.stderr)
    _exit_at_once(1)


def _failure_of(code: object) -> str | None:
    return None if code in (None, 0) else f"the script exited with {code!r} after its flow had ended"


def _close_and_exit(status: int) -> NoReturn:
    if script := Script._ending.get(os.getpid()):
        script._close(_failure_of(status) or finish_files(script._frames.release()))
    _exit_at_once(status)


def _on_purpose(leave: Callable[..., NoReturn]) -> Any:
    """Wraps a way to end that runs no exit handler. To a sequential run's command, it would look like a kill."""

    @functools.wraps(leave)
    def tell_and_leave(*args: Any, **keywords: Any) -> NoReturn:
        if leave is not _exit_at_once or 0 in (*args, *keywords.values()):
            leave_on_purpose()
        leave(*args, **keywords)

    return tell_and_leave


if _process.ON_NODE:
    os._exit = _close_and_exit
elif _process.LAUNCHED:
    os._exit, os.execv, os.execve = _on_purpose(os._exit), _on_purpose(os.execv), _on_purpose(os.execve)
