"""Has `np.empty` give the script zeros under the command, so that no array differs between nodes by chance."""

import importlib
from typing import Any

import numpy as np

from . import _process, _script
from ._native import clear_new_arrays

NUMPY = importlib.import_module(f"numpy.{'core' if np.__version__ < '2' else '_core'}._multiarray_umath")
_ALLOCATOR = clear_new_arrays(NUMPY) if _process.LAUNCHED or _process.ON_NODE else ""


def may_be_unset(array: Any) -> bool:
    """Another thread, Numba or an earlier import may have made it. Then only the script's source can tell."""
    while isinstance(getattr(array, "base", None), np.ndarray):
        array = array.base
    return NUMPY.get_handler_name(array) != _ALLOCATOR and _script.makes_unset_arrays()
