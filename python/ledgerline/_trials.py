"""Runs a task again to see what it depends on, without disturbing the script or another task.

A task is run only with the variables of its own call, while no pure task runs, and its changes are undone.
"""

import contextlib
import threading
import types
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from . import _rewritten, _tasks
from ._native import Error
from ._variables import Outer, Variable

OWN_SHARE = "Each node would see only its own tasks' changes"
_PLAIN = (int, float, complex, str, np.number, np.bool_)
_LEAST_ADDRESS = 1 << 22


class Finding(Error):
    """Tasks have broken a rule, so the work that is saved may be wrong."""


class Subject(NamedTuple):
    """A function's code and what it can reach."""

    name: str
    body: Callable[..., Any]
    outers: list[Outer]
    # The places whose values it may use, and its functions that remember their results.
    read: list[Outer]
    caches: list[Any]
    identities: list[tuple[types.ModuleType, str]]

    def changed(self) -> list[Outer]:
        """The places that it reads and that tasks have changed."""
        return [outer for outer in self.read if outer.variable.changer and outer.scripts]


class Gate:
    """Keeps pure tasks, which run on other threads, from seeing a trial's variables."""

    def __init__(self) -> None:
        self._door = threading.RLock()
        self._seats: dict[int, threading.Lock] = {}

    @contextlib.contextmanager
    def enter(self) -> Iterator[None]:
        """For a pure task."""
        with self._door:
            seat = self._seats.setdefault(threading.get_ident(), threading.Lock())
            seat.acquire()
        try:
            yield
        finally:
            seat.release()

    @contextlib.contextmanager
    def closed(self) -> Iterator[None]:
        """For a trial. It waits for the pure tasks that are running."""
        with self._door:
            for seat in self._seats.values():
                with seat:
                    pass
            yield


class Witness:
    """A copy of one task, with what it takes to tell whether its variables are still those of its call."""

    def __init__(self, subject: Subject, args: tuple[Any, ...]) -> None:
        self._subject, self._args = subject, _tasks.copied(args)
        self._then = [(outer, outer.edits, outer.owner(), _if_plain(outer)) for outer in subject.outers]

    def is_outdated(self, subject: Subject) -> bool:
        """Whether the script has since defined the function anew, or been seen to change one of its variables."""
        return subject.body is not self._subject.body or any(outer.edits != edits for outer, edits, _, _ in self._then)

    def try_again(self, gate: Gate, trial: Callable[[Subject, tuple[Any, ...], Gate], None]) -> bool:
        """Makes the trial, and says so, unless the script has since changed more than plain numbers and text.

        Those are put back for the while. Anything else may have been freed or closed, or be in the script's use.
        """
        subject, earlier = self._subject, []
        if not (subject.changed() or subject.caches or subject.identities):
            return False
        with gate.closed():
            for outer, edits, owner, plain in self._then:
                is_as_seen = outer.slot.value() is outer.held if outer.variable.changer else not outer.slot.peek()
                if outer.owner() is not owner:
                    return False
                if outer.edits != edits or not is_as_seen:
                    if plain is None or _if_plain(outer) is None:
                        return False
                    earlier.append((outer, plain, outer.slot.value()))
            try:
                for outer, then, _ in earlier:
                    outer.assign(then)
                with _rewritten.put_back():
                    trial(subject, self._args, gate)
            finally:
                for outer, _, now in earlier:
                    outer.assign(now)
        return True


def _if_plain(outer: Outer) -> object:
    """The value, if it is a number that is no address, or text."""
    value = outer.slot.value()
    return value if isinstance(value, _PLAIN) and not may_be_address(value) else None


def may_be_address(value: object) -> bool:
    """Whether it is a large whole number, and aligned."""
    return isinstance(value, int) and value >= _LEAST_ADDRESS and not value % 8


def try_changes(subject: Subject, args: tuple[Any, ...], gate: Gate, is_kept: bool) -> None:
    """Runs a task on copies, with what tasks have left in its variables and without."""
    changed = subject.changed()
    if not changed:
        return
    with gate.closed():
        with _undone(subject):
            with_changes = _tasks.outcome(subject.body, args)
            once = [(outer, outer.slot.value(), outer.slot.digest()) for outer in changed]
            _tasks.outcome(subject.body, args)
            for outer, value, digest in once:
                # Work space and a cache are as they were after a task is repeated. A count is not.
                if outer.slot.value() is value and outer.slot.digest() != digest:
                    outer.variable.overwriter = subject.name
                    refuse_overwritten(outer.variable)
        with _undone(subject):
            if stuck := [outer for outer in changed if not outer.undo_changes()]:
                raise Finding(
                    f"{subject.name} reads {_listed(stuck)} in a way that can't be undone, so it may depend on that. "
                    f"{OWN_SHARE}. Pass the value in a tile, or keep work space in an array"
                )
            without = _tasks.outcome(subject.body, args)
    if is_kept and _may_miss_a_file(without):
        return
    if with_changes != without:
        raise Finding(f"{subject.name} depends on {_listed(changed)}. {OWN_SHARE}. Pass the value in a tile")
    for outer in changed:
        outer.variable.note_cleared(subject.name)


def _may_miss_a_file(outcome: object) -> bool:
    """A kept task can't fill its cache again from what the script has closed since. A missing item is not that."""
    return isinstance(outcome, type) and not issubclass(outcome, LookupError)


def try_identities(subject: Subject, args: tuple[Any, ...], gate: Gate) -> None:
    """Runs a task as if in another process."""
    with gate.closed():
        for module, name in subject.identities:
            here = outcome_of(subject, args)
            with _tasks.as_if_elsewhere(module, name):
                if outcome_of(subject, args) != here:
                    raise Finding(f"{subject.name} depends on `{module.__name__}.{name}`, which differs between nodes")


def try_hidden_state(subject: Subject, args: tuple[Any, ...], gate: Gate) -> None:
    """Runs a task as if in another process, and with empty caches. They stay empty, so it is for the list's end."""
    with gate.closed():
        try_identities(subject, args, gate)
        for cache in (cache for cache in subject.caches if cache.cache_info().currsize):
            remembered = outcome_of(subject, args)
            cache.cache_clear()
            if (fresh := outcome_of(subject, args)) != remembered and not _may_miss_a_file(fresh):
                raise for_a_cache(subject, cache)


def outcome_of(subject: Subject, args: tuple[Any, ...], values: Mapping[Outer, object] = {}) -> object:
    """What a task would leave in its tiles, if some of its variables had these values."""
    with _undone(subject):
        for outer, value in values.items():
            outer.assign(value)
        return _tasks.outcome(subject.body, args)


def for_a_cache(subject: Subject, cache: Any) -> Finding:
    """For a task that gives other bytes with an empty cache."""
    return Finding(
        f"{subject.name} depends on what `{cache.__name__}` has remembered, which is not what it gives "
        "when it is called again. Each node has a cache of its own"
    )


def refuse_overwritten(variable: Variable) -> None:
    """Fails the run if tasks both overwrite and read the variable."""
    if variable.overwriter and variable.readers:
        raise Finding(
            f"{variable.readers[0]} reads {variable.shown}, which {variable.overwriter} assigns or advances. "
            f"{OWN_SHARE}, and a run that depends on them is not deterministic. Pass a value in a tile, and make a "
            "random generator in the kernel, from a seed that it is given"
        )


@contextlib.contextmanager
def _undone(subject: Subject) -> Iterator[None]:
    """Puts back what a task changes in its variables."""
    before = [(outer, outer.snapshot(with_large=bool(outer.variable.changer))) for outer in subject.outers]
    try:
        yield
    finally:
        for outer, snapshot in before:
            outer.put_back(snapshot)
            # What can't be put back in a library's object must not pass for a change of the script's.
            if snapshot.has_library_objects and outer.variable.changer and snapshot.value is outer.held:
                outer.slot.look()


def _listed(outers: list[Outer]) -> str:
    return ", ".join(f"{outer.variable.shown}, which {outer.variable.changer} changes" for outer in outers)
