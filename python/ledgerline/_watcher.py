"""Watches the calls and runs of one function, for the rules in `_state`."""

import ctypes
import functools
import time
import types
import weakref
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from . import _caches, _process, _processor, _seldom, _tasks, _tracing
from ._apart import Forks
from ._contents import OWN_PACKAGES, is_own
from ._frozen import Frozen
from ._native import Error, Slot, Watch, allow_pure_kernels, forget_kinds, waive_audit
from ._numpys_state import error_handling, generators_position, set_error_handling
from ._reach import Place, Reach
from ._source import inner, name_of
from ._state import State, for_the_script, note_changed_arrays, try_changes
from ._trials import Finding, Subject, Witness, refuse_overwritten, try_identities, try_numpys_generator
from ._variables import END, Baseline, Outer
from ._waiting import Seen, in_this_context

# Arguments up to this size are kept, to run a task again.
_LARGEST_WITNESS = 64 << 20


class _Given:
    """The script's code in the arguments of one kernel's calls. Of what it defines again, only the latest is kept."""

    def __init__(self) -> None:
        self.latest: dict[object, tuple[object, bool]] = {}
        self.has_news = False

    def add(self, code: list[tuple[Any, bool]]) -> bool:
        """Says whether any has yet to be followed."""
        for it, is_itself in code:
            key = it.__module__, it.__qualname__, getattr(it, "__code__", None)
            was_itself = self.latest[key][1] if key in self.latest else -1
            self.has_news |= is_itself > was_itself
            self.latest[key] = it, is_itself or was_itself is True
        return self.has_news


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
        self._subject = Subject("", body, [], [], [], [], Forks())
        self._position = ctypes.c_uint64()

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
        if _process.ON_NODE and count and _is_mark(count):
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
            package = str(found.__module__).partition(".")[0] if isinstance(found, types.FunctionType) else "__main__"
            if package not in OWN_PACKAGES:
                OWN_PACKAGES.add(package)
                forget_kinds()
            name = name_of(self._source)
            self._function = self._state.function(getattr(found, "__code__", None) or name, name)
            if self._pure:
                allow_pure_kernels()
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
        given = dict(self._given.latest.values())
        if self._pure and _process.ON_NODE and not self._function.as_called.allows_waiting(self._subject.read, given):
            self.native.forbid_waiting()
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
        body, forks = self._subject.body, function.forks
        self._subject = Subject(function.name, body, outers, read, caches, identities, forks, state.witnesses_of)
        # A function that seeds the generator may draw from it.
        self._position = ctypes.c_uint64() if {"random", "seed"} <= reach.attributes else generators_position()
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

    def for_later(self) -> Callable[..., Any]:
        """At a call of a pure kernel: what runs that call's tasks."""
        if not _process.ON_NODE or not self.native.may_wait():
            return self.run
        at_call = self._function.as_called.note(self._subject.read)
        if not self._function.as_called.may_wait:
            # That holds from the next call on. This one's tasks compare the whole value.
            self.native.forbid_waiting()
        return in_this_context(functools.partial(self.run, at_call=at_call))

    def run(self, *args: Any, at_call: Sequence[Seen] = ()) -> Any:
        """Runs one of this node's tasks."""
        subject, errors, position = self._subject, error_handling(), self._position.value
        try:
            is_watched = subject.outers or subject.caches or subject.identities
            returned = self._run(args, at_call) if is_watched else subject.body(*args)
            if self._position.value != position:
                self._function.draws += 1
                if _is_power(self._function.draws):
                    try_numpys_generator(subject, args)
        except Finding as finding:
            self._state.refuse(finding)
        # What a task sets ends with it, since it would reach only the later tasks of its own node.
        if error_handling() is not errors:
            set_error_handling(errors)
        return returned

    def _run(self, args: tuple[Any, ...], at_call: Sequence[Seen]) -> Any:
        function = self._function
        run, function.runs = function.runs, function.runs + 1
        due, changed = self.native.before(run)
        if at_call:
            function.as_called.check(at_call, due)
        for slot in changed:
            self._changed_meanwhile(self._outers[slot])
        versions = [(frozen, frozen.versions()) for frozen in self._frozen]
        witness = None
        if not self._pure:
            if self._wants_a_witness(run) and _tasks.size(args) <= _LARGEST_WITNESS:
                function.witnesses[1:] = [witness := Witness(self._subject, args)]
            if function.doubtful_runs:
                if _is_power(function.doubtful_runs):
                    try_changes(self._subject, args, is_kept=False)
                function.doubtful_runs += 1
        began = time.monotonic()
        returned = self._run_traced(args, run) if self._uncalled or self._caches else self._subject.body(*args)
        function.forks.note_task(began)
        if witness:
            witness.note_result(args, returned)
        for frozen, count in versions:
            frozen.note_since(count)
        changed = Watch.after(due) if due else []
        if at_call:
            function.as_called.check(at_call, due)
        for slot in changed:
            self._changed_by_a_task(self._outers[slot])
        # Under the command, a script that reads what a second run could change is refused.
        if function.changes_variables and not _process.LAUNCHED:
            waive_audit()
        if self._caches and not self._pure:
            self._look_at_caches(run)
        # A process that goes on from a save may never run this function.
        for witness in function.witnesses[:1] if not run and self._subject.identities else ():
            witness.try_again(try_identities)
        return returned

    def _look_at_caches(self, run: int) -> None:
        if self._state.caches.note_news(self._caches):
            for witness in self._function.witnesses[-1:]:
                witness.try_again(_caches.try_those_that_vary)
        # A save should also say which results tasks have changed.
        if _is_power(run, bits=2):
            self._state.caches.note_results(self._caches)

    def _run_traced(self, args: tuple[Any, ...], run: int) -> Any:
        """Tracing slows Python's code, so only a sample of the tasks has it."""
        uncalled, self._watched_runs = self._uncalled, self._watched_runs + 1
        caches = self._state.caches.to_trace(self._caches) if _is_mark(run + 1) and not self._pure else set()
        if not (caches or (uncalled and _is_mark(self._watched_runs))):
            return self._subject.body(*args)
        called = set()

        def note(code: types.CodeType, result: object) -> None:
            called.add(code)
            if code in caches:
                self._state.caches.note_made(result)

        with _tracing.returns_of({*uncalled, *caches}, note):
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
        return has_memory or any(not isinstance(outer.slot.value(), constant) for outer in subject.outers)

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
            if self._overlaps_a_change(value) or (outer.slot.is_large() and not self._state.reads.may_fill(outer)):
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
        if changed and baseline.tables:
            return True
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
        outer.changes, function.changes_variables = outer.changes + 1, True
        if outer.changes > 8 and outer.changes.bit_count() > 1:
            return
        is_first, variable.changes, variable.changed = not variable.changer, variable.changes + 1, outer
        for named in variable.names():
            named.note_change(function.name, 0 if is_late or self._pure else Watch.now())
        note_changed_arrays(outer)
        self._note_callers()
        if self._state.is_read_by_script(outer):
            raise for_the_script(variable)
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
                    witness.try_again(try_changes)

    def finish(self) -> None:
        """Looks for what has changed, or come into reach, since the last look."""
        if not self._pure:
            self._discover(compare=False)
            self._state.caches.note_results(self._caches, is_last=True)
            large = [slot for slot, outer in self._outers.items() if outer.scripts and slot.is_large()]
            for slot in Watch.after(large):
                self._changed_meanwhile(self._outers[slot])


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


def _is_mark(count: int) -> bool:
    return count == _next_mark(count - 1)


def _is_power(count: int, bits: int = 4) -> bool:
    """Whether it is 1, 16, 256 and so on, or a power of another power of two."""
    return count.bit_count() == 1 and count.bit_length() % bits == 1
