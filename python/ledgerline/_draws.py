"""Tries a cached function that reads a clock or draws numbers at its first use, before a save can hide its tasks.

Only a function that can have no effect is called again so early: it has plain values, and uses no file.
"""

import contextlib
import functools
import types
from typing import Any

import numpy as np

from ._caches import digest_of, remembered
from ._contents import SCALARS, is_generator
from ._names import names_in_code
from ._reach import Reach
from ._trials import Gate, Subject, for_a_cache, outcome_of

_DRAWS = {"time", "time_ns", "perf_counter", "monotonic", "now", "default_rng", "RandomState", "Random", "SeedSequence"}
_HARMLESS = {"", "builtins", "math", "time", "datetime", "random", "numpy"}
_EFFECTS = {"open", "print", "input", "eval", "exec", "__import__", "sleep", "empty", "empty_like", "ctypeslib"}


def try_drawn_caches(subject: Subject, args: tuple[Any, ...], gate: Gate) -> None:
    """Fails the run if a function gives something else each time, and a task's tiles depend on which it gets."""
    if not all(hasattr(cache, "cache_parameters") for cache in subject.caches):
        return
    names = [_names_if_harmless(cache) for cache in subject.caches]
    # With another draw, the task might give another cache new arguments.
    if None in names:
        return
    for cache, named in zip(subject.caches, names, strict=True):
        places = [outer for outer in subject.outers if outer.place.keys and outer.slot.value() is cache]
        if named and named & _DRAWS and _varies(cache):
            stand_in = functools.lru_cache(**cache.cache_parameters())(cache.__wrapped__)
            drawn_anew = outcome_of(subject, args, dict.fromkeys(places, stand_in))
            if not isinstance(drawn_anew, type) and drawn_anew != outcome_of(subject, args):
                raise for_a_cache(subject, cache)


def _names_if_harmless(cache: Any) -> set[str] | None:
    reach = Reach({}).explore({}, [("", cache.__wrapped__)])
    names = reach.attributes.union(*(names_in_code(code).globals for code in reach.codes))
    names |= {name[1:] for name in reach.libraries if name.startswith(".")}
    # A task that draws from a shared generator has been refused already.
    values = (place.value for place in reach.places.values())
    is_harmless = all(
        _is_plain(it) or is_generator(it) or isinstance(it, types.FunctionType | types.BuiltinFunctionType)
        for it in values
    )
    is_harmless &= {name.partition(".")[0] for name in reach.libraries} <= _HARMLESS
    return names if is_harmless and names.isdisjoint(_EFFECTS) else None


def _varies(cache: Any) -> bool:
    for key, result in list(remembered(cache).items())[:1]:
        mark = next((index for index, part in enumerate(key) if type(part) is object), len(key))
        args, named = key[:mark], key[mark + 1 :]
        with contextlib.suppress(Exception):
            keywords = dict(zip(named[::2], named[1::2], strict=True))
            again = (cache.__wrapped__(*args, **keywords) for _ in range(3))
            return _is_plain((args, named, result)) and len(set(map(digest_of, again))) > 1
    return False


def _is_plain(value: object) -> bool:
    if isinstance(value, tuple):
        return all(map(_is_plain, value))
    return value is None or isinstance(value, SCALARS) or (type(value) is np.ndarray and not value.dtype.hasobject)
