"""Has debuggers and stored tracebacks let go of the tiles of a kernel that has returned."""

import contextlib
import gc
import inspect
import sys
import types

_CAN_GO_ON = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


def release() -> None:
    """Both keep the frames of calls that have ended, and pdb keeps the variables that it last showed too."""
    bdb, objects = sys.modules.get("bdb"), gc.get_objects()
    for debugger in [it for it in objects if issubclass(type(it), bdb.Bdb)] if bdb else []:
        # It fills this again when it next stops.
        if "curframe_locals" in vars(debugger):
            debugger.curframe_locals = {}
    for frame in [it for it in objects if type(it) is types.FrameType and not it.f_code.co_flags & _CAN_GO_ON]:
        # A frame that is still running refuses.
        with contextlib.suppress(RuntimeError):
            frame.clear()
            # Before Python 3.13 a frame has a copy of its variables, which this brings up to date.
            _ = frame.f_locals
