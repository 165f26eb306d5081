"""Numba freezes a function's outer variables when it compiles it, which each node does at its own first use."""

from typing import Any

import numpy as np

from ._native import Session, Slot, Trail, Watch
from ._source import variables_of
from ._trials import may_be_address
from ._variables import END


class Frozen:
    """Has the nodes, and the run's later starts, compare what their tasks have frozen into one function."""

    def __init__(self, dispatcher: Any, session: Session) -> None:
        self._dispatcher, self._session = dispatcher, session
        # The script may make the function anew for each value.
        self._name = f"`{dispatcher.__name__}` (met at call {Watch.now()})"

    def versions(self) -> int:
        """For how many lists of types it has been compiled."""
        return len(self._dispatcher.overloads)

    def note_since(self, versions: int) -> None:
        """A task has run since it had that many."""
        for types in list(self._dispatcher.overloads)[versions:] if self.versions() > versions else ():
            for name, value in variables_of(self._dispatcher.py_func).items():
                if isinstance(value, int | float | complex | tuple | np.generic | np.ndarray) and not may_be_address(
                    value
                ):
                    what = f"the variable `{name}`, as Numba has compiled it into {self._name} for {types}"
                    digest = Slot(value, [], Trail()).digest()
                    self._session.note_variable(what, digests={0: digest}, readers={"a task": END})
