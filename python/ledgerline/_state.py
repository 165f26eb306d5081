"""Holds the outer variables of tasks to three rules, or fails the run, naming the variable.

1. What tasks read is the same on all nodes. Every node passes every call, so all digest it there, and compare.
2. Tasks change nothing that the script reads, and overwrite no number, text or generator that tasks read.
3. What else they change is work space or a cache: a task gives the same bytes with those changes undone.

Every check is made at a count of calls or of runs, and none by the clock.
"""

import contextlib
import sys
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

import numpy as np

from . import _caches, _draws, _process, _processor, _seldom, _tasks, _trials, _work_arrays
from ._contents import CONTAINERS, OWN_PACKAGES, is_own
from ._frozen import Frozen
from ._native import Error, Session, Slot, Watch
from ._reach import Place, Reach
from ._reads import Reads
from ._source import inner, name_of
from ._trials import OWN_SHARE, Finding, Gate, Subject, Witness, refuse_overwritten
from ._variables import END, Baseline, Outer, Variable

# Arguments up to this size are kept, to run a task again.
_LARGEST_WITNESS = 64 << 20


class _Function:
    """A function of the script's that runs as tasks. It may be defined anew for each call."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.calls = self.runs = 0
        # Its runs since a variable that it reads was first changed.
        self.doubtful_runs = 0
        self.latest: Watcher | None = None
        # Its first task, and the first since the script last changed one of its variables.
        self.witnesses: list[Witness] = []
        self.is_pure = False

    def last_read(self) -> int:
        """A time after which none of its tasks runs."""
        return self.latest.native.last_call() if self.latest and self.calls == 1 and not self.is_pure else END


class _Given:
    """The script's code in the arguments of one kernel's calls. Of what it defines again, only the latest is kept."""

    def __init__(self) -> None:
        self.latest: dict[object, tuple[object, bool]] = {}
        self.has_news = False

    def add(self, code: dict[Any, bool]) -> bool:
        """Says whether any has yet to be followed."""
        for it, is_itself in code.items():
            key = it.__module__, it.__qualname__, getattr(it, "__code__", None)
            was_itself = self.latest[key][1] if key in self.latest else -1
            self.has_news |= is_itself > was_itself
            self.latest[key] = it, is_itself or was_itself is True
        return self.has_news


class State:
    """The outer variables of one flow's tasks. `frame` is the one that opens the flow."""

    open: list["State"] = []  # noqa: RUF012

    def __init__(self, session: Session, frame: types.FrameType) -> None:
        self.session = session
        self.variables: dict[str, Variable] = {}
        self.functions: dict[str, _Function] = {}
        self.watchers: weakref.WeakSet[Watcher] = weakref.WeakSet()
        self.inside: dict[str, list[object]] = {}
        self.samples: set[str] = set()
        self.frozen: dict[int, Frozen] = {}
        self.reads = Reads(frame)
        self.gate = Gate()
        self.caches = _caches.Caches(session)
        self._by_code: dict[object, _Function] = {}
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

    def function(self, code: object, name: str) -> _Function:
        """The record of a function. Each has a name of its own, so that what is shown of one clears no other."""
        if code not in self._by_code:
            name = f"{name} (function {len(self.functions) + 1})" if name in self.functions else name
            self._by_code[code] = self.functions[name] = _Function(name)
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

    def finish(self) -> None:
        """Makes the last checks, and has the nodes compare the rest."""
        try:
            self._check_last()
        except Finding as finding:
            self.refuse(finding)
        if _process.ON_NODE:
            self._note_last()

    def _check_last(self) -> None:
        for function in self.functions.values():
            if function.latest:
                function.latest.finish()
        variables = self.variables.values()
        changed = [variable.latest for variable in variables if variable.changer and variable.latest]
        for outer in self.reads.of(changed) if changed else ():
            raise _for_the_script(outer.variable)
        for witness in (it for function in self.functions.values() for it in function.witnesses if _process.ON_NODE):
            witness.try_again(self.gate, self.caches.try_stand_ins)
        self.caches.finish()
        for function in self.functions.values():
            for witness in function.witnesses:
                witness.try_again(self.gate, _try_changes)
            for witness in reversed(function.witnesses):
                if witness.try_again(self.gate, _trials.try_hidden_state):
                    break

    def _note_last(self) -> None:
        for variable in self.variables.values():
            if variable.latest:
                # The script may have used the name for something else since.
                if variable.latest.slot.is_as_called():
                    variable.trail.add(variable.latest.slot.digest())
                variable.note_whole_trail()
                if variable.changed:
                    _note_changed_arrays(variable.changed)
                # Addresses may differ. But if it is none on any node, all nodes' values are compared.
                if not variable.trail.has_only_addresses():
                    variable.note_readers({name: self.functions[name].last_read() for name in variable.readers})


class Watcher:
    """Runs `body`, which calls the script's `function`, under the rules."""

    def __init__(self, body: Callable[..., Any], function: Callable[..., Any], pure: bool = False) -> None:
        self._source, self._pure = function, pure
        at_call = weakref.WeakMethod(self._at_call)
        self._given = _Given()
        self.native = Watch(lambda calls: (at_call() or int)(calls), self._given.add)
        self._outers: dict[Slot, Outer] = {}
        self._frozen: list[Frozen] = []
        self._caches: list[Any] = []
        # The places of each seldom meant method that no task has been seen to call, and the tasks since one was new.
        self._uncalled: dict[types.CodeType, list[Outer]] = {}
        self._watched_runs = 0
        self._subject = Subject("", body, [], [], [], [])

    def _at_call(self, calls: int) -> int:
        """Gets the number of calls so far, and returns the number at which it is next due."""
        if not calls or self._given.has_news or (calls > 1 and _is_power(calls, bits=3)):
            try:
                self._look_around(calls)
            except Finding as finding:
                self._state.refuse(finding)
        # A call's own glance is too short for a library's object or a large array.
        # Once a task changes a variable, the nodes compare its values only as far as the last mark before that.
        count = calls if self._function.calls == 1 else self._function.calls * (not calls)
        if _process.ON_NODE and count and count == _next_mark(count - 1):
            for outer in (outer for outer in self._subject.read if not outer.variable.changer):
                outer.slot.glance_closely()
                if outer.variable.trail.varies():
                    outer.variable.trail.mark(Watch.now())
        return _next_mark(calls)

    def _look_around(self, calls: int) -> None:
        """For the 1st, 9th, 65th call and so on."""
        if not calls:
            if not State.open:
                self.native.reset()
                raise Error("the flow has ended; use it inside its `with` block")
            self._state, found = State.open[-1], inner(self._source).function
            if isinstance(found, types.FunctionType):
                OWN_PACKAGES.add(str(found.__module__).partition(".")[0])
            name = name_of(self._source)
            self._function = self._state.function(getattr(found, "__code__", None) or name, name)
            self._state.watchers.add(self)
            self._function.calls += 1
            self._function.is_pure |= self._pure
            self._function.latest = self
        self._watched_runs *= not self._given.has_news
        self._given.has_news = False
        is_first = not calls and self._function.calls == 1
        self._discover(compare=is_first and _process.ON_NODE)
        for outer in self._outers.values():
            outer.variable.latest = outer
        self._note_callers()
        # A function that is defined anew for each call must not pay for large arrays each time.
        if _process.ON_NODE and (is_first or not self._pure) and (calls or _is_power(self._function.calls)):
            for outer in self._subject.read:
                outer.variable.trail.add(outer.slot.digest())
                if _is_power(self._function.calls):
                    outer.variable.trail.mark(Watch.now())

    def _note_callers(self) -> None:
        if self._state.reads.note_callers(self._function.name, list(self._outers.values())):
            for outer in self._outers.values():
                outer.variable.is_read_by_script = outer.variable.is_read_by_script or None

    def _discover(self, compare: bool) -> None:
        state, function = self._state, self._function
        roots, made = [(name_of(self._source), self._source)], state.made_by_tasks()
        # Saves' hashes cover what the function itself names. The rest is compared at the end.
        named = reach = Reach(state.inside, made=made).explore({}, roots)
        given = dict(self._given.latest.values())
        if given or named.has_met_a_base:
            reach = Reach(state.inside, made=made).explore({}, roots, given)
        state.reads.task_code |= reach.codes
        outers, read = [], []
        for key, place in (named.places | reach.places).items():
            is_passed_by = reach.passes_by(place)
            reads = reach.reads(place.name) and not is_passed_by
            is_library = _is_librarys(place)
            outers.append(outer := state.outer(key[0], place, is_library))
            if key in named.places:
                state.note_named(outer, compare and named.reads(place.name) and not is_library, is_passed_by)
            outer.met = outer.met or (Watch.now(), len(outers))
            if reads:
                read.append(outer)
                if function.name not in outer.variable.readers:
                    outer.variable.readers.append(function.name)
                    outer.slot.settle(False)
                    function.doubtful_runs = 1 if outer.variable.changer else function.doubtful_runs
                refuse_overwritten(outer.variable)
        self._watch_seldom_meant(reach, given, read)
        outers += dict.fromkeys(outer for some in self._uncalled.values() for outer in some if outer not in outers)
        self._outers = {outer.slot: outer for outer in outers}
        caches, identities = list(reach.caches.values()), _tasks.identities_named(reach.attributes)
        self._subject = Subject(function.name, self._subject.body, outers, read, caches, identities)
        self.native.set_slots(list(self._outers))
        self._caches = [cache for cache in caches if _process.ON_NODE and hasattr(cache, "cache_parameters")]
        state.caches.meet(self._caches, outers)
        found = reach.dispatchers.items() if _process.ON_NODE and not self._pure else ()
        self._frozen = [state.frozen.setdefault(key, Frozen(it, n, state.session)) for n, (key, it) in enumerate(found)]
        for name in _processor.functions_used(named.attributes, named.libraries) if compare else ():
            if name not in state.samples:
                state.samples.add(name)
                what = f"what `{name}` computes (by the machine's processor and packages)"
                sample = _processor.sample(name)
                state.session.compare_value(what, sample, sample)

    def _watch_seldom_meant(self, reach: Reach, given: dict[Any, bool], read: list[Outer]) -> None:
        state, self._uncalled = self._state, {}
        for method in _seldom.methods(given, reach.attributes) if _process.ON_NODE else ():
            roots = [(name_of(self._source), self._source), (method.__name__, method)]
            wider = Reach(state.inside, made=state.made_by_tasks()).explore({}, roots, given)
            for (label, _), place in wider.places.items():
                reads = wider.reads(place.name) and not wider.passes_by(place)
                if reads and (outer := state.outer(label, place, _is_librarys(place))) not in read:
                    self._uncalled.setdefault(method.__code__, []).append(outer)

    def run(self, *args: Any) -> Any:
        """Runs one of this node's tasks."""
        subject = self._subject
        if not (subject.outers or subject.caches or subject.identities):
            return subject.body(*args)
        try:
            if not self._pure:
                return self._run(args)
            with self._state.gate.enter():
                return self._run(args)
        except Finding as finding:
            self._state.refuse(finding)

    def _run(self, args: tuple[Any, ...]) -> Any:
        function = self._function
        run, function.runs = function.runs, function.runs + 1
        due, changed = self.native.before(run)
        for slot in changed:
            self._changed_meanwhile(self._outers[slot])
        versions = [(frozen, frozen.versions()) for frozen in self._frozen]
        if not self._pure:
            if self._wants_a_witness(run) and _tasks.size(args) <= _LARGEST_WITNESS:
                function.witnesses[1:] = [Witness(self._subject, args)]
            if function.doubtful_runs:
                if _is_power(function.doubtful_runs):
                    _try_changes(self._subject, args, self._state.gate, is_kept=False)
                function.doubtful_runs += 1
        returned = self._run_watching_calls(args) if self._uncalled else self._subject.body(*args)
        for frozen, count in versions:
            frozen.note_since(count)
        if due:
            for slot in Watch.after(due):
                self._changed_by_a_task(self._outers[slot])
        if self._caches and not self._pure:
            self._look_at_caches(run)
        return returned

    def _look_at_caches(self, run: int) -> None:
        if self._state.caches.note_news(self._caches):
            for witness in self._function.witnesses[-1:]:
                witness.try_again(self._state.gate, _draws.try_drawn_caches)
        # A save should also say which results tasks have changed.
        if _is_power(run, bits=2):
            self._state.caches.note_results(self._caches)

    def _run_watching_calls(self, args: tuple[Any, ...]) -> Any:
        uncalled, self._watched_runs = self._uncalled, self._watched_runs + 1
        if self._watched_runs != _next_mark(self._watched_runs - 1):
            return self._subject.body(*args)
        with _seldom.calls_of(uncalled) as called:
            returned = self._subject.body(*args)
        for variable in (outer.variable for code in called for outer in uncalled.pop(code, ())):
            if not variable.trail.has_only_addresses():
                variable.note_readers({self._function.name: END})
            if self._function.name not in variable.readers:
                variable.readers.append(self._function.name)
            refuse_overwritten(variable)
        return returned

    def _wants_a_witness(self, run: int) -> bool:
        function, subject = self._function, self._subject
        has_memory = bool(subject.caches or subject.identities or function.doubtful_runs)
        if run.bit_count() > 1 and not has_memory:
            return False
        if function.witnesses:
            return function.witnesses[-1].is_outdated(subject)
        constant = int | float | str | types.FunctionType
        return has_memory or any(not isinstance(outer.slot.value(), constant) for outer in subject.read)

    def _changed_meanwhile(self, outer: Outer) -> None:
        """It has changed since the last look, or this is the first. The script's changes make a new baseline."""
        value, variable = outer.slot.value(), outer.variable
        is_in_place = outer.scripts and value is outer.held and not isinstance(value, int | float)
        outer.held = value
        if is_in_place:
            # Tasks change it under another name, or while it is settled.
            if variable.changer and (variable.twins or _is_plain_array(value)):
                return
            if self._state.is_read_by_script(outer):
                outer.edits += 1
                return
            if self._overlaps_a_change(value) or (outer.slot.is_large() and not self._state.reads.of([outer])):
                self._changed_by_a_task(outer, is_late=True)
                return
        outer.edits += 1
        outer.scripts = self._baseline_elsewhere(outer) or variable.baseline_of(outer.slot)
        if not variable.changer:
            outer.scripts.is_to_compare = not self._may_hold_changes(outer.scripts)
        outer.last = outer.scripts if outer.scripts.value is value else outer.snapshot()
        if not _is_plain_array(value) and not variable.overwriter:
            outer.slot.settle(False)

    def _baseline_elsewhere(self, outer: Outer) -> Baseline | None:
        """What it holds may be what tasks have left under another name."""
        for other in (named.changed for named in outer.variable.names()):
            if other and other is not outer and other.scripts and other.held is outer.held:
                is_same_place = other.owner() is outer.owner() and other.place.key() == outer.place.key()
                if is_same_place or other.scripts.value is outer.held:
                    return other.scripts
        return None

    def _may_hold_changes(self, baseline: Baseline) -> bool:
        changed = [variable.changed for variable in list(self._state.variables.values()) if variable.changed]
        # Of an object that tasks have made, or one that is too large, the arrays are not known.
        if any(not it.scripts or it.scripts.value is not it.held or not it.scripts.small_arrays() for it in changed):
            return True
        theirs = [_owner(array) for it in changed if it.scripts for array, _ in it.scripts.small_arrays()]
        return not {*map(id, theirs)}.isdisjoint(id(_owner(array)) for array, _ in baseline.small_arrays())

    def _overlaps_a_change(self, value: object) -> bool:
        changed = (variable.changed.held for variable in list(self._state.variables.values()) if variable.changed)
        arrays = (array for array in changed if isinstance(array, np.ndarray))
        return isinstance(value, np.ndarray) and any(np.may_share_memory(value, array) for array in arrays)

    def _changed_by_a_task(self, outer: Outer, is_late: bool = False) -> None:
        """`is_late` says that the task may be any earlier one."""
        variable, function = outer.variable, self._function
        outer.held = value = outer.slot.value()
        outer.changes += 1
        if outer.changes > 8 and outer.changes.bit_count() > 1:
            return
        is_first, variable.changes, variable.changed = not variable.changer, variable.changes + 1, outer
        for named in variable.names():
            named.note_change(function.name, 0 if is_late or self._pure else Watch.now())
        _note_changed_arrays(outer)
        self._note_callers()
        if self._state.is_read_by_script(outer):
            raise _for_the_script(variable)
        if self._pure:
            return
        if _is_plain_array(value):
            outer.slot.settle(True)
        else:
            last, outer.last = outer.last, outer.snapshot()
            for named in variable.names() if last and outer.last.overwrites(last) else ():
                named.overwriter = named.overwriter or function.name
                refuse_overwritten(named)
                outer.slot.settle(True)
        for name in dict.fromkeys(name for named in variable.names() for name in named.readers):
            reader = self._state.functions[name]
            reader.doubtful_runs = 1 if is_first else reader.doubtful_runs
            if _is_power(variable.changes) and (reader is not function or function.runs > 1):
                for witness in reader.witnesses:
                    witness.try_again(self._state.gate, _try_changes)

    def finish(self) -> None:
        """Looks for what has changed, or come into reach, since the last look."""
        if not self._pure:
            self._discover(compare=False)
            self._state.caches.note_results(self._caches)
            large = [slot for slot, outer in self._outers.items() if outer.scripts and slot.is_large()]
            for slot in Watch.after(large):
                self._changed_meanwhile(self._outers[slot])


def _try_changes(subject: Subject, args: tuple[Any, ...], gate: Gate, is_kept: bool = True) -> None:
    _trials.try_changes(subject, args, gate, is_kept)
    if _process.ON_NODE:
        _work_arrays.compare_data(subject)


def _note_changed_arrays(outer: Outer) -> None:
    if _process.ON_NODE and outer.scripts and outer.scripts.arrays and outer.slot.value() is outer.held:
        outer.variable.note_changed_arrays(outer.scripts.arrays, outer.slot.digests_of_arrays())


def _for_the_script(variable: Variable) -> Finding:
    return Finding(
        f"{variable.changer} changes {variable.shown}, which the script reads. {OWN_SHARE}. Write the value to a "
        "tile, and use `flow.read` or a reduction"
    )


def _is_librarys(place: Place) -> bool:
    return type(place.root) is dict and not is_own(place.root.get("__name__"))


def _owner(array: Any) -> object:
    """The array of which it is a view, or itself."""
    return _owner(array.base) if isinstance(array.base, np.ndarray) else array


def _is_plain_array(value: object) -> bool:
    return isinstance(value, np.ndarray) and not value.dtype.hasobject


def _next_mark(count: int) -> int:
    """The next number with at most four significant bits: there are 8 for each doubling."""
    stride = 1 << max(count.bit_length() - 4, 0)
    return (count // stride + 1) * stride


def _is_power(count: int, bits: int = 4) -> bool:
    """Whether it is 1, 16, 256 and so on, or a power of another power of two."""
    return count.bit_count() == 1 and count.bit_length() % bits == 1
