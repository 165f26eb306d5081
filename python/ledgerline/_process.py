"""Settings of the whole process that a flow needs."""

import contextlib
import io
import os
import sys
import traceback
from collections.abc import Iterator
from typing import Any

import threadpoolctl

from ._native import fail_compiled_kernel, take_printed

# The `ledgerline` command sets this, along with the hash seed and the numbers of threads.
LAUNCHED = "LEDGERLINE_LAUNCHED" in os.environ
ON_NODE = "LEDGERLINE_NODE" in os.environ

# By its variable, what `threadpoolctl` calls each.
_LIBRARIES = {
    "OMP_NUM_THREADS": "openmp",
    "OPENBLAS_NUM_THREADS": "openblas",
    "MKL_NUM_THREADS": "mkl",
    "BLIS_NUM_THREADS": "blis",
}
_NUMEXPR, _NUMBA = "NUMEXPR_NUM_THREADS", "NUMBA_NUM_THREADS"


def settle_threads() -> None:
    """Does for plain Python what the command does: a library has one thread, unless its variable gives a number."""
    unset = [name for name in [*_LIBRARIES, _NUMEXPR, _NUMBA] if not os.environ.get(name, "").isdecimal()]
    if _NUMBA in unset and "numba" in sys.modules:
        unset.remove(_NUMBA)
        _set_numba_threads(1)
    if _NUMEXPR in unset and "numexpr" in sys.modules:
        sys.modules["numexpr"].set_num_threads(1)
    os.environ.update(dict.fromkeys(unset, "1"))
    if loaded := [_LIBRARIES[name] for name in unset if name in _LIBRARIES]:
        threadpoolctl.ThreadpoolController().select(internal_api=loaded).limit(limits=1)


@contextlib.contextmanager
def one_thread_each() -> Iterator[None]:
    """Holds BLAS, OpenMP and Numba to one thread, since the number of threads changes how their sums round."""
    # The variables reach the libraries that are loaded later. Numba refuses any change to its own once it is loaded.
    before = {name: os.environ.get(name) for name in [*_LIBRARIES, *[_NUMBA] * ("numba" not in sys.modules)]}
    os.environ.update(dict.fromkeys(before, "1"))
    try:
        with threadpoolctl.threadpool_limits(1):
            numba_threads = _set_numba_threads(1)
            try:
                yield
            finally:
                _set_numba_threads(numba_threads)
    finally:
        if "numba" in sys.modules:
            before.pop(_NUMBA, None)
        for name, value in before.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value


def limit_this_thread() -> None:
    """For a worker, before its first kernel. OpenMP's and Numba's limits hold only on the thread that sets them."""
    threadpoolctl.threadpool_limits(1, "openmp")
    _set_numba_threads(1)


def _set_numba_threads(count: int) -> int:
    """Returns how many this thread had."""
    numba = sys.modules.get("numba")
    if not numba or numba.config.NUMBA_NUM_THREADS == 1:
        return 1
    before: int = numba.get_num_threads()
    numba.set_num_threads(count)
    return before


@contextlib.contextmanager
def catching_compiled_errors() -> Iterator[None]:
    """Fails a compiled kernel whose exception Numba or ctypes would only print."""
    before = sys.unraisablehook

    def hook(event: Any) -> None:
        if not fail_compiled_kernel(describe(event.exc_value)):
            before(event)

    sys.unraisablehook = hook
    try:
        yield
    finally:
        sys.unraisablehook = before


@contextlib.contextmanager
def telling_tasks_lines_apart() -> Iterator[None]:
    """Passes what tasks print to the runtime. The stream stays the same object, since loggers may hold it."""
    stream = sys.__stdout__
    file: Any = stream.buffer if isinstance(stream, io.TextIOWrapper) else None
    if not stream or not file or file.closed or "write" in vars(file):
        yield
        return
    write, was_through = file.write, stream.write_through
    stream.reconfigure(write_through=True, line_buffering=stream.line_buffering or ON_NODE)
    file.write = lambda data: len(text) if take_printed(text := bytes(memoryview(data))) else write(data)
    try:
        yield
    finally:
        del file.write
        with contextlib.suppress(ValueError):
            stream.reconfigure(write_through=was_through)


def describe(error: BaseException) -> str:
    """An exception with its traceback."""
    return "".join(traceback.format_exception(error)).rstrip()
