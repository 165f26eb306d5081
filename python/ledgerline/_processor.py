"""Samples of the library functions whose last bits depend on the processor or on the library's release."""

import math
import sys
import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

_ELEMENTARY = ["exp", "exp2", "expm1", "log", "log2", "log10", "log1p", "logaddexp", "power", "cbrt", "hypot"]
_ELEMENTARY += ["sin", "cos", "tan", "sinh", "cosh", "tanh", "arcsin", "arccos", "arctan", "arctan2", "arcsinh"]
_BLAS = ["@", "dot", "vdot", "inner", "matmul", "tensordot", "einsum", "linalg", "convolve", "correlate", "cov"]
_BLAS += ["corrcoef", "polyfit", "vecdot", "matvec", "vecmat"]
_OTHER_NAMES = {"**": "power", "pow": "power", "float_power": "power"} | dict.fromkeys(_BLAS, "matmul")


def functions_used(attributes: set[str], libraries: set[str]) -> list[str]:
    """Those that code with these names may use. A library other than NumPy and Python's own may use any."""
    packages = {library.partition(".")[0] for library in libraries} - sys.stdlib_module_names
    names = attributes | {library.rpartition(".")[2] for library in libraries}
    names |= {f"arc{name[1:]}" for name in names if name.startswith("a")} | {_OTHER_NAMES.get(it, it) for it in names}
    uses_any = packages - {"", "None", "numpy", "ledgerline"} or "random" in names
    return [name for name in [*_ELEMENTARY, "matmul"] if uses_any or name in names]


def sample(name: str) -> int:
    """A checksum of the function's results here."""
    with np.errstate(all="ignore"):
        return zlib.crc32(b"".join(result.tobytes() for result in _results(name)))


def _results(name: str) -> Iterator[NDArray[Any]]:
    function = getattr(np, name)
    for dtype in (np.float32, np.float64):
        x: NDArray[Any] = (np.arange(1, 9217) * 4099 % 9219 / 9219).astype(dtype)
        if name == "matmul":
            square = x.reshape(96, 96)
            yield from (square @ square.T.copy(), square @ x[:96], x @ x)
        else:
            yield function(*[x, 7 * x[::-1]][: function.nin])
    if scalar := getattr(math, name.replace("arc", "a").replace("power", "pow"), None):
        yield np.array([scalar(*[item, 1.37][: function.nin]) for item in x[:2048].tolist()])
