"""Has the nodes compare what the script's caches hold, so that none is stale on a node that used it only once."""

import collections
import contextlib
import enum
import functools
import gc
import types
import weakref
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from . import _script, _tasks
from ._contents import SCALARS, is_record
from ._native import Session, Slot, Trail, Watch
from ._reach import Reach
from ._trials import Subject, try_cache
from ._variables import ANY_READER, END, Outer

# This many of a cache's results are compared, and this many of a task's calls are made again.
_MOST_RESULTS, _MOST_CALLS = 256, 16
# With these, a function may return something else on each node, whatever its variables are.
_UNSET = {"empty", "empty_like"}


class _Call(NamedTuple):
    args: tuple[Any, ...]
    keywords: dict[str, Any]
    # Of its result, before a task could change that.
    digest: int


class Caches:
    """Those of one flow, on a node."""

    def __init__(self, session: Session) -> None:
        self._session = session
        # What all nodes call a cache, or an object that its function may be given, by its id.
        self._names: dict[int, tuple[weakref.ref[Any], str]] = {}
        # Each cache's misses at the last look, and how many looks its function has had.
        self._misses: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()
        self._looks: collections.Counter[str] = collections.Counter()
        # The results of each cache that tasks may have changed, with their first digests. They are compared singly.
        self._doubtful: dict[str, dict[str, int]] = collections.defaultdict(dict)
        # Each such result that the running task has been seen to make, by its id, with its digest at that moment.
        self._made: dict[int, tuple[object, int]] = {}

    def meet(self, caches: list[Any], outers: Iterable[Outer]) -> None:
        """A call has them in its reach."""
        owners = ((outer.place.owner, outer.variable.what) for outer in outers if is_record(outer.place.owner))
        named = [*((cache, _what(cache)) for cache in caches), *owners] if caches else []
        for number, (value, name) in enumerate(named):
            if not self._name(value):
                with contextlib.suppress(TypeError):
                    forget = functools.partial(self._names.pop, id(value))
                    self._names[id(value)] = weakref.ref(value, forget), f"{name}, {number} of call {Watch.now()}"

    def to_trace(self, caches: list[Any]) -> set[types.CodeType]:
        """The functions of those that are yet unused, or have given a result that a task could change."""
        return {
            cache.__wrapped__.__code__
            for cache in caches
            if self._looks[_what(cache)] < _MOST_RESULTS and (cache not in self._misses or self._doubtful[_what(cache)])
        }

    def note_made(self, result: object) -> None:
        """One of those functions returns it to a task, which must see no exception that comes of looking into it."""
        with contextlib.suppress(Exception):
            if len(self._made) < _MOST_RESULTS and not _is_fixed(result):
                self._made[id(result)] = result, digest_of(result)

    def note_news(self, caches: list[Any]) -> bool:
        """Notes what a task has added, so that a save of its work has that too. Says whether one has its first."""
        has_first = False
        for cache in caches:
            misses, before = cache.cache_info().misses, self._misses.get(cache)
            if misses and misses != before:
                self._misses[cache] = misses
                self._looks[_what(cache)] += 1
                looks = self._looks[_what(cache)]
                results = list(remembered(cache).items()) if looks <= _MOST_RESULTS else []
                self._note(cache, results[-max(misses - (before or 0), 1) :])
                has_first |= looks == 1
        self._made.clear()
        return has_first

    def note_results(self, caches: list[Any], is_last: bool = False) -> None:
        """Notes what each holds. That counts only once a node has shown that it must be alike."""
        for cache in caches:
            self._note(cache, list(remembered(cache).items()), is_last)

    def _note(self, cache: Any, results: list[tuple[tuple[Any, ...], object]], is_last: bool = False) -> None:
        """A save gets only digests of results as they were made: this process may not live to withdraw another."""
        info, doubtful = cache.cache_info(), self._doubtful[_what(cache)]
        for args, result in results[:_MOST_RESULTS]:
            with contextlib.suppress(Exception):
                if key := self._key((cache, args)):
                    what = _what_result(cache, key, result)
                    if id(result) in self._made:
                        doubtful.setdefault(what, self._made[id(result)][1])
                    if is_last or what in doubtful or _is_fixed(result):
                        digest = digest_of(result)
                        is_changed = not _is_fixed(result) and doubtful.setdefault(what, digest) != digest
                        cleared = ANY_READER if is_changed else None
                        self._session.note_variable(what, digests={digest_of(key): digest}, cleared=cleared)
        # One that has dropped a result may rightly have another for the same arguments.
        if info.currsize == info.maxsize and info.misses > info.currsize:
            self._clear([_what(cache), *doubtful])
            doubtful.clear()

    def _clear(self, whats: Iterable[str]) -> None:
        for what in whats:
            self._session.note_variable(what, cleared=ANY_READER)

    def try_stand_ins(self, subject: Subject, args: tuple[Any, ...]) -> None:
        """Runs a kept task with an empty stand-in for each cache that may be stale, to see what its function gives."""
        for cache in (cache for cache in subject.caches if hasattr(cache, "cache_parameters")):
            if cache.cache_info().currsize and self._may_be_stale(subject, cache):
                are_fresh = subject.ask(functools.partial(_results_that_are_fresh, subject, cache, args))
                # A temporary folder is another each time, and tasks change work space. Those may differ.
                if are_fresh and not all(are_fresh.values()):
                    self._clear([_what(cache)])
                elif are_fresh:
                    self._vouch(cache, {*are_fresh})

    def _vouch(self, cache: Any, fresh: set[int]) -> None:
        """For its results that can't change, and those with these ids."""
        whats = {_what(cache)}
        for args, result in remembered(cache).items():
            if id(result) in fresh and (key := self._key((cache, args))):
                whats.add(_what_result(cache, key, result))
        for what in whats:
            self._doubtful[_what(cache)].pop(what, None)
            self._session.note_variable(what, readers={ANY_READER: END})

    def finish(self) -> None:
        """A result may be work space, unless a stand-in has shown this node's to be as it was made."""
        self._clear(what for doubtful in self._doubtful.values() for what in doubtful)

    def _may_be_stale(self, subject: Subject, cache: Any) -> bool:
        """Whether the script has changed what the function reads, and never empties a cache."""
        varying = [outer for outer in subject.read if outer.variable.trail.varies() and not outer.variable.changer]
        if not varying:
            return False
        given = [("", arg) for args in list(remembered(cache))[:_MOST_RESULTS] for arg in args if is_record(arg)]
        reach = Reach({}).explore({}, [("", cache.__wrapped__), *given])
        read = {(id(place.owner if place.keys else place.root), place.key()) for place in reach.places.values()}
        return (
            any((id(outer.owner()), outer.place.key()) in read for outer in varying)
            # Another cache, or what tasks have made, may give it this node's own folder or handle.
            and not reach.caches.keys() - {id(cache)}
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
        # The mark before keywords, and the types in a typed cache's keys.
        if type(value) is object or isinstance(value, type):
            return getattr(value, "__qualname__", "keywords")
        if value is None or isinstance(value, (*SCALARS, enum.Enum, np.dtype)):
            return f"{type(value).__name__} {digest_of(value)}"
        return self._name(value)


def remembered(cache: Any) -> dict[tuple[Any, ...], object]:
    """A cache shows its table only to the garbage collector. Keywords and their values follow a mark."""
    parts, info = gc.get_referents(cache), cache.cache_info()
    tables = [it for it in parts if type(it) is dict and it is not vars(cache)]
    table = dict(tables[-1]) if tables and len(tables[-1]) == info.currsize else {}
    if info.maxsize is not None and table:
        # A bounded one shows each key, its result and the type of their link.
        link = type(next(iter(table.values())))
        threes = zip(parts, parts[1:], parts[2:], strict=False)
        results = {id(key): result for key, result, after in reversed(list(threes)) if after is link}
        table = {key: results[id(key)] for key in table if id(key) in results}
    return {key if isinstance(key, tuple) else (key,): result for key, result in table.items()}


def _results_that_are_fresh(subject: Subject, cache: Any, args: tuple[Any, ...]) -> dict[int, bool]:
    """For each result that a task uses, by its id: whether the function would give the same now."""
    calls: list[_Call] = []

    @functools.wraps(cache, assigned=("__name__",))
    def recorded(*given: Any, **keywords: Any) -> Any:
        result = cache.__wrapped__(*given, **keywords)
        if len(calls) < _MOST_CALLS:
            calls.append(_Call(given, keywords, digest_of(result)))
        return result

    stand_in = functools.lru_cache(**cache.cache_parameters())(recorded)
    stand_in.__wrapped__ = cache.__wrapped__
    places = [outer for outer in subject.outers if outer.place.keys and outer.slot.value() is cache]
    for outer in places:
        outer.assign(stand_in)
    _tasks.outcome(subject.body, args)
    for outer in places:
        outer.assign(cache)
    results = [cache(*call.args, **call.keywords) for call in calls]
    return {id(result): digest_of(result) == call.digest for result, call in zip(results, calls, strict=True)}


def try_those_that_vary(subject: Subject, args: tuple[Any, ...]) -> None:
    """Tries each cache whose function gives something else each time, as a clock does, before a save can hide that."""
    for cache in subject.caches:
        if hasattr(cache, "cache_parameters") and subject.ask(functools.partial(_varies, cache)):
            try_cache(subject, args, cache)


def _varies(cache: Any) -> bool:
    key = next(iter(remembered(cache)))
    mark = next((index for index, part in enumerate(key) if type(part) is object), len(key))
    args, named = key[:mark], key[mark + 1 :]
    keywords = dict(zip(named[::2], named[1::2], strict=True))
    return digest_of(cache.__wrapped__(*args, **keywords)) != digest_of(cache.__wrapped__(*args, **keywords))


def _what(cache: Any) -> str:
    line = cache.__wrapped__.__code__.co_firstlineno
    return f"what `{cache.__name__}` (line {line}) has remembered for the same arguments"


def _what_result(cache: Any, key: str, result: object) -> str:
    return _what(cache) + ("" if _is_fixed(result) else f" (result {digest_of(key):x})")


def _is_fixed(value: object) -> bool:
    return all(map(_is_fixed, value)) if isinstance(value, tuple) else isinstance(value, (*SCALARS, types.NoneType))


def digest_of(value: object) -> int:
    """For nodes to compare."""
    return Slot(value, [], Trail()).digest()
