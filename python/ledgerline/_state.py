"""Holds the outer variables of tasks to three rules, or fails the run, naming the variable.

1. What tasks read is the same on all nodes. Every node passes every call, so all digest it there, and compare.
2. Tasks change nothing that the script reads, and overwrite no number, text or generator that tasks read.
3. What else they change is work space or a cache: a task gives the same bytes with those changes undone.

Every check is made at a count of calls or of runs, and none by the clock.
"""

from __future__ import annotations

import contextlib
import sys
import types
import weakref
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np

from . import _caches, _process, _trials, _work_arrays
from ._apart import Forks
from ._contents import CONTAINERS
from ._frozen import Frozen
from ._native import Session, Watch
from ._reach import Place
from ._reads import Reads
from ._trials import OWN_SHARE, Finding, Subject, Witness
from ._variables import END, Outer, Variable
from ._waiting import AsCalled

if TYPE_CHECKING:
    from ._watcher import Watcher


class Function:
    """A function of the script's that runs as tasks. It may be defined anew for each call."""

    def __init__(self, name: str, reads: Reads) -> None:
        self.name = name
        self.as_called = AsCalled(name, reads)
        self.calls = self.runs = 0
        # Its runs since a variable that it reads was first changed.
        self.doubtful_runs = 0
        self.latest: Watcher | None = None
        # Its first task, and the first since the script last changed one of its variables.
        self.witnesses: list[Witness] = []
        self.is_pure = self.changes_variables = False
        # How many of its tasks have moved NumPy's global generator on.
        self.draws = 0
        self.forks = Forks()

    def last_read(self) -> int:
        """A time after which none of its tasks runs."""
        return self.latest.native.last_call() if self.latest and self.calls == 1 and not self.is_pure else END


class State:
    """The outer variables of one flow's tasks. `frame` is the one that opens the flow."""

    open: list[State] = []  # noqa: RUF012

    def __init__(self, session: Session, frame: types.FrameType) -> None:
        self.session = session
        self.variables: dict[str, Variable] = {}
        self.functions: dict[str, Function] = {}
        self.watchers: weakref.WeakSet[Watcher] = weakref.WeakSet()
        self.inside: dict[str, list[object]] = {}
        self.samples: set[str] = set()
        self.frozen: dict[int, Frozen] = {}
        self.reads = Reads(frame)
        self.caches = _caches.Caches(session)
        self._by_code: dict[object, Function] = {}
        self._outers: weakref.WeakValueDictionary[object, Outer] = weakref.WeakValueDictionary()
        # The first name under which each place and each container was met, with what keeps its id from being reused.
        self._first: dict[object, tuple[Variable, object]] = {}

    @contextlib.contextmanager
    def opened(self) -> Iterator[None]:
        """Makes it the state of the tasks that are added."""
        State.open.append(self)
        try:
            yield
        finally:
            State.open.remove(self)
            for watcher in list(self.watchers):
                watcher.native.reset()

    def function(self, code: object, name: str) -> Function:
        """The record of a function. Each has a name of its own, so that what is shown of one clears no other."""
        if code not in self._by_code:
            name = f"{name} (function {len(self.functions) + 1})" if name in self.functions else name
            self._by_code[code] = self.functions[name] = Function(name, self.reads)
        return self._by_code[code]

    def outer(self, label: str, place: Place, is_library: bool) -> Outer:
        """The record of a place."""
        is_new = label not in self.variables
        if is_new:
            self.variables[label] = Variable(label, self.session, Watch.now() if is_library else None)
        variable, key = self.variables[label], (label, id(place.root), place.keys)
        outer = self._outers.get(key) or self._outers.setdefault(key, Outer(variable, place))
        if is_new:
            variable.latest = outer
            keys: list[object] = [(id(place.owner), place.key())] * bool(place.keys)
            keys += [id(place.value)] * isinstance(place.value, (*CONTAINERS, np.ndarray))
            for twin in {self._first.setdefault(key, (variable, place))[0] for key in keys} - {variable}:
                variable.overwriter = twin.overwriter
                if twin.changer:
                    variable.note_change(twin.changer, 0)
                variable.twins.append(twin)
                for other in twin.names():
                    other.twins.append(variable)
        return outer

    def note_named(self, outer: Outer, compare: bool, is_passed_by: bool) -> None:
        """A function names the place. The first time, its numbers and text are compared if `compare` is set."""
        variable, was_named = outer.variable, outer.variable.is_named
        variable.is_named = True
        if compare and not was_named and not variable.twins and outer.place.is_compared_at_once:
            if is_passed_by:
                self.session.note_unread_value(variable.what, *outer.slot.digests_for_saves())
                return
            self.session.compare_value(variable.what, *outer.slot.digests_for_saves())
            if not isinstance(outer.place.value, np.ndarray):
                variable.note_first_arrays(outer.slot.digests_of_arrays())

    def made_by_tasks(self) -> dict[str, tuple[object, object]]:
        """For each variable that tasks have given another object: that, and the script's."""
        made = {}
        for label, variable in list(self.variables.items()):
            for outer in (named.changed for named in variable.names()):
                if outer and outer.scripts and outer.scripts.value is not outer.held:
                    made[label] = outer.held, outer.scripts.value
        return made

    def is_read_by_script(self, outer: Outer) -> bool:
        """As far as can be told yet. A function that names an array may still turn out to be a task's."""
        if outer.variable.is_read_by_script is None:
            through_functions = not isinstance(outer.slot.value(), np.ndarray)
            outer.variable.is_read_by_script = bool(self.reads.of([outer], through_functions))
        return outer.variable.is_read_by_script

    def refuse(self, finding: Finding) -> NoReturn:
        """Fails the run. A resumed one might not make the finding again, so a node has the run's record keep it."""
        sys.stdout.flush()
        self.session.refuse(str(finding))
        raise finding

    def finish(self, goes_on: bool) -> None:
        """Makes the last checks, and has the nodes compare the rest. The script ends here, unless it `goes_on`."""
        try:
            self._check_last(goes_on)
        except Finding as finding:
            self.refuse(finding)
        if _process.ON_NODE:
            self._note_last()

    def _check_last(self, goes_on: bool) -> None:
        for function in self.functions.values():
            function.as_called.finish()
            if function.latest:
                function.latest.finish()
        variables = self.variables.values()
        changed = [variable.latest for variable in variables if variable.changer and variable.latest]
        for outer in self.reads.of(changed) if changed else ():
            raise for_the_script(outer.variable)
        # Plain Python runs each task once, in one process, so it leaves the script what it should.
        for outer in self.reads.after_the_block(changed, goes_on) if changed and _process.LAUNCHED else ():
            raise for_the_script(outer.variable)
        for witness in (it for function in self.functions.values() for it in function.witnesses if _process.ON_NODE):
            witness.try_again(self.caches.try_stand_ins)
        self.caches.finish()
        for function in self.functions.values():
            for witness in function.witnesses:
                witness.try_again(try_changes)
            for witness in reversed(function.witnesses):
                if witness.try_again(_trials.try_hidden_state):
                    break

    def witnesses_of(self, name: str) -> list[Witness]:
        """The kept tasks of a function."""
        return self.functions[name].witnesses if name in self.functions else []

    def _note_last(self) -> None:
        for variable in self.variables.values():
            if variable.latest:
                # The script may have used the name for something else since.
                if variable.latest.slot.is_as_called():
                    variable.trail.add(variable.latest.slot.digest())
                variable.note_whole_trail()
                if variable.changed:
                    note_changed_arrays(variable.changed)
                # Addresses may differ. But if it is none on any node, all nodes' values are compared.
                if not variable.trail.has_only_addresses():
                    variable.note_readers({name: self.functions[name].last_read() for name in variable.readers})


def try_changes(subject: Subject, args: tuple[Any, ...], is_kept: bool = True) -> None:
    """Holds a task to the third rule."""
    _trials.try_changes(subject, args, is_kept)
    if _process.ON_NODE:
        _work_arrays.compare_data(subject)


def note_changed_arrays(outer: Outer) -> None:
    """Notes which of its arrays tasks have changed."""
    if _process.ON_NODE and outer.scripts and outer.scripts.arrays and outer.slot.value() is outer.held:
        outer.variable.note_changed_arrays(outer.scripts.arrays, outer.slot.digests_of_arrays())


def for_the_script(variable: Variable) -> Finding:
    """The finding for a breach of the second rule."""
    return Finding(
        f"{variable.changer} changes {variable.shown}, which the script reads. {OWN_SHARE}. Write the value to a "
        "tile, and use `flow.read` or a reduction"
    )
