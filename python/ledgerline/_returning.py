"""Ends a script as if each function round its flow returned, at the first statement that is not to run.

So `with` blocks end well, `finally` runs, and no `except` does. Python can't make a frame return, so the frames are
traced. That statement raises `_Return`, and nothing sees that.
"""

import ast
import ctypes
import dis
import functools
import sys
import types
import weakref
from collections.abc import Callable
from typing import Any, NoReturn

from . import _later, _unfinished
from ._script import outwards

_OPEN_TRANSACTION = (
    "the script ends with its flow, before line {} of {}, while a database's transaction is open. "
    "Commit that right after the flow's block"
)
_SKIPPED_WAIT = (
    "the script ends with its flow, so it would skip line {} of {}, and cut off the thread or queue that this waits "
    "for. Wait for that right after the flow's block"
)


class _Return(SystemExit):
    """Stands for a `return` in each frame that it passes."""


class Frames:
    """Traces the frames round an ended flow. Unless they are to `stop`, the script goes on as plain Python."""

    def __init__(self, frames: list[types.FrameType], stop: bool, refuse: Callable[[str], NoReturn]) -> None:
        self.exit_code: object = None
        """Python tells that to no exit handler."""
        self._stops, self._refuse = stop, refuse
        self._later = {frame: _later.lines(frame) if stop else {} for frame in frames}
        self._running: ast.AST | None = None
        self._return: _Return | None = None
        for frame in frames:
            self._trace(frame)

    @property
    def has_stopped(self) -> bool:
        """Whether a statement was skipped."""
        return self._return is not None

    def _trace(self, frame: types.FrameType) -> None:
        frame.f_trace, frame.f_trace_lines = functools.partial(self._step), self._stops
        # Python ends all tracing when a trace function raises, and then drops that function.
        weakref.finalize(frame.f_trace, self._trace_again, frame).atexit = False
        sys.settrace(self._call)

    def _trace_again(self, frame: types.FrameType) -> None:
        if self.has_stopped and frame in self._later:
            self._trace(frame)

    def release(self) -> list[types.FrameType]:
        """Ends the tracing, and gives the frames."""
        sys.settrace(None)
        frames, self._later = list(self._later), {}
        return frames

    def _step(self, frame: types.FrameType, event: str, argument: Any) -> None:
        if frame not in self._later:
            return
        # The blocks round a `NOP` may not cover it.
        if event == "line" and self._stops and _instruction(frame) != "NOP":
            self._before(self._later[frame].get(frame.f_lineno), frame)
        elif event == "return" and _instruction(frame).startswith("RETURN"):
            self.exit_code = None
            if self._stops and _later.result_goes_to_a_call(frame):
                self._stop(frame)
        elif event == "exception" and isinstance(argument[1], SystemExit):
            self.exit_code = argument[1].code

    def _before(self, later: ast.AST | None, frame: types.FrameType) -> None:
        """The frame is about to run a line of a `later` statement or clause, or else of its clean-up."""
        is_returning = isinstance(sys.exception(), _Return)
        if later is None:
            if is_returning:
                ctypes.pythonapi.PyErr_SetHandledException(None)
        elif isinstance(later, ast.ExceptHandler) and not is_returning:
            # What comes of a real failure is for the script to say.
            self._stops = False
        elif self.has_stopped or not (later is self._running or self._is_to_run(later, frame)):
            self._stop(frame)
        else:
            self._running = later

    def _is_to_run(self, statement: ast.AST, frame: types.FrameType) -> bool:
        """Clean-up and threads may depend on it, as on `ok = True` or `stop.set()`."""
        is_pending = any(map(self._blocks, outwards(frame))) or bool(_unfinished.threads())
        return is_pending and _later.is_harmless(statement, frame)

    def _stop(self, frame: types.FrameType) -> NoReturn:
        # Compiled code would see the exception, and roll back.
        if any(_unfinished.has_transaction(block, it) for it in outwards(frame) for block in self._blocks(it)):
            self._refuse(_OPEN_TRANSACTION.format(frame.f_lineno, frame.f_code.co_filename))
        for it in outwards(frame) if not self.has_stopped else ():
            skipped = {part for line, part in self._later.get(it, {}).items() if line >= it.f_lineno}
            for part in (
                part for part in skipped if isinstance(part, ast.stmt) and _unfinished.is_waited_for(part, it)
            ):
                self._refuse(_SKIPPED_WAIT.format(part.lineno, it.f_code.co_filename))
        self._return, self.exit_code = _Return(), None
        raise self._return

    def _blocks(self, frame: types.FrameType) -> list[ast.stmt]:
        """The blocks round the flow whose clean-up is yet to come."""
        return [block for block in _later.blocks(frame) if block.lineno not in self._later.get(frame, {})]

    def _call(self, frame: types.FrameType, *_: object) -> None:
        """Gives an `__exit__` three `None`s in place of a `_Return`."""
        if not self._return or frame.f_back not in self._later:
            return
        parts = _Return, self._return, self._return.__traceback__

        def hidden(value: object) -> object:
            return None if any(value is part for part in parts) else value

        variables = frame.f_locals
        for name in {*variables} & {*frame.f_code.co_varnames}:
            value = variables[name]
            variables[name] = tuple(map(hidden, value)) if type(value) is tuple else hidden(value)


def _instruction(frame: types.FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]
