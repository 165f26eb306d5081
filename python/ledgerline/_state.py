"""Holds the outer variables of tasks to three rules, or fails the run, naming the variable.

1. What tasks read is the same on all nodes. Every node passes every call, so all digest it there, and compare.
2. Tasks change nothing that the script reads, and overwrite no number, text or generator that tasks read.
3. What else they change is work space or a cache: a task gives the same bytes with those changes undone.

Every check is made at a count of calls or of runs, and none by the clock.
"""

import contextlib
import dis
import itertools
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from . import _process, _processor, _script, _tasks
from ._contents import CONTAINERS, OWN_PACKAGES, Snapshot, is_own
from ._native import Error, Session, Slot, Trail, Watch
from ._reach import Place, Reach, global_place, names_of
from ._source import inner, name_of, nested

# Of a function's first task, arguments up to this size are kept, to run it again.
_LARGEST_WITNESS = 64 << 20
_OWN_SHARE = "Each node would see only its own tasks' changes"


class _Variable:
    """All that goes by one name in messages. A closure's variable has a place for each time that it is made."""

    def __init__(self, label: str) -> None:
        name, bracket, scope = label.partition(" (")
        scope, closing, path = scope.partition(")")
        self.shown = f"`{name}{path}`{bracket}{scope}{closing}"
        self.trail = Trail()
        # The names of the first function that changed it, and of the first that broke rule 2 if any task reads it.
        self.changer: str | None = None
        self.overwriter: str | None = None
        self.changes = 0
        self.is_read_by_script: bool | None = None
        self.readers: list[_Function] = []
        # Other names for the same container.
        self.twins: list[_Variable] = []
        self.latest: _Outer | None = None


class _Outer:
    """One place of a variable."""

    def __init__(self, variable: _Variable, place: Place) -> None:
        self.variable, self.place = variable, place
        self.slot = Slot(place.root, list(place.keys), variable.trail)
        # As the script left it, and as it was when a task's change was last looked into.
        self.scripts: Snapshot | None = None
        self.last: Snapshot | None = None
        self.changes = 0

    def owner(self) -> Any:
        keys = list(self.place.keys[:-1])
        return Slot(self.place.root, keys, self.variable.trail).value()

    def assign(self, value: object) -> None:
        owner, key = self.owner(), self.place.key()
        if self.slot.value() is not value:
            if type(owner) is dict:
                owner[key] = value
            else:
                setattr(owner, key, value)


class _Function:
    """A function of the script's that runs as tasks. It may be defined anew for each call."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.calls = self.runs = 0
        # The changed variables that it has been shown to ignore, or has changed itself.
        self.cleared: set[_Variable] = set()
        # Its runs since a variable that it reads was first changed.
        self.doubtful_runs = 0
        self.latest: Watcher | None = None
        self.witness: tuple[Watcher, tuple[Any, ...]] | None = None


class State:
    """The outer variables of one flow's tasks. `frame` is the one that opens the flow."""

    open: list["State"] = []  # noqa: RUF012

    def __init__(self, session: Session, frame: types.FrameType) -> None:
        self.session = session
        self.variables: dict[str, _Variable] = {}
        self.functions: dict[object, _Function] = {}
        self.watchers: weakref.WeakSet[Watcher] = weakref.WeakSet()
        self.inside: dict[str, list[object]] = {}
        self.task_code: set[types.CodeType] = set()
        self.samples: set[str] = set()
        self._frame, self._lines = _script.block_around(frame)
        self._outers: weakref.WeakValueDictionary[object, _Outer] = weakref.WeakValueDictionary()
        # The first name under which each place and each container was met, with what keeps its id from being reused.
        self._first: dict[object, tuple[_Variable, object]] = {}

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

    def outer(self, label: str, place: Place, compare: bool) -> _Outer:
        """The record of a place. A new variable's numbers and text are compared at once if `compare` is set."""
        is_new = label not in self.variables
        variable = self.variables[label] if not is_new else self.variables.setdefault(label, _Variable(label))
        key = label, id(place.root), place.keys
        outer = self._outers.get(key) or self._outers.setdefault(key, _Outer(variable, place))
        if is_new:
            variable.latest = outer
            keys: list[object] = [(id(place.owner), place.key())] * bool(place.keys)
            keys += [id(place.value)] * isinstance(place.value, (*CONTAINERS, np.ndarray))
            for twin in {self._first.setdefault(key, (variable, place))[0] for key in keys} - {variable}:
                variable.changer, variable.overwriter = twin.changer, twin.overwriter
                variable.twins.append(twin)
                for other in [twin, *twin.twins]:
                    other.twins.append(variable)
            if compare and not variable.twins:
                self.session.compare_value(f"the variable {variable.shown}", *outer.slot.digests_for_saves())
        return outer

    def script_reads(self, outers: list[_Outer], through_functions: bool = True) -> list[_Outer]:
        """Those that the `with` block names. A helper that tasks call too may keep a cache, so it is not followed."""
        frame, code = self._frame, self._frame.f_code
        steps = [step for step in dis.get_instructions(code) if step.positions and step.positions.lineno in self._lines]
        for part in (step.argval for step in list(steps) if isinstance(step.argval, types.CodeType)):
            if part.co_name.startswith("<") and part not in self.task_code:
                steps += [step for inside in nested(part) for step in dis.get_instructions(inside)]
        # Tasks can't change an array's shape, so the script may look at that.
        steps = [step for step, then in itertools.pairwise([*steps, *steps[-1:]]) if not _is_layout(then)]
        names, own = names_of(steps), dict(frame.f_locals)
        places = dict(global_place(frame.f_globals, name) for name in names.globals & frame.f_globals.keys())
        places |= {f"{name} (local)": Place(own, (name,), own, own[name], name) for name in names.locals & own.keys()}
        reach = Reach({}, self.task_code if through_functions else _Everything())
        reach.attributes |= names.attributes
        found = reach.explore(places).places.values()
        cells = code.co_cellvars + code.co_freevars
        read: set[object] = {(id(place.owner), place.key()) for place in found if place.keys}
        read |= {id(place.value) for place in found if isinstance(place.value, CONTAINERS)}
        read |= {(place.name, id(place.value)) for place in found if place.owner is own and place.name in cells}

        arrays = [place.value for place in found if isinstance(place.value, np.ndarray)]

        def is_read(outer: _Outer) -> bool:
            # An array under another name is the same variable, unless the script has only handed it to a function.
            if isinstance(array := outer.slot.value(), np.ndarray):
                is_given = outer.place.is_cell() or outer.place.root is not frame.f_globals
                if any(np.may_share_memory(array, other) and not (is_given and other is array) for other in arrays):
                    return True
            value = id(outer.slot.value())
            cell = (outer.place.name, value) if outer.place.is_cell() else None
            return not read.isdisjoint([(id(outer.owner()), outer.place.key()), value, cell])

        return [outer for outer in outers if is_read(outer)]

    def is_read_by_script(self, outer: _Outer) -> bool:
        """As far as can be told yet. A function that names an array may still turn out to be a task's."""
        if outer.variable.is_read_by_script is None:
            outer.variable.is_read_by_script = bool(
                self.script_reads([outer], not isinstance(outer.slot.value(), np.ndarray))
            )
        return outer.variable.is_read_by_script

    def finish(self) -> None:
        """Makes the last checks, and has the nodes compare the rest."""
        for function in self.functions.values():
            if function.latest:
                function.latest.finish()
        variables = self.variables.values()
        changed = [variable.latest for variable in variables if variable.changer and variable.latest]
        for outer in self.script_reads(changed) if changed else ():
            raise _for_the_script(outer.variable)
        for function in self.functions.values():
            if function.witness:
                function.witness[0].last_probe(function.witness[1])
        for variable in variables if _process.ON_NODE else ():
            if variable.latest:
                # The script may have used the name for something else since.
                if variable.latest.slot.is_as_called():
                    variable.trail.add(variable.latest.slot.digest())
                readers = [(reader.name, variable in reader.cleared) for reader in variable.readers if reader.runs]
                # Addresses may differ. But if it is none on any node that reads it, all nodes' values are compared.
                readers = [] if variable.trail.has_only_addresses() else readers
                what = f"the variable {variable.shown}"
                self.session.compare_variable(what, variable.trail.digest(), bool(variable.changer), readers)


class _Everything:
    def __contains__(self, _: object) -> bool:
        return True


class Watcher:
    """Runs `body`, which calls the script's `function`, under the rules."""

    def __init__(self, body: Callable[..., Any], function: Callable[..., Any], pure: bool = False) -> None:
        self._body, self._source, self._pure = body, function, pure
        at_call = weakref.WeakMethod(self._at_call)
        self.native = Watch(lambda calls: (at_call() or int)(calls))
        self._outers: dict[Slot, _Outer] = {}
        # The places whose values it may use, and its functions that remember their results.
        self._read: list[_Outer] = []
        self._caches: list[Any] = []
        self._identities: list[tuple[types.ModuleType, str]] = []

    def _at_call(self, calls: int) -> int:
        if not calls:
            if not State.open:
                self.native.reset()
                raise Error("the flow has ended; use it inside its `with` block")
            self._state, found = State.open[-1], inner(self._source).function
            code = getattr(found, "__code__", None)
            if isinstance(found, types.FunctionType):
                OWN_PACKAGES.add(str(found.__module__).partition(".")[0])
            name = name_of(self._source)
            self._function = self._state.functions.setdefault(code or name, _Function(name))
            self._state.watchers.add(self)
            self._function.calls += 1
            self._function.latest = self
        is_first = not calls and self._function.calls == 1
        self._discover(compare=is_first and _process.ON_NODE)
        for outer in self._outers.values():
            outer.variable.latest = outer
        # A function that is defined anew for each call must not pay for large arrays each time.
        if _process.ON_NODE and (is_first or not self._pure) and (calls or _is_power(self._function.calls)):
            for outer in self._read:
                outer.variable.trail.add(outer.slot.digest())
        return max(8 * calls, 8)

    def _discover(self, compare: bool) -> None:
        state, function = self._state, self._function
        reach = Reach(state.inside).explore({}, [(function.name, self._source)])
        state.task_code |= reach.codes
        outers, self._read = [], []
        for (label, _), place in reach.places.items():
            reads = reach.reads(place.name)
            is_library = type(place.root) is dict and not _is_own_scope(place.root)
            outers.append(outer := state.outer(label, place, compare and reads and not is_library))
            if reads:
                self._read.append(outer)
                if function not in outer.variable.readers:
                    outer.variable.readers.append(function)
                    outer.slot.settle(False)
                    function.doubtful_runs = 1 if outer.variable.changer else function.doubtful_runs
                _refuse_overwritten(outer.variable)
        self._outers, self._caches = {outer.slot: outer for outer in outers}, list(reach.caches.values())
        self._identities = _tasks.identities_named(reach.attributes)
        self.native.set_slots(list(self._outers))
        for name in _processor.functions_used(reach.attributes, reach.libraries) if compare else ():
            if name not in state.samples:
                state.samples.add(name)
                what = f"what `{name}` computes (by the machine's processor and packages)"
                sample = _processor.sample(name)
                state.session.compare_value(what, sample, sample)

    def run(self, *args: Any) -> Any:
        """Runs one of this node's tasks."""
        function = self._function
        run, function.runs = function.runs, function.runs + 1
        if not (self._outers or self._caches or self._identities):
            return self._body(*args)
        due, changed = self.native.before(run)
        for slot in changed:
            self._changed_meanwhile(self._outers[slot])
        if not self._pure:
            if not run and self._may_need_a_witness() and _tasks.size(args) <= _LARGEST_WITNESS:
                function.witness = self, _tasks.copied(args)
            if function.doubtful_runs:
                if _is_power(function.doubtful_runs):
                    self._probe(args)
                function.doubtful_runs += 1
        returned = self._body(*args)
        if due:
            for slot in Watch.after(due):
                self._changed_by_a_task(self._outers[slot])
        return returned

    def _may_need_a_witness(self) -> bool:
        constant = int | float | str | types.FunctionType
        return bool(self._caches or self._identities) or any(
            not isinstance(outer.slot.value(), constant) for outer in self._read
        )

    def _changed_meanwhile(self, outer: _Outer) -> None:
        """It has changed since the last look, or this is the first."""
        value = outer.slot.value()
        if outer.variable.changer and outer.variable.twins and outer.scripts:
            return
        if outer.scripts and outer.scripts.value is value and not isinstance(value, int | float):
            if self._state.is_read_by_script(outer):
                return
            if outer.slot.is_large() and not self._state.script_reads([outer]):
                self._changed_by_a_task(outer)
                return
        outer.scripts = outer.last = Snapshot(value)

    def _changed_by_a_task(self, outer: _Outer) -> None:
        variable, function = outer.variable, self._function
        outer.changes += 1
        if outer.changes > 8 and outer.changes.bit_count() > 1:
            return
        is_first, variable.changes = not variable.changer, variable.changes + 1
        for named in [variable, *variable.twins]:
            named.changer = named.changer or function.name
            function.cleared.add(named)
        if self._state.is_read_by_script(outer):
            raise _for_the_script(variable)
        if self._pure:
            return
        value = outer.slot.value()
        if isinstance(value, np.ndarray) and not value.dtype.hasobject:
            outer.slot.settle(True)
        else:
            last, outer.last = outer.last, Snapshot(value)
            for named in [variable, *variable.twins] if last and outer.last.overwrites(last) else ():
                named.overwriter = named.overwriter or function.name
                _refuse_overwritten(named)
                outer.slot.settle(True)
        for reader in {reader: None for named in [variable, *variable.twins] for reader in named.readers}:
            reader.doubtful_runs = 1 if is_first else reader.doubtful_runs
            if reader.witness and _is_power(variable.changes) and (reader is not function or function.runs > 1):
                reader.witness[0]._probe(reader.witness[1])

    def _probe(self, args: tuple[Any, ...]) -> None:
        """Runs a task on copies, with what tasks have left in its variables and without. It leaves no trace in them."""
        changed = [outer for outer in self._read if outer.variable.changer and outer.scripts]
        if not changed:
            return
        with self._undone():
            with_changes = self._outcome(args)
            once = [(outer, outer.slot.value(), outer.slot.digest()) for outer in changed]
            self._outcome(args)
            for outer, value, digest in once:
                # Work space and a cache are as they were after a task is repeated. A count is not.
                if outer.slot.value() is value and outer.slot.digest() != digest:
                    outer.variable.overwriter = self._function.name
                    _refuse_overwritten(outer.variable)
        with self._undone():
            for outer in changed:
                _put_back(outer, outer.scripts)
            without = self._outcome(args)
        if with_changes != without:
            names = ", ".join(f"{it.variable.shown}, which {it.variable.changer} changes" for it in changed)
            raise Error(f"{self._function.name} depends on {names}. {_OWN_SHARE}. Pass the value in a tile")
        self._function.cleared.update(outer.variable for outer in changed)

    @contextlib.contextmanager
    def _undone(self) -> Iterator[None]:
        before = [(outer, Snapshot(outer.slot.value())) for outer in self._outers.values()]
        try:
            yield
        finally:
            for outer, snapshot in before:
                _put_back(outer, snapshot)

    def _outcome(self, args: tuple[Any, ...]) -> object:
        return _tasks.outcome(self._body, args)

    def finish(self) -> None:
        """Looks for what has changed, or come into reach, since the last look."""
        if not self._pure:
            self._discover(compare=False)
            large = [slot for slot, outer in self._outers.items() if outer.scripts and slot.is_large()]
            for slot in Watch.after(large):
                self._changed_meanwhile(self._outers[slot])

    def last_probe(self, args: tuple[Any, ...]) -> None:
        """Runs a task again with the variables as the list leaves them."""
        self._probe(args)
        for module, name in self._identities:
            with self._undone():
                here = self._outcome(args)
            with self._undone(), _tasks.as_if_elsewhere(module, name):
                if self._outcome(args) != here:
                    raise Error(
                        f"{self._function.name} depends on `{module.__name__}.{name}`, which differs between nodes"
                    )
        for cache in (cache for cache in self._caches if cache.cache_info().currsize):
            with self._undone():
                remembered = self._outcome(args)
            cache.cache_clear()
            with self._undone():
                if self._outcome(args) != remembered:
                    raise Error(
                        f"{self._function.name} depends on what `{cache.__name__}` has remembered, which is not what "
                        "it gives when it is called again. Each node has a cache of its own"
                    )


def _put_back(outer: _Outer, snapshot: Snapshot | None) -> None:
    if snapshot:
        outer.assign(snapshot.value)
        snapshot.restore()


def _for_the_script(variable: _Variable) -> Error:
    return Error(
        f"{variable.changer} changes {variable.shown}, which the script reads. {_OWN_SHARE}. Write the value to a "
        "tile, and use `flow.read` or a reduction"
    )


def _refuse_overwritten(variable: _Variable) -> None:
    if variable.overwriter and variable.readers:
        raise Error(
            f"{variable.readers[0].name} reads {variable.shown}, which {variable.overwriter} assigns or advances. "
            f"{_OWN_SHARE}, and a run that depends on them is not deterministic. Pass a value in a tile, and make a "
            "random generator in the kernel, from a seed that it is given"
        )


def _is_own_scope(scope: dict[str, Any]) -> bool:
    return is_own(scope.get("__name__"))


def _is_layout(step: dis.Instruction) -> bool:
    return step.opname == "LOAD_ATTR" and step.argval in ("shape", "ndim", "dtype")


def _is_power(count: int) -> bool:
    """Whether it is 1, 16, 256 and so on."""
    return count.bit_count() == 1 and count.bit_length() % 4 == 1
