"""Pickles the arguments that `_kinds` leaves, and refuses a generator or an iterator from which several tasks draw."""

import collections
import contextlib
import datetime
import enum
import functools
import io
import itertools
import os
import pickle
import random
import sys
import types
from collections.abc import Callable, Collection, Iterator
from pathlib import PurePath
from typing import Any

import numpy as np

from . import _libraries
from ._contents import SCALARS, is_own, is_record, items_of
from ._local import Local
from ._native import without_mirror

_BY_NAME: Any = (type, types.FunctionType, type(functools.cache(int)))
# It makes no difference whether two of these are one object.
_VALUES: Any = (*SCALARS, *_BY_NAME, types.NoneType, types.BuiltinFunctionType, types.MethodType, np.ufunc, np.dtype)
_VALUES += (tuple, frozenset, range, slice, enum.Enum, PurePath, datetime.date, datetime.timedelta, Local)


class _Pickler(pickle.Pickler):
    """Pickles without the memo, so that the bytes don't depend on which texts happen to be the same object.

    Bytes that are `for_hash` leave out the noise: what libraries' objects hold that is no data, and differs by process.
    """

    def __init__(self, value: object, for_hash: bool = False) -> None:
        file = io.BytesIO()
        super().__init__(file, protocol=5)
        self.fast = True
        self.generators: list[object] = []
        # The script's functions and classes, which are pickled by name, and whether it holds each or its objects.
        self.code: dict[object, bool] = {}
        self.has_noise, self._for_hash = False, for_hash
        self.dump(value)
        self.data = file.getvalue()

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, _BY_NAME):
            if is_own(value.__module__):
                self.code.setdefault(value, True)
        elif isinstance(value, Local):
            self.code[value] = True
        elif isinstance(value, types.MethodType):
            self.reducer_override(value.__func__)
        elif is_own(type(value).__module__):
            self.code.setdefault(type(value), False)
        is_numpy = type(value).__module__.startswith("numpy.random")
        if isinstance(value, random.Random | Iterator) or (
            is_numpy and isinstance(value, np.random.RandomState | np.random.BitGenerator)
        ):
            self.generators.append(value)
        data = [] if is_numpy and _is_unseeded(value) else _libraries.data_of_argument(value)
        self.has_noise |= data is not None
        return (list, ([type(value).__name__, data],)) if data is not None and self._for_hash else NotImplemented


class _LinkingPickler(_Pickler):
    """Gives the number of an object that can change, when it meets that again. Its bytes are only for the hash."""

    def __init__(self, value: object, for_hash: bool = False) -> None:
        self._met: dict[int, tuple[int, object]] = {}
        super().__init__(value, for_hash)

    def persistent_id(self, value: object) -> int | None:
        if id(value) in self._met:
            return self._met[id(value)][0]
        if not isinstance(value, _VALUES):
            self._met[id(value)] = len(self._met), value
        return None


def _pickler_of(value: object, for_hash: bool = False) -> _Pickler:
    if not _holds_an_object_twice(value):
        # A library's object may have a cycle inside it.
        with contextlib.suppress(ValueError, RecursionError):
            return _Pickler(value, for_hash)
    return _LinkingPickler(value, for_hash)


def _holds_an_object_twice(value: object) -> bool:
    """In the script's own containers and objects."""
    found, met = [value], set()
    for item in found:
        if not isinstance(item, _VALUES):
            if id(item) in met:
                return True
            met.add(id(item))
        if isinstance(item, dict):
            parts: Collection[Any] = [*item, *item.values()]
        elif isinstance(item, list | tuple | set | frozenset | collections.deque):
            parts = item
        else:
            is_open = not isinstance(item, _VALUES) and is_record(item)
            parts = [part for _, part in items_of(item)] if is_open else ()
        while (kinds := {*map(type, parts)}) == {tuple}:
            parts = list(itertools.chain.from_iterable(parts))
        found += () if kinds <= {int, float, str} else parts
    return False


def _is_unseeded(generator: object) -> bool:
    """Whether it is NumPy's own, as each of SciPy's distributions holds it, and as the process began it."""
    own: Any = np.random.random.__self__  # type: ignore[attr-defined]
    return (generator is own or generator is own._bit_generator) and own._bit_generator._seed_seq is not None


def _state(generator: object) -> bytes:
    return _Pickler(generator).data


class _Use:
    """One state of one of the script's generators, and how many tasks have been given it."""

    def __init__(self, generator: object) -> None:
        self.generator, self.state, self.tasks = generator, _state(generator), 0
        self.is_unseeded = type(generator).__module__.startswith("numpy.random") and _is_unseeded(generator)

    def may_not_be_drawn_from(self) -> bool:
        return self.tasks > 1 or self.is_unseeded


class _Uses:
    """The last use of each generator that the script still holds."""

    def __init__(self) -> None:
        self._by_id: dict[int, _Use] = {}
        self._limit = 64

    def of(self, generator: object) -> _Use:
        if len(self._by_id) > self._limit:
            # The record holds one reference, and the call another.
            self._by_id = {key: use for key, use in self._by_id.items() if sys.getrefcount(use.generator) > 2}
            self._limit = 64 + 2 * len(self._by_id)
        now, last = _Use(generator), self._by_id.get(id(generator))
        self._by_id[id(generator)] = use = last if last and last.state == now.state else now
        return use


_USES = _Uses()


class Generators:
    """Those in one argument. Each task gets a copy, so all would draw the same values."""

    def __init__(self, generators: list[object]) -> None:
        self._uses = [_USES.of(generator) for generator in generators]

    def give(self, tasks: int) -> None:
        """Notes that more tasks get the argument."""
        for use in self._uses:
            use.tasks += tasks

    def check_for(self, copy: object) -> Callable[[], None]:
        """What to call when a kernel has had `copy`."""
        shared = any(use.may_not_be_drawn_from() for use in self._uses)
        found = zip(self._uses, _pickler_of(copy).generators, strict=False) if shared else ()
        before = [(generator, _state(generator)) for use, generator in found if use.may_not_be_drawn_from()]

        def check() -> None:
            if any(_state(generator) != state for generator, state in before):
                raise RuntimeError(
                    "the kernel draws from a generator that other tasks are given too, or that has no seed. Each gets "
                    "a copy, so all on a node would draw the same values. Pass a seed, as in "
                    "`np.random.default_rng([member, step])`"
                )

        return check


def pickle_argument(value: object) -> tuple[bytes, bytes, Generators | None, list[tuple[object, bool]]]:
    """The bytes of the kernel's copy of an argument, those for the walk's hash, and its generators and code."""
    pickler = _pickler_of(value)
    hashed = type(pickler)(value, for_hash=True).data if pickler.has_noise else pickler.data
    is_flat = type(value) is np.ndarray and not value.dtype.hasobject
    copy = pickler.data if is_flat else pickle.dumps(value, protocol=5)
    return copy, hashed, Generators(pickler.generators) if pickler.generators else None, [*pickler.code.items()]


def pickle_as_submitted(value: object) -> bytes | None:
    """The same bytes as on the submitter's machine, if the argument holds paths of a cluster machine's own."""
    paths: list[object] = []
    kept: list[object] = []

    class Finder(pickle.Pickler):
        def persistent_id(self, item: Any) -> int | None:
            if type(item).__module__.startswith("numpy.random") and _is_unseeded(item):
                kept.append(item)
                return -len(kept)
            if type(item) in (str, bytes) or isinstance(item, PurePath):
                given = item.encode(errors="surrogatepass") if type(item) is str else os.fsencode(item)
                if (submitted := without_mirror(given)) != given:
                    paths.append(submitted if type(item) is bytes else type(item)(submitted.decode()))
                    return len(paths) - 1
            return None

    class Replacer(pickle.Unpickler):
        def persistent_load(self, index: int) -> object:
            return paths[index] if index >= 0 else kept[-index - 1]

    file = io.BytesIO()
    Finder(file, protocol=5).dump(value)
    return _pickler_of(Replacer(io.BytesIO(file.getvalue())).load(), for_hash=True).data if paths else None
