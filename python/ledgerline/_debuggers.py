"""Has a debugger that stopped in a kernel let go of that kernel's tiles."""

import contextlib
import gc
import inspect
import sys
import types

from ._script import outwards

_CAN_GO_ON = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


def release() -> None:
    """pdb, and the debuggers built on it, keep the variables of the last frames that they showed."""
    bdb = sys.modules.get("bdb")
    for debugger in [it for it in gc.get_objects() if issubclass(type(it), bdb.Bdb)] if bdb else []:
        # It fills this again when it next stops.
        if "curframe_locals" in vars(debugger):
            debugger.curframe_locals = {}
        kept = [value for value in vars(debugger).values() if isinstance(value, types.FrameType)]
        for frame in (frame for innermost in kept for frame in outwards(innermost)):
            # A frame that is still running refuses.
            with contextlib.suppress(RuntimeError):
                if not frame.f_code.co_flags & _CAN_GO_ON:
                    frame.clear()
                    # Before Python 3.13 a frame has a copy of its variables, which this brings up to date.
                    _ = frame.f_locals
