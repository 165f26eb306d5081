"""Ends a script as if each function round its flow returned there.

So `with` blocks end well, `finally` runs, and no `except` or later statement does. Python can't make a frame return,
so the frames are traced. Their clean-up runs by itself, a later statement raises `_Return`, and nothing sees that.
"""

import ast
import dis
import errno
import functools
import sys
import types
import weakref
from typing import Any

from . import _unfinished
from ._native import Error
from ._script import outwards
from ._source import first_line, names_in, nodes_around


class _Return(SystemExit):
    """Stands for a `return` in each frame that it passes."""


class Frames:
    """Traces the frames round an ended flow. Unless they are to `stop`, the script goes on as plain Python."""

    def __init__(self, frames: list[types.FrameType], stop: bool) -> None:
        self.exit_code: object = None
        """Python tells that to no exit handler."""
        self.has_left_work = False
        """Whether it was stopped while a thread or a process was still at work."""
        self._later = {frame: _later_lines(frame) if stop else {} for frame in frames}
        self._are_used = {frame for frame in frames if stop and _result_goes_to_a_call(frame)}
        self._flags = _flags(frames) if stop else {}
        self._running: dict[types.FrameType, ast.AST] = {}
        self._has_stopped = self._was_signalled = False
        for frame in frames:
            self._trace(frame)

    def _trace(self, frame: types.FrameType) -> None:
        frame.f_trace, frame.f_trace_lines = functools.partial(self._step), bool(self._later[frame])
        # Python ends all tracing when a trace function raises, and then drops that function.
        weakref.finalize(frame.f_trace, self._trace_again, frame).atexit = False
        sys.settrace(self._call)

    def _trace_again(self, frame: types.FrameType) -> None:
        if self._has_stopped and frame in self._later:
            self._trace(frame)

    def release(self) -> list[types.FrameType]:
        """Ends the tracing, and gives the frames."""
        sys.settrace(None)
        frames, self._later = list(self._later), {}
        return frames

    def _step(self, frame: types.FrameType, event: str, argument: Any) -> None:
        if frame not in self._later:
            return
        if event == "line" and self._stops_before_line(frame):
            self._stop(frame)
        elif event == "return" and _instruction(frame).startswith("RETURN"):
            self.exit_code = None
            if frame in self._are_used and self._may_stop(frame):
                self._stop(frame)
        elif event == "exception" and isinstance(argument[1], SystemExit):
            self.exit_code = argument[1].code
            self._set_flags(frame)
        elif event == "exception" and self._lacks_results(frame, argument[1]):
            self.has_left_work = True
            self._stop(frame)

    def _stops_before_line(self, frame: types.FrameType) -> bool:
        statement = self._later[frame].get(frame.f_lineno)
        # The blocks round a `NOP` may not cover it.
        if statement is None or _instruction(frame) == "NOP":
            return False
        if isinstance(statement, ast.ExceptHandler):
            self._has_stopped = isinstance(sys.exception(), _Return)
            if not self._has_stopped:
                # What comes of a real failure is for the script to say.
                self._later, self._are_used = {it: {} for it in self._later}, set()
            return self._has_stopped
        if self._running.get(frame) is statement:
            return self._has_stopped
        self._running[frame] = statement
        return self._may_stop(frame)

    def _may_stop(self, frame: types.FrameType) -> bool:
        """Unfinished work may need the later statements, which feed a thread, stop it, or complete a transaction."""
        if self._has_stopped:
            return True
        if _unfinished.has_transaction(self._blocks(frame)):
            return False
        if not _unfinished.workers():
            return True
        rest = {part for it in outwards(frame) for at, part in self._later.get(it, {}).items() if at >= it.f_lineno}
        if any(isinstance(part, ast.stmt) and _unfinished.may_signal(part) for part in rest):
            self._was_signalled = True
            return False
        self.has_left_work = self._was_signalled or bool(self._blocks(frame))
        return self.has_left_work

    def _blocks(self, innermost: types.FrameType) -> list[ast.AST]:
        """The blocks round the flow whose clean-up is yet to come."""
        blocks = []
        for frame in outwards(innermost):
            later = self._later.get(frame, {})
            for node in nodes_around(frame.f_code, frame.f_lineno):
                if (isinstance(node, ast.With) or getattr(node, "finalbody", None)) and first_line(node) not in later:
                    blocks.append(node)
        return blocks

    def _lacks_results(self, frame: types.FrameType, error: BaseException) -> bool:
        """Whether a statement that ran only for the sake of a thread or a process has looked for the run's results."""
        later = self._later[frame]
        own = (node for node in nodes_around(frame.f_code, frame.f_lineno) if first_line(node) in later)
        is_later = isinstance(later.get(frame.f_lineno), ast.stmt) and not any(map(_catches, own))
        is_missing = isinstance(error, Error) or (isinstance(error, OSError) and error.errno in (None, errno.ENOENT))
        return is_later and is_missing and not _unfinished.has_transaction(self._blocks(frame))

    def _stop(self, frame: types.FrameType) -> None:
        self._has_stopped, self.exit_code = True, None
        self._set_flags(frame)
        raise _Return

    def _set_flags(self, frame: types.FrameType) -> None:
        if self._has_stopped:
            frame.f_locals.update(self._flags.pop(frame, {}))

    def _call(self, frame: types.FrameType, *_: object) -> None:
        """Gives an `__exit__` three `None`s in place of a `_Return`."""
        kind, error, traceback = sys.exc_info()
        if kind is not _Return or frame.f_back not in self._later:
            return

        def hidden(value: object) -> object:
            return None if value is kind or value is error or value is traceback else value

        variables = frame.f_locals
        for name in {*variables} & {*frame.f_code.co_varnames}:
            value = variables[name]
            variables[name] = tuple(map(hidden, value)) if type(value) is tuple else hidden(value)


def _later_lines(frame: types.FrameType) -> dict[int, ast.AST]:
    """The lines that a `return` here would skip, each with its outermost statement or `except` clause."""
    line, later = frame.f_lineno, dict[int, ast.AST]()
    for node in nodes_around(frame.f_code, line):
        if isinstance(node, ast.FunctionDef):
            later.clear()
        is_ending = isinstance(node, ast.With) and line < node.body[0].lineno
        for part in () if is_ending else ast.iter_child_nodes(node):
            if isinstance(part, ast.stmt | ast.ExceptHandler) and part not in getattr(node, "finalbody", ()):
                lines = range(first_line(part), (part.end_lineno or 0) + 1)
                later.update(dict.fromkeys(lines if lines.start > line else (), part))
    return later


def _catches(node: ast.AST) -> bool:
    if isinstance(node, ast.With):
        return any("suppress" in dict(names_in(item)) for item in node.items)
    return isinstance(node, ast.Try) and bool(node.handlers)


def _flags(frames: list[types.FrameType]) -> dict[types.FrameType, dict[str, object]]:
    """What later statements such as `ok = True` would tell a `finally`. After skipped work, they would be untrue."""
    flags: dict[types.FrameType, dict[str, object]] = {}
    for frame in frames:
        around = nodes_around(frame.f_code, frame.f_lineno)
        tries = (node for node in around if isinstance(node, ast.Try))
        last = max((node.finalbody[0].lineno for node in tries if node.finalbody), default=0)
        not_taken = [part for node in around if isinstance(node, ast.If) for part in node.orelse]
        for line, statement in sorted(_later_lines(frame).items()):
            match None if statement in not_taken else statement:
                case ast.Assign(targets=[ast.Name(id=name)], value=ast.Constant(value=value)):
                    flags.setdefault(frame, {}).update({name: value} if line < last else {})
                case ast.ExceptHandler() | ast.Return(value=ast.Constant() | ast.Name() | None):
                    pass
                case ast.Expr(value=ast.Call(func=ast.Name(id="print"))) if _calls_in(statement) == 1:
                    pass
                case _:
                    return flags
        if _result_goes_to_a_call(frame):
            break
    return flags


def _calls_in(statement: ast.AST) -> int:
    return sum(isinstance(node, ast.Call) for node in ast.walk(statement))


def _result_goes_to_a_call(frame: types.FrameType) -> bool:
    """As in `plot(main())`. An exit code does reach `sys.exit`."""
    caller = frame.f_back
    around = nodes_around(caller.f_code, caller.f_lineno) if caller else []
    for call in (node for node in around if isinstance(node, ast.Call)):
        names = [name for part in [call.func, *call.args, *call.keywords] for name, _ in names_in(part)]
        if frame.f_code.co_name in names[1:] and names[0] not in ("exit", "_exit", "SystemExit", "int"):
            return True
    return False


def _instruction(frame: types.FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]
