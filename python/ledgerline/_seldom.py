"""An argument's methods that a kernel seldom means: its text forms, and those that a tile has too.

No name shows whether they run. So all nodes watch their variables, and those count once a task is seen to call one.
"""

import types
from collections.abc import Mapping
from typing import Any

import numpy as np

_TEXT_FORMS = {"__str__", "__repr__", "__format__"}
SELDOM_MEANT = {*_TEXT_FORMS, "__del__", *(name for name in dir(np.ndarray) if name[0] != "_")}


def methods(given: Mapping[Any, bool], attributes: set[str]) -> list[types.FunctionType]:
    """Of the classes whose objects are arguments, for code that names these attributes."""
    names = _TEXT_FORMS | SELDOM_MEANT & attributes
    bases = (base for kind, is_itself in given.items() if not is_itself for base in kind.__mro__)
    members = (member for base in bases for name, member in vars(base).items() if name in names)
    found = (it.fget if isinstance(it, property) else getattr(it, "__func__", it) for it in members)
    return list(dict.fromkeys(it for it in found if isinstance(it, types.FunctionType)))
