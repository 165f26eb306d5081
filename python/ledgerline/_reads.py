"""Finds which outer variables the script reads, in a flow's `with` block and in the functions that this calls."""

import atexit
import dis
import functools
import itertools
import sys
import types
from collections.abc import Container, Iterable, Iterator

import numpy as np

from . import _later, _script, _unfinished
from ._compiled_classes import Field
from ._contents import CONTAINERS, is_own, is_record
from ._names import names_of
from ._reach import Place, Reach, global_place
from ._source import nested
from ._variables import Outer, Variable

_Part = tuple[types.FrameType, list[dis.Instruction]]
_LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_FAST", "LOAD_DEREF")
_STORES = ("STORE_NAME", "STORE_GLOBAL", "STORE_DEREF", "STORE_ATTR")
_DELETES = ("DELETE_NAME", "DELETE_GLOBAL", "DELETE_DEREF", "DELETE_ATTR")


class Reads:
    """`opener` opens the flow. A function that tasks call too may keep a cache, so it is not followed."""

    def __init__(self, opener: types.FrameType) -> None:
        self.task_code: set[types.CodeType] = set()
        self._frame, self._lines = _script.block_around(opener)
        # The variables that the block's functions read, with the code that does, which may turn out to be a task's.
        self._by_helpers: dict[Variable, set[types.CodeType]] = {}
        self._asked: set[object] = set()

    def of(self, outers: list[Outer], through_functions: bool = True) -> list[Outer]:
        """Those that the script reads."""
        skipped = self.task_code if through_functions else _Everything()
        found = self._named(outers, [(self._frame, self._block())], skipped)[0]
        for outer in outers:
            readers = self._by_helpers.get(outer.variable)
            if readers is not None and (not readers or (through_functions and readers - self.task_code)):
                found.append(outer)
        return found

    def after_the_block(self, outers: list[Outer], goes_on: bool) -> list[Outer]:
        """Those with data that the script reads as it cleans up, or as it `goes_on`. A library's object is no data."""
        frames = [frame for frame in _script.outwards(self._frame) if is_own(frame.f_globals.get("__name__"))]
        is_pending = any(map(_later.blocks, _script.outwards(self._frame.f_back))) or bool(_unfinished.threads())
        is_pending |= any(block.lineno not in self._lines for block in _later.blocks(self._frame))
        parts = []
        for frame in frames:
            lines, steps = _later.lines_that_run(frame, goes_on, is_pending), _instructions(frame.f_code)
            lines |= {_line(step) for step in steps if step.argval == "atexit"}
            parts.append((frame, _of_present_values([step for step in steps if _line(step) in lines])))
        found = self._named(outers, parts, self.task_code, values=_exit_handlers())[0]
        return [outer for outer in found if (now := outer.snapshot()).tables or not now.has_library_objects]

    def may_fill(self, outer: Outer) -> bool:
        """Whether the script reads it, or it is a `jitclass`'s field that the script names, maybe in a method."""
        if not isinstance(field := outer.place.root, Field):
            return bool(self.of([outer]))
        reach = Reach({}, self.task_code)
        reach.attributes |= self._named([], [(self._frame, self._block())], self.task_code)[1].attributes
        reach.explore({}, [("", field.owner.value())], given={})
        return outer.place.name in reach.attributes or bool(self.of([outer]))

    def may_assign(self) -> set[str]:
        """The names of the variables and attributes that the script may assign, from this call to the block's end."""
        steps = [*self._block(), *(step for frame in self._callers() for step in _yet_to_run(frame))]
        return {step.argval for step in steps if step.opname in _STORES + _DELETES} | _script.assigned_by_functions()

    def note_callers(self, function: str, outers: list[Outer]) -> bool:
        """Looks at what the functions between the block and this call go on to read. Says whether they are new.

        Their frames can't be kept for later, since that would keep their variables alive.
        """
        frames = list(self._callers())
        key = function, *((frame.f_code, frame.f_lasti) for frame in frames)
        if not frames or not outers or key in self._asked:
            return False
        self._asked.add(key)
        parts = [(frame, _yet_to_run(frame)) for frame in frames]
        attributes = names_of(self._block()).attributes
        found, reach = self._named(outers, parts, self.task_code, attributes)
        direct = self._named(found, parts, _Everything(), attributes)[0] if found else []
        for outer in found:
            if outer in direct:
                self._by_helpers[outer.variable] = set()
            elif self._by_helpers.get(outer.variable) != set():
                self._by_helpers.setdefault(outer.variable, set()).update(reach.naming(outer.place.name))
        return True

    def _callers(self) -> Iterator[types.FrameType]:
        frames = list(_script.outwards(sys._getframe()))
        inside = frames[: frames.index(self._frame)] if self._frame in frames else []
        return (frame for frame in inside if is_own(frame.f_globals.get("__name__")))

    def _block(self) -> list[dis.Instruction]:
        return [step for step in _instructions(self._frame.f_code) if _line(step) in self._lines]

    def _named(
        self,
        outers: list[Outer],
        parts: list[_Part],
        skipped: Container[types.CodeType],
        more: Iterable[str] = (),
        values: Iterable[object] = (),
    ) -> tuple[list[Outer], Reach]:
        reach, places, cells = Reach({}, skipped, reads_only=True), dict[str, Place](), set[object]()
        reach.attributes.update(more)
        for depth, (frame, steps) in enumerate(parts):
            code, own = frame.f_code, dict(frame.f_locals)
            steps, listed = _without_plain_vars(steps, frame.f_globals | own)
            names = names_of(self._uses(steps, code))
            reach.attributes |= names.attributes | listed
            places |= dict(global_place(frame.f_globals, name) for name in names.globals & frame.f_globals.keys())
            for name in names.locals & own.keys():
                places[f"{name} (local {depth})"] = Place(own, (name,), own, own[name], name)
                cells |= {(name, id(own[name]))} if name in code.co_cellvars + code.co_freevars else set()
        found = reach.explore(places, [("", value) for value in values]).places.values()
        read = cells | {(id(place.owner), place.key()) for place in found if place.keys}
        read |= {id(place.value) for place in found if isinstance(place.value, CONTAINERS)}
        arrays = [place.value for place in found if isinstance(place.value, np.ndarray)]

        def is_read(outer: Outer) -> bool:
            # An array under another name is the same variable, unless the script has only handed it to a function.
            if isinstance(array := outer.slot.value(), np.ndarray):
                is_given = outer.place.is_cell() or outer.place.root is not self._frame.f_globals
                if any(np.may_share_memory(array, other) and not (is_given and other is array) for other in arrays):
                    return True
            elif is_record(outer.owner()) and reach.names_attribute(outer.owner(), outer.place.key()):
                return True
            value = id(outer.slot.value())
            cell = (outer.place.name, value) if outer.place.is_cell() else None
            return not read.isdisjoint([(id(outer.owner()), outer.place.key()), value, cell])

        # Whoever asks first fills a cached property.
        return [outer for outer in outers if not outer.place.is_cached_property() and is_read(outer)], reach

    def _uses(self, steps: list[dis.Instruction], code: types.CodeType) -> list[dis.Instruction]:
        """The instructions, with those of their comprehensions and lambdas, less those that learn no value."""
        # From Python 3.13 on, that is how a closure gets its cells.
        cells = code.co_cellvars + code.co_freevars
        steps = [step for step in steps if not ("LOAD_FAST" in step.opname and step.argval in cells)]
        for part in (step.argval for step in list(steps) if isinstance(step.argval, types.CodeType)):
            if part.co_name.startswith("<") and part not in self.task_code:
                steps += [step for inside in nested(part) for step in _instructions(inside)]
        # Tasks can't change an array's shape, so the script may look at that.
        return [step for step, then in itertools.pairwise([*steps, *steps[-1:]]) if not _is_layout(then)]


class _Everything:
    def __contains__(self, _: object) -> bool:
        return True


@functools.lru_cache(maxsize=64)
def _instructions(code: types.CodeType) -> list[dis.Instruction]:
    return list(dis.get_instructions(code))


def _line(step: dis.Instruction) -> int:
    return (step.positions and step.positions.lineno) or 0


def _of_present_values(steps: list[dis.Instruction]) -> list[dis.Instruction]:
    """The steps, less those that load a name after it has got another value, or only to empty it."""
    kept, assigned = [], set()
    for step, then in itertools.pairwise([*steps, *steps[-1:]]):
        if step.opname in ("STORE_NAME", "STORE_GLOBAL", "STORE_DEREF", "STORE_FAST"):
            assigned.add(step.argval)
        elif not (step.opname.startswith(_LOADS) and (step.argval in assigned or then.argval == "clear")):
            kept.append(step)
    return kept


def _exit_handlers() -> list[object]:
    """`atexit` shows them only to something that it is asked to remove."""
    found: list[object] = []
    atexit.unregister(type("Collector", (), {"__eq__": lambda _, handler: found.append(handler)})())
    return found


def _yet_to_run(frame: types.FrameType) -> list[dis.Instruction]:
    """The instructions after the call that a frame is in, and those of the loops around it."""
    steps, first = _instructions(frame.f_code), frame.f_lasti
    for step in reversed(steps):
        if "JUMP_BACKWARD" in step.opname and step.offset >= first:
            first = min(first, step.argval)
    return [step for step in steps if step.offset >= first]


def _without_plain_vars(
    steps: list[dis.Instruction], scope: dict[str, object]
) -> tuple[list[dis.Instruction], set[str]]:
    """`vars(args)` reads one object's attributes, not all objects'. Returns the other steps, and those names."""
    real, listed, dropped = [step for step in steps if step.opname not in ("PUSH_NULL", "PRECALL")], set[str](), set()
    for function, argument, call in zip(real, real[1:], real[2:], strict=False):
        is_named = function.argval == "vars" and argument.opname.startswith(_LOADS) and call.opname == "CALL"
        if is_named and type(value := scope.get(argument.argval)).__name__ in ("Namespace", "SimpleNamespace"):
            listed |= vars(value).keys()
            dropped.add(function.offset)
    return [step for step in steps if step.offset not in dropped], listed


def _is_layout(step: dis.Instruction) -> bool:
    return step.opname == "LOAD_ATTR" and step.argval in ("shape", "ndim", "dtype")
