"""Has a pure task, which runs later and on another thread, see what it would have seen at its call."""

import contextvars
import ctypes
import sys
from collections.abc import Callable, Container, Iterable
from typing import Any, NamedTuple

import numpy as np

from ._contents import is_fixed
from ._local import Local
from ._names import assigned_in
from ._native import Slot
from ._reads import Reads
from ._script import ANY_NAME, WORKING_FOLDER, assigned_by_functions
from ._trials import Finding
from ._variables import Outer, Variable


def in_this_context(function: Callable[..., Any]) -> Callable[..., Any]:
    """The function, under this thread's present context variables and NumPy error state, on any thread."""
    context = contextvars.copy_context()
    # A script sets the precision in place, in an object that both contexts would share.
    if decimal := sys.modules.get("decimal"):
        context.run(decimal.setcontext, decimal.getcontext().copy())
    errors: dict[str, Any] = {**np.geterr(), "call": np.geterrcall()}

    def with_errors(*args: Any) -> Any:
        # NumPy 1 keeps its error state outside the context.
        with np.errstate(**errors):
            return function(*args)

    return lambda *args: context.copy().run(with_errors, *args)


class Seen(NamedTuple):
    """A variable as it was at a call."""

    outer: Outer
    value: object
    digest: int


class AsCalled:
    """Sees to it that a task of the pure kernel `name` finds its variables as they were at its call.

    Tasks may overlap with the script only if all their variables are constants. Otherwise the call waits for them.
    A constant that changes all the same, by a way that no source shows, fails the run.
    """

    def __init__(self, name: str, reads: Reads) -> None:
        self._name, self._reads = name, reads
        self.may_wait = True
        # A large read-only value is digested at its first call and at the flow's end.
        self._large: dict[Variable, Seen] = {}
        self._fixed: dict[Variable, object] = {}

    def allows_waiting(self, outers: list[Outer], given: Iterable[object]) -> bool:
        """Looks again at what is assigned, when more of the script's code or the kernel's may have come into view.

        `given` is the script's code in the calls' arguments.
        """
        # No task has its own copy of these.
        self.may_wait &= (
            not any(isinstance(it, Local) for it in given) and WORKING_FOLDER not in assigned_by_functions()
        )
        if self.may_wait and outers:
            self.note(outers)
            assigned = {name for code in list(self._reads.task_code) for name in assigned_in(code)}
            assigned |= self._reads.may_assign() if self.may_wait else set()
            self.may_wait &= not any(_may_be_assigned(it, assigned) for it in outers)
        return self.may_wait

    def note(self, outers: Iterable[Outer]) -> list[Seen]:
        """At a call."""
        return [self._see(outer) for outer in outers]

    def _see(self, outer: Outer) -> Seen:
        value = outer.slot.value()
        if (seen := self._large.get(outer.variable)) and seen.value is value:
            return seen._replace(outer=outer)
        digest, is_large = outer.slot.survey()
        seen = Seen(outer, value, digest)
        # A digest doesn't cover a cache's results or what a pointer leads to, and a view may write a read-only array.
        is_hidden = hasattr(type(value), "cache_clear") or isinstance(value, ctypes._Pointer)
        if is_hidden or (is_large and self._reads.may_fill(outer)):
            self.may_wait = False
        elif self._fixed.get(outer.variable) is value or is_fixed(value):
            self._fixed[outer.variable] = value
            if is_large:
                self._large[outer.variable] = seen
        else:
            self.may_wait = False
        return seen

    def check(self, at_call: Iterable[Seen], just_looked_at: Container[Slot]) -> None:
        """Before and after a task of that call."""
        for seen in at_call:
            slot = seen.outer.slot
            if slot in just_looked_at:
                self._compare(seen, slot.at_last_look())
            elif slot.value() is not seen.value or seen.outer.variable not in self._large:
                self._compare(seen, slot.survey()[0])

    def finish(self) -> None:
        """At the end of the flow."""
        for seen in self._large.values():
            if seen.outer.slot.value() is seen.value:
                self._compare(seen, seen.outer.slot.survey()[0])

    def _compare(self, seen: Seen, digest: int) -> None:
        if digest != seen.digest:
            raise Finding(
                f"{seen.outer.variable.shown} changed after a call of {self._name}, which reads it. That kernel is "
                "pure, so its tasks run later and would see the new value. Pass the value as an argument, or leave "
                "out `pure=True`"
            )


def _may_be_assigned(outer: Outer, assigned: set[str]) -> bool:
    """It, or any of the objects that lead to it."""
    place = outer.place
    names = {place.name, *outer.variable.path}
    is_set_unseen = place.name.startswith("os.environ[") or place.is_cached_property()
    return is_set_unseen or bool(names & assigned) or bool(place.keys and ANY_NAME in assigned)
