"""Finishes a script's files, as the end of the interpreter would."""

import atexit
import contextlib
import ctypes
import functools
import gc
import io
import os
import stat
import sys
import types
from collections.abc import Iterable

from ._contents import SCALARS, is_own


@functools.cache
def drop_variables_at_exit() -> None:
    """A kernel keeps the script's variables from the collector, and so its files open.

    At its very end, Python empties the modules that are still alive. So this keeps the script's own alive.
    """

    @atexit.register
    def keep() -> None:
        for name, module in list(sys.modules.items()):
            if type(module) is types.ModuleType and is_own(name):
                ctypes.pythonapi.Py_IncRef(ctypes.py_object(module))


def finish_files(frames: Iterable[types.FrameType]) -> str | None:
    """Closes the files that the script left open, or says why it can't. `frames` are its own, which have ended."""
    # These are held, since one that closes as it is dropped hides its error.
    files = [it for it in gc.get_objects() if issubclass(type(it), io.IOBase) and _is_written(it)]
    _drop_variables(frames)
    with contextlib.suppress(OSError):
        ctypes.CDLL("libgfortran.so.5", os.RTLD_NOLOAD)._gfortran_flush_i4(None)
    # A wrapper goes before the file that it writes to.
    inner = io.FileIO, io.BufferedWriter | io.BufferedRandom, io.BufferedIOBase
    try:
        for file in sorted(files, key=lambda file: [isinstance(file, kind) for kind in inner]):
            if _is_written(file):
                file.close() if file.fileno() > 2 else file.flush()
    except Exception as error:
        return f"can't write the end of a file that the script has left open: {error}"
    finally:
        _drop_closed_streams()
    return None


def _drop_closed_streams() -> None:
    """Python flushes these last, and fails if they copy to a file that is closed."""
    for name in "stdout", "stderr":
        try:
            getattr(sys, name).flush()
        except Exception:
            setattr(sys, name, getattr(sys, f"__{name}__"))


def _drop_variables(frames: Iterable[types.FrameType]) -> None:
    """An archive or a library's dataset finishes its file when it is dropped."""
    for frame in frames:
        with contextlib.suppress(RuntimeError):
            frame.clear()
            # A frame keeps a copy of its variables, until it is asked for them again.
            _ = frame.f_locals
    for name, module in list(sys.modules.items()):
        variables = vars(module) if type(module) is types.ModuleType and is_own(name) else {}
        for key in reversed(list(variables)):
            if not (
                key.startswith("__")
                or isinstance(variables.get(key), (types.ModuleType, types.FunctionType, type, os.PathLike, *SCALARS))
            ):
                variables.pop(key, None)
    gc.collect()


def _is_written(file: io.IOBase) -> bool:
    # A library's file may raise anything, once it is closed or if it has no descriptor.
    with contextlib.suppress(Exception):
        return file.writable() and (file.fileno() in (1, 2) or stat.S_ISREG(os.fstat(file.fileno()).st_mode))
    return False
