"""Runs a task again to see what it depends on. Each run has a process of its own, and the variables of its own call.

That process is confined, which may itself change a result. `_is_shown` has the rule for when a difference counts.
"""

from __future__ import annotations

import functools
import os
import sys
import types
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, TypeVar

import numpy as np

from . import _tasks
from ._apart import Forks, Run
from ._native import Error
from ._variables import Outer, Variable

OWN_SHARE = "Each node would see only its own tasks' changes"
_PLAIN = (int, float, complex, str, np.number, np.bool_)
_LEAST_ADDRESS = 1 << 22
_Answer = TypeVar("_Answer")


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
    forks: Forks
    # The kept tasks of a function, by its name.
    witnesses_of: Callable[[str], list[Witness]] = lambda _: []
    # For a kept task, the values of its call that the script has replaced since.
    earlier: Mapping[Outer, object] = {}

    def changed(self) -> list[Outer]:
        """The places that it reads and that tasks have changed."""
        return [outer for outer in self.read if outer.variable.changer and outer.scripts]

    def run(self, check: Callable[[], _Answer]) -> Run[_Answer] | None:
        """Makes a check in a process of its own."""

        def as_called() -> _Answer:
            for outer, value in self.earlier.items():
                outer.assign(value)
            return check()

        return self.forks.run(as_called)

    def ask(self, check: Callable[[], _Answer]) -> _Answer | None:
        """What such a check returns, if anything."""
        return run.answer if (run := self.run(check)) else None

    def outcome(self, args: tuple[Any, ...], prepare: Callable[[], object] = int) -> Run[_tasks.Outcome] | None:
        """What a task would leave in its tiles after `prepare`, if that can be told."""
        return self.run(lambda: (prepare(), _tasks.outcome(self.body, args))[1])


class Witness:
    """A copy of one task, with what it takes to tell whether its variables are still those of its call."""

    def __init__(self, subject: Subject, args: tuple[Any, ...]) -> None:
        self._subject, self._args = subject, _tasks.copied(args)
        self._then = [(outer, outer.edits, outer.owner(), _if_plain(outer)) for outer in subject.outers]
        self._real: _tasks.Outcome | None = None

    def note_result(self, args: tuple[Any, ...], returned: Any) -> None:
        """The real task has just run."""
        self._real = _tasks.left_in(args, returned)

    def is_outdated(self, subject: Subject) -> bool:
        """Whether the script has since defined the function anew, or been seen to change one of its variables."""
        return subject.body is not self._subject.body or any(outer.edits != edits for outer, edits, _, _ in self._then)

    def try_again(self, trial: Callable[[Subject, tuple[Any, ...]], None]) -> bool:
        """Makes the trial, and says so, unless the script has since changed more than plain numbers and text.

        The trial gets those as they were. Anything else may have been freed or closed.
        """
        subject = self._subject
        if not (subject.changed() or subject.caches or subject.identities) or not (as_called := self._as_called()):
            return False
        trial(as_called, self._args)
        return True

    def control(self, state: _Leftover) -> _Control | None:
        """Repeats the task without that state, under a trial's confinement. There is none if it can't be repeated."""
        if self._real is None or not (subject := self._as_called()):
            return None

        def repeat() -> _Control:
            for outer in subject.changed():
                outer.undo_changes()
            state.remove()
            before = state.look()
            return _Control(_tasks.outcome(subject.body, self._args) == self._real, state.look() != before)

        return subject.ask(repeat) or _Control(False, False)

    def _as_called(self) -> Subject | None:
        earlier = {}
        for outer, edits, owner, plain in self._then:
            is_as_seen = outer.slot.value() is outer.held if outer.variable.changer else not outer.slot.peek()
            if outer.owner() is not owner:
                return None
            if outer.edits != edits or not is_as_seen:
                if plain is None or _if_plain(outer) is None:
                    return None
                earlier[outer] = plain
        return self._subject._replace(earlier=earlier)


class _Leftover(NamedTuple):
    """What tasks have left for later ones."""

    # The names of the functions that have left it.
    makers: list[str]
    remove: Callable[[], object]
    look: Callable[[], object]


class _Control(NamedTuple):
    """Whether a repeated task has given the real one's bytes, and whether it has made the state anew."""

    is_faithful: bool
    has_remade: bool


def _is_shown(
    subject: Subject,
    args: tuple[Any, ...],
    state: _Leftover,
    usual: Run[_tasks.Outcome] | None,
    without: Run[_tasks.Outcome] | None,
    is_kept: bool,
) -> bool:
    """Whether two runs of a task show that it depends on the state.

    Without it a sound kernel fills its cache again, which is where it needs files, tools or a server. So the second run
    counts only if the confinement has stood in for nothing, or if a control shows that this does no harm.
    """
    if not usual or not without or _has_raised(usual) or usual.answer == without.answer:
        return False
    has_failed = _has_raised(without) or without.failures != usual.failures
    if without.is_plain and not has_failed:
        return True
    # The script may since have closed or removed what a kept task needs.
    if has_failed and is_kept:
        return False
    witnesses = (it for name in dict.fromkeys([*state.makers, subject.name]) for it in subject.witnesses_of(name))
    controls = [control for it in witnesses if (control := it.control(state))]
    if has_failed:
        return any(control.is_faithful and control.has_remade for control in controls)
    # No control can repeat what came from a clock.
    return (
        not controls
        or any(control.is_faithful for control in controls)
        or _differ(without, subject.outcome(args, state.remove))
    )


def _has_raised(run: Run[_tasks.Outcome]) -> bool:
    return isinstance(run.answer, type)


def _differ(one: Run[_tasks.Outcome] | None, other: Run[_tasks.Outcome] | None) -> bool:
    """Whether both have ended alike, and with other bytes."""
    if not one or not other or _has_raised(one) or _has_raised(other):
        return False
    return one.failures == other.failures and one.answer != other.answer


def _if_plain(outer: Outer) -> object:
    """The value, if it is a number that is no address, or text."""
    value = outer.slot.value()
    return value if isinstance(value, _PLAIN) and not may_be_address(value) else None


def may_be_address(value: object) -> bool:
    """Whether it is a large whole number, and aligned."""
    return isinstance(value, int) and value >= _LEAST_ADDRESS and not value % 8


def try_changes(subject: Subject, args: tuple[Any, ...], is_kept: bool) -> None:
    """Runs a task with what tasks have left in its variables, and without."""
    changed = subject.changed()
    if not changed:
        return

    def run_twice() -> tuple[_tasks.Outcome, list[int]]:
        outcome = _tasks.outcome(subject.body, args)
        once = [(outer.slot, outer.slot.value(), outer.slot.digest()) for outer in changed]
        _tasks.outcome(subject.body, args)
        # Work space and a cache are as they were after a task is repeated. A count is not.
        return outcome, [
            at for at, (slot, it, digest) in enumerate(once) if slot.value() is it and slot.digest() != digest
        ]

    def undo() -> list[int]:
        return [at for at, outer in enumerate(changed) if not outer.undo_changes()]

    def run_without() -> tuple[_tasks.Outcome, list[int]]:
        stuck = undo()
        return [] if stuck else _tasks.outcome(subject.body, args), stuck

    usual, counts = _split(subject.run(run_twice))
    for at in counts if usual and not _has_raised(usual) else ():
        changed[at].variable.overwriter = subject.name
        refuse_overwritten(changed[at].variable)
    without, stuck = _split(subject.run(run_without))
    if stuck:
        raise Finding(
            f"{subject.name} reads {_listed([changed[at] for at in stuck])} in a way that can't be undone, so it may "
            f"depend on that. {OWN_SHARE}. Pass the value in a tile, or keep work space in an array"
        )
    makers = [outer.variable.changer for outer in changed if outer.variable.changer]
    state = _Leftover(makers, undo, lambda: [outer.slot.digest() for outer in changed])
    if _is_shown(subject, args, state, usual, without, is_kept):
        raise Finding(f"{subject.name} depends on {_listed(changed)}. {OWN_SHARE}. Pass the value in a tile")
    for outer in changed:
        if not (usual and without) or (_has_raised(usual) and not is_kept):
            outer.variable.note_unchecked(subject.name)
        outer.variable.note_cleared(subject.name)


def _split(run: Run[tuple[_tasks.Outcome, list[int]]] | None) -> tuple[Run[_tasks.Outcome] | None, list[int]]:
    return (Run(run.answer[0], run.is_plain, run.failures), run.answer[1]) if run else (None, [])


def try_identities(subject: Subject, args: tuple[Any, ...]) -> None:
    """Runs a task as if in another process."""
    for module, name in subject.identities:
        here = getattr(module, name)()
        elsewhere = os.getpid if isinstance(here, int) else functools.partial(str, f"~{here}~")
        if _differ(subject.outcome(args), subject.outcome(args, functools.partial(setattr, module, name, elsewhere))):
            raise Finding(f"{subject.name} depends on `{module.__name__}.{name}`, which differs between nodes")


def try_cache(subject: Subject, args: tuple[Any, ...], cache: Any) -> None:
    """Runs a task with what a cache has remembered, and without."""
    state = _Leftover([], cache.cache_clear, lambda: cache.cache_info().currsize)
    if _is_shown(subject, args, state, subject.outcome(args), subject.outcome(args, state.remove), is_kept=True):
        raise Finding(
            f"{subject.name} depends on what `{cache.__name__}` has remembered, which is not what it gives "
            "when it is called again. Each node has a cache of its own"
        )


def try_hidden_state(subject: Subject, args: tuple[Any, ...]) -> None:
    """Runs a task as if in another process, and with empty caches."""
    try_identities(subject, args)
    for cache in (cache for cache in subject.caches if cache.cache_info().currsize):
        try_cache(subject, args, cache)


def try_numpys_generator(subject: Subject, args: tuple[Any, ...]) -> None:
    """Runs a task with two seeds of the generator behind `np.random.rand`, which libraries draw from too."""
    seed = sys.modules["numpy.random"].seed
    if _differ(subject.outcome(args, lambda: seed(1)), subject.outcome(args, lambda: seed(2))):
        raise Finding(
            f"{subject.name} depends on NumPy's global generator, maybe through a library. Each node has its own. "
            "Give the library a seed that the task is given, as in `random_state=member`"
        )


def refuse_overwritten(variable: Variable) -> None:
    """Fails the run if tasks both overwrite and read the variable."""
    if variable.overwriter and variable.readers:
        raise Finding(
            f"{variable.readers[0]} reads {variable.shown}, which {variable.overwriter} assigns or advances. "
            f"{OWN_SHARE}, and a run that depends on them is not deterministic. Pass a value in a tile, and make a "
            "random generator in the kernel, from a seed that it is given"
        )


def _listed(outers: list[Outer]) -> str:
    return ", ".join(f"{outer.variable.shown}, which {outer.variable.changer} changes" for outer in outers)
