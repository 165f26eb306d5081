"""What NumPy keeps for a whole process, and one task could so leave for the next."""

import ctypes
import sys
from collections.abc import Callable

import numpy as np

from ._unset import NUMPY

error_handling: Callable[[], object]
set_error_handling: Callable[[object], object]
if np.__version__ < "2":
    error_handling, set_error_handling = lambda: NUMPY.geterrobj().copy(), NUMPY.seterrobj
else:
    error_handling, set_error_handling = NUMPY._extobj_contextvar.get, NUMPY._extobj_contextvar.set


def generators_position() -> ctypes.c_uint64:
    """Its value changes with each draw from the global generator, if that exists yet.

    A Mersenne Twister has 624 words, and then the place of the next. To ask for its state would copy them all.
    """
    bits = getattr(sys.modules.get("numpy.random"), "get_bit_generator", lambda: None)()
    if bits is None or not isinstance(bits, np.random.MT19937):
        return ctypes.c_uint64()
    words = ctypes.c_uint64.from_address(bits.ctypes.state_address + 623 * 4)
    vars(words)["owner"] = bits
    return words
