"""Checks the script's functions that remember their results, while the run goes on and without emptying their caches.

A task is tried with a stand-in for each, which starts empty. The nodes compare what the stand-ins' functions return.
"""

import contextlib
import enum
import functools
import itertools
import pickle
import types
import weakref
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from . import _script, _tasks
from ._contents import SCALARS, is_record, items_of
from ._native import Session, Slot, Trail, Watch
from ._reach import Reach
from ._trials import Gate, Subject, for_a_cache, outcome_of
from ._variables import ANY_READER, END, Outer

# The results of this many calls are compared for one trial.
_MOST_CALLS = 16
_MOST_SEARCHED = 1000
# With these, a function may return something else on each node, whatever its variables are.
_UNSET = {"empty", "empty_like"}


class _Call(NamedTuple):
    args: tuple[Any, ...]
    keywords: dict[str, Any]
    # Of its result, before a task could change that.
    digest: int


def uses(caches: list[Any]) -> list[tuple[int, int]]:
    """How often each has been hit and missed."""
    return [cache.cache_info()[:2] for cache in caches]


class Caches:
    """Those of one flow, on a node."""

    def __init__(self, session: Session) -> None:
        self._session = session
        # What all nodes call a cache, or an object that its function may be given, by its id.
        self._names: dict[int, tuple[weakref.ref[Any], str]] = {}
        # What stand-ins have made, and must not free: its clean-up may remove a folder that the script's own uses.
        self._kept: list[object] = []

    def meet(self, caches: list[Any], outers: Iterable[Outer]) -> None:
        """A call has them in its reach."""
        owners = ((outer.place.owner, outer.variable.what) for outer in outers if is_record(outer.place.owner))
        named = [*((cache, _what(cache)) for cache in caches), *owners] if caches else []
        for number, (value, name) in enumerate(named):
            if not self._name(value):
                with contextlib.suppress(TypeError):
                    forget = functools.partial(self._names.pop, id(value))
                    self._names[id(value)] = weakref.ref(value, forget), f"{name}, {number} of call {Watch.now()}"

    def try_empty(self, subject: Subject, caches: list[Any], args: tuple[Any, ...], gate: Gate) -> None:
        """Runs a task that has just used these caches again, with what they remember and without."""
        # To call a function again may move a file or a cursor on, which can't be undone. Another cache may hold one.
        caches = [it for it in caches if not Reach({}).explore({}, [("", it.__wrapped__)]).caches.keys() - {id(it)}]
        if not caches or any(_may_hold_a_handle(outer.slot.value()) for outer in subject.outers):
            return
        with gate.closed():
            remembered = outcome_of(subject, args)
            for cache in caches:
                fresh, calls = self._outcome_without(subject, cache, args)
                # If fresh results agree, the script may have filled or changed the cache, as it does on every node.
                if fresh != remembered and fresh != self._outcome_without(subject, cache, args)[0]:
                    raise for_a_cache(subject, cache)
                self._note(subject, cache, calls)

    def _outcome_without(self, subject: Subject, cache: Any, args: tuple[Any, ...]) -> tuple[object, list[_Call]]:
        calls: list[_Call] = []

        @functools.wraps(cache, assigned=("__name__",))
        def recorded(*given: Any, **keywords: Any) -> Any:
            result = cache.__wrapped__(*given, **keywords)
            # The task must see no exception that comes of looking into the result.
            with contextlib.suppress(Exception):
                self._kept += _with_clean_ups(result)
                if len(calls) < _MOST_CALLS:
                    calls.append(_Call(given, keywords, _digest(result)))
            return result

        stand_in = functools.lru_cache(**cache.cache_parameters())(recorded)
        stand_in.__wrapped__ = cache.__wrapped__
        places = [outer for outer in subject.outers if outer.place.keys and outer.slot.value() is cache]
        return outcome_of(subject, args, dict.fromkeys(places, stand_in)), calls

    def note_forgetful(self, caches: list[Any]) -> None:
        """A cache that has dropped a result may rightly have another for the same arguments later."""
        for cache in caches:
            if (info := cache.cache_info()).currsize == info.maxsize and info.misses > info.currsize:
                self._session.note_variable(_what(cache), cleared=ANY_READER)

    def _note(self, subject: Subject, cache: Any, calls: list[_Call]) -> None:
        self.note_forgetful([cache])
        digests: dict[int, int] = {}
        for args, keywords, digest in calls:
            key = self._key((cache, args, tuple(keywords.items())))
            # A temporary folder is another each time, and tasks change work space. Those may differ.
            with contextlib.suppress(Exception):
                if key is not None and _digest(cache(*args, **keywords)) == digest:
                    digests[_digest(key)] = digest
        if digests:
            readers = {ANY_READER: END} if self._may_be_stale(subject, cache, calls) else {}
            self._session.note_variable(_what(cache), digests=digests, readers=readers)

    def _may_be_stale(self, subject: Subject, cache: Any, calls: list[_Call]) -> bool:
        """Whether the script has changed what the function reads, and never empties a cache."""
        varying = [outer for outer in subject.read if outer.variable.trail.varies() and not outer.variable.changer]
        if not varying:
            return False
        given = [("", arg) for call in calls for arg in call.args if is_record(arg)]
        reach = Reach({}).explore({}, [("", cache.__wrapped__), *given])
        read = {(id(place.owner if place.keys else place.root), place.key()) for place in reach.places.values()}
        return (
            any((id(outer.owner()), outer.place.key()) in read for outer in varying)
            # What tasks have made may be this node's own folder.
            and not any((id(outer.owner()), outer.place.key()) in read for outer in subject.changed())
            and not (reach.attributes & _UNSET or _tasks.identities_named(reach.attributes))
            and not self._are_emptied
        )

    @functools.cached_property
    def _are_emptied(self) -> bool:
        return _script.mentions("cache_clear")

    def _name(self, value: object) -> str | None:
        reference, name = self._names.get(id(value), (None, None))
        return name if reference and reference() is value else None

    def _key(self, value: object) -> str | None:
        """Text that is the same on all nodes for arguments that a cache takes for the same."""
        if isinstance(value, tuple):
            parts = [self._key(part) for part in value]
            return None if None in parts else repr(parts)
        if value is None or isinstance(value, (*SCALARS, enum.Enum, np.dtype)):
            return f"{type(value).__name__} {_digest(value)}"
        return self._name(value)


def _may_hold_a_handle(value: object) -> bool:
    if isinstance(value, types.FunctionType | np.ndarray) or hasattr(type(value), "cache_clear"):
        return False
    # Any exception can come out of pickling, and all mean that the value is not just data.
    with contextlib.suppress(Exception):
        pickle.dumps(value, protocol=5, buffer_callback=lambda _: None)
        return False
    return True


def _with_clean_ups(value: object) -> list[object]:
    """It and the objects in it, if freeing them may run code."""
    found = [value]
    for item in found:
        parts = (part for _, part in items_of(item) if not isinstance(part, SCALARS))
        found += itertools.islice(parts, _MOST_SEARCHED - len(found))
    return [
        item for item in found if hasattr(type(item), "__del__") or any(map(_calls_back, weakref.getweakrefs(item)))
    ]


def _calls_back(reference: object) -> bool:
    return type(reference) is weakref.ref and isinstance(reference.__callback__, weakref.finalize)


def _what(cache: Any) -> str:
    line = cache.__wrapped__.__code__.co_firstlineno
    return f"what `{cache.__name__}` (line {line}) has remembered for the same arguments"


def _digest(value: object) -> int:
    return Slot(value, [], Trail()).digest()
