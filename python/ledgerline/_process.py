"""Settings of the whole process that a flow needs while it is open."""

import contextlib
import os
import sys
import traceback
from collections.abc import Iterator
from typing import Any

import threadpoolctl

from ._native import fail_compiled_kernel

# The `ledgerline` command sets this, along with the hash seed and the numbers of threads.
LAUNCHED = "LEDGERLINE_LAUNCHED" in os.environ
ON_NODE = "LEDGERLINE_NODE" in os.environ

_THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS")


@contextlib.contextmanager
def one_thread_each() -> Iterator[None]:
    """Holds BLAS and OpenMP to one thread, since the number of threads changes how their sums round."""
    if all(os.environ.get(name) == "1" for name in _THREAD_VARIABLES):
        yield
        return
    # The variables reach the libraries that are loaded later, and threadpoolctl those that are loaded already.
    before = {name: os.environ.get(name) for name in _THREAD_VARIABLES}
    os.environ.update(dict.fromkeys(_THREAD_VARIABLES, "1"))
    try:
        with threadpoolctl.threadpool_limits(1):
            yield
    finally:
        for name, value in before.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value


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


def describe(error: BaseException) -> str:
    """An exception with its traceback."""
    return "".join(traceback.format_exception(error)).rstrip()
