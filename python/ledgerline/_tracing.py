"""Sees which of the script's functions a task calls, and what they return before the task can change it."""

import contextlib
import sys
import types
from collections.abc import Callable, Container, Iterator
from typing import Any


@contextlib.contextmanager
def returns_of(codes: Container[types.CodeType], note: Callable[[types.CodeType, object], None]) -> Iterator[None]:
    """Notes each that this thread calls meanwhile. It sees none under a debugger, which it must not displace."""

    def trace(frame: types.FrameType, event: str, value: object) -> Any:
        if frame.f_code not in codes:
            return None
        frame.f_trace_lines = False
        if event == "return":
            note(frame.f_code, value)
        return trace

    before = sys.gettrace()
    sys.settrace(before or trace)
    try:
        yield
    finally:
        sys.settrace(before)
