"""An argument's methods that a kernel seldom means: its text forms, and those that a tile has too.

No name shows whether they run. So all nodes watch their variables, and those count once a task is seen to call one.
"""

import contextlib
import sys
import types
from collections.abc import Container, Iterator, Mapping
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


@contextlib.contextmanager
def calls_of(codes: Container[types.CodeType]) -> Iterator[set[types.CodeType]]:
    """Those that this thread calls meanwhile. It sees none under a debugger, which it must not displace."""
    called: set[types.CodeType] = set()

    def note(frame: types.FrameType, *_: object) -> None:
        if frame.f_code in codes:
            called.add(frame.f_code)

    before = sys.gettrace()
    sys.settrace(before or note)
    try:
        yield called
    finally:
        sys.settrace(before)
