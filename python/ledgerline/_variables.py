"""What is known of each outer variable, and of each place that has one."""

import contextlib
import dataclasses
import io
import pickle
import types
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _libraries, _process
from ._native import Session, Slot
from ._reach import Place
from ._snapshot import LARGEST_ARRAY, Snapshot
from ._unset import may_be_unset

# The time after all calls.
END = 2**64 - 1
# The arrays inside one variable are compared in this many groups.
_GROUPS = 16
ANY_READER = "a task"


class Variable:
    """All that goes by one name in messages. A closure's variable has a place for each time that it is made.

    A library's variable is compared only with those `met` at the same call: a task may have loaded its module.
    """

    def __init__(self, label: str, session: Session, met: int | None) -> None:
        name, bracket, scope = label.partition(" (")
        scope, closing, path = scope.partition(")")
        self.path = f"{name}{path}".split(".")
        """The names of the objects that lead to it, and its own."""
        self.shown = f"`{name}{path}`{bracket}{scope}{closing}"
        self.what = f"the variable {self.shown}" + (f" (from call {met} on)" if met else "")
        self.trail = session.trail(self.what)
        # The names of the first function that changed it, and of the first that broke rule 2 if any task reads it.
        self.changer: str | None = None
        self.overwriter: str | None = None
        self.changes = 0
        self.is_named = False
        self.is_read_by_script: bool | None = None
        self.readers: list[str] = []
        # Other names for the same container.
        self.twins: list[Variable] = []
        # The place that was last in a function's reach, and the last that a task changed.
        self.latest: Outer | None = None
        self.changed: Outer | None = None
        self._session = session
        self._groups = 0
        self._unchecked: set[str] = set()
        self._large: tuple[Baseline, int] | None = None

    def names(self) -> "list[Variable]":
        """It and its twins."""
        return [self, *self.twins]

    def baseline_of(self, slot: Slot) -> "Baseline":
        """For one of its places. Those that get one large array in turn share its copy, while it stays as it is."""
        value, last, self._large = slot.value(), self._large, None
        if not isinstance(value, np.ndarray) or value.nbytes <= LARGEST_ARRAY or not value.flags.writeable:
            return Baseline(slot)
        digest = slot.digest()
        self._large = last if last and last[0].value is value and last[1] == digest else (Baseline(slot), digest)
        return self._large[0]

    def note_whole_trail(self) -> None:
        """The list has ended. Has the nodes, and the run's later starts, compare all its values."""
        self._session.note_variable(self.what, digests={END: self.trail.digest()})

    def note_change(self, function: str, since: int) -> None:
        """A task of `function` has changed it, at a call no earlier than `since`."""
        self.changer = self.changer or function
        self._session.note_variable(self.what, changed_from=since, cleared=function)

    def note_cleared(self, function: str) -> None:
        """The function ignores what tasks have changed in it."""
        self._session.note_variable(self.what, cleared=function)

    def note_unchecked(self, function: str) -> None:
        """No trial could tell whether the function ignores that."""
        if function not in self._unchecked:
            self._unchecked.add(function)
            self._session.say(
                f"note: {function} reads {self.shown}, which {self.changer} changes, and a trial could not tell "
                "whether its results depend on that. If they may, check them with `verify --recompute`"
            )

    def note_readers(self, last_reads: dict[str, int]) -> None:
        """The list has ended, and these functions read it until these times."""
        self._session.note_variable(self.what, readers=last_reads)
        for group in range(self._groups if last_reads else 0):
            self._session.note_variable(self._part(group), readers={ANY_READER: END})

    def note_first_arrays(self, digests: list[int]) -> None:
        """Has the arrays inside it compared by themselves, so that a cache or a work array beside them hides none."""
        self._groups = min(len(digests), _GROUPS)
        for group in range(self._groups):
            digest = hash(tuple(digests[group::_GROUPS])) & END
            self._session.note_variable(self._part(group), digests={0: digest})

    def note_changed_arrays(self, before: list[int], now: list[int]) -> None:
        """Those of its arrays that tasks have changed are work space."""
        kept = set(now)
        for group in {index % _GROUPS for index, digest in enumerate(before) if digest not in kept}:
            self._session.note_variable(self._part(group), changed_from=0, cleared=ANY_READER)

    def note_data(self, digests: dict[int, int]) -> None:
        """Has what a work array holds for tasks to read compared, each fact with those under the same number."""
        what, digests = f"the part of {self.what} that no task writes", {k & END: v & END for k, v in digests.items()}
        if digests:
            self._session.note_variable(what, digests=digests, readers={ANY_READER: END})

    def _part(self, group: int) -> str:
        return f"{self.what} (array {group + 1} in it)"


class Baseline(Snapshot):
    """A variable as the script left it."""

    def __init__(self, slot: Slot) -> None:
        super().__init__(slot.value(), slot.has_value(), with_large=True)
        # Whether it holds nothing that tasks have left, and the data in its work arrays has yet to be compared.
        self.is_to_compare = False
        is_plain = isinstance(self.value, np.ndarray | int | float | str | types.FunctionType | None)
        self.arrays = [] if is_plain else slot.digests_of_arrays()
        # A library's object may hold its data where a snapshot doesn't reach.
        self.digest = slot.digest() if self.has_library_objects and not self.is_partial else None
        self.copy = None if self.digest is None else _copier(self.value)
        self.columns = [(table, _copies_of_columns(table)) for table in self.tables if _process.ON_NODE]


class Outer:
    """One place of a variable."""

    def __init__(self, variable: Variable, place: Place) -> None:
        self.variable, self.place = variable, place
        self.slot = Slot(place.root, list(place.keys), variable.trail)
        # The time of the call that first reached it, and how many places that call had reached before.
        self.met: tuple[int, ...] = ()
        # As the script left it, and as it was when a task's change was last looked into.
        self.scripts: Baseline | None = None
        self.last: Snapshot | None = None
        # The object that it had at the last look.
        self.held: object = None
        # How often tasks have been seen to change it, and how often the script.
        self.changes = self.edits = 0

    def owner(self) -> object:
        """What has the last key."""
        return Slot(self.place.root, list(self.place.keys[:-1]), self.variable.trail).value()

    def snapshot(self) -> Snapshot:
        """It as it is now."""
        return Snapshot(self.slot.value(), self.slot.has_value())

    def undo_changes(self) -> bool:
        """Makes it as the script left it, or else gives it a copy of that. Says whether either could be done."""
        if not self.scripts:
            return True
        if self.scripts.exists:
            self.assign(self.scripts.value)
        elif self.slot.has_value():
            self._store(None, delete=True)
        self.scripts.restore()
        if self.scripts.digest in (None, self.slot.digest()):
            return True
        if self.scripts.copy and self.place.keys:
            self.assign(self.scripts.copy())
            return True
        return False

    def assign(self, value: object) -> None:
        """Gives it another object."""
        if self.slot.value() is not value or not self.slot.has_value():
            self._store(value, delete=False)

    def _store(self, value: object, delete: bool) -> None:
        owner, key = self.owner(), self.place.key()
        if type(owner) is dict:
            if delete:
                del owner[key]
            else:
                owner[key] = value
            return
        # A frozen dataclass may keep a cache too.
        kind = object if dataclasses.is_dataclass(owner) and not isinstance(owner, type) else type(owner)
        if delete:
            kind.__delattr__(owner, key)
        else:
            kind.__setattr__(owner, key, value)


def _copies_of_columns(table: object) -> dict[object, NDArray[Any]]:
    columns = {name: column for name, column in _libraries.columns_of(table).items() if not may_be_unset(column)}
    is_small = sum(column.nbytes for column in columns.values()) <= LARGEST_ARRAY
    return {name: np.array(column) for name, column in columns.items()} if is_small else {}


def _copier(value: object) -> Callable[[], object] | None:
    """What makes copies of it as it is now. They share its functions, since not all of those can be pickled."""
    functions: list[object] = []

    class Pickler(pickle.Pickler):
        def persistent_id(self, item: object) -> int | None:
            if not (isinstance(item, types.FunctionType) or type(item).__name__ == "fortran"):
                return None
            functions.append(item)
            return len(functions) - 1

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, index: int) -> object:
            return functions[index]

    # Any exception can come out of pickling, and all mean that there is no copy.
    with contextlib.suppress(Exception):
        sizes: list[int] = []
        file = io.BytesIO()
        Pickler(file, protocol=5, buffer_callback=lambda data: sizes.append(data.raw().nbytes)).dump(value)
        if file.tell() + sum(sizes) <= LARGEST_ARRAY:
            if sizes:
                Pickler(file := io.BytesIO(), protocol=5).dump(value)
            return lambda: Unpickler(io.BytesIO(file.getvalue())).load()
    return None
