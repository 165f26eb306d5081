"""Takes the values of outer variables apart, to digest them."""

import collections
import contextlib
import contextvars
import copyreg
import dataclasses
import functools
import os
import pickle
import random
import sys
import sysconfig
import threading
import types
import weakref
from collections.abc import ItemsView, Iterator, KeysView, ValuesView
from pathlib import Path, PurePath
from typing import Any

import numpy as np

from . import _libraries, _values
from ._local import Local

CONTAINERS = (dict, list, set, collections.deque, bytearray)
SCALARS = (int, float, complex, str, bytes, np.generic)
_CODE = (type, types.FunctionType, types.BuiltinFunctionType, types.ModuleType, np.ufunc)
_LIBRARIES = (sysconfig.get_path("stdlib"), f"{Path(__file__).parent}/")

# The installed packages in which the script's kernels are defined.
OWN_PACKAGES = {"__main__"}
# The libraries' classes of which an object could be pickled. One that can't stands for a file, a lock or the like.
_DATA: set[type] = set()
_HANDLES: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def is_own(module: str | None) -> bool:
    """Whether a module is the script's, and not a library."""
    return module is None or module.partition(".")[0] in OWN_PACKAGES or not _is_installed(module)


@functools.cache
def _is_installed(module: str) -> bool:
    if module not in sys.modules:
        return False
    file = getattr(sys.modules[module], "__dict__", {}).get("__file__")
    if not file:
        return module.partition(".")[0] in sys.stdlib_module_names or "." in module
    return is_installed_file(file)


def is_installed_file(file: str) -> bool:
    """Whether a module's file is a library's."""
    return file.startswith(_LIBRARIES) or "/site-packages/" in file or "/dist-packages/" in file


def is_namespace(kind: type) -> bool:
    """Whether it is one of Python's own classes whose objects hold only what the script gives them."""
    return kind is types.SimpleNamespace or (kind.__module__, kind.__name__) == ("argparse", "Namespace")


def is_record(value: object) -> bool:
    """Whether it is an object whose attributes are the script's own variables."""
    kind = type(value)
    if is_namespace(kind):
        return True
    is_plain = not isinstance(value, (*CONTAINERS, *SCALARS, *_CODE, tuple, frozenset, np.ndarray))
    is_python = all(base is object or base.__flags__ & 1 << 9 for base in kind.__mro__)
    return is_plain and is_python and (is_own(kind.__module__) or dataclasses.is_dataclass(kind))


def fields(value: object) -> dict[str, Any]:
    """An object's own attributes."""
    slots = {name: getattr(value, name, None) for name in copyreg._slotnames(type(value))}  # type: ignore[attr-defined]
    return slots | dict(getattr(value, "__dict__", {}))


def is_generator(value: object) -> bool:
    """Whether it is a random generator."""
    kinds = sys.modules.get("numpy.random")
    if type(value).__module__.startswith("numpy.random") and kinds:
        return isinstance(value, kinds.Generator | kinds.RandomState | kinds.BitGenerator)
    return isinstance(value, random.Random)


def is_fixed(value: object) -> bool:
    """Whether its digest can't change. In doubt, it can."""
    if isinstance(value, np.ndarray):
        is_locked = not (value.flags.writeable or value.dtype.hasobject or hasattr(value, "_mask"))
        return is_locked and (is_fixed(value.base) or getattr(value, "mode", None) == "r")
    if isinstance(value, tuple | frozenset):
        return all(map(is_fixed, value))
    if id(value) in _HANDLES:
        return not _arrays_in(value)
    is_wrapper = callable(value) and isinstance(getattr(value, "__dict__", {}).get("__wrapped__"), types.FunctionType)
    kinds = *SCALARS, *_CODE, types.NoneType, range, np.dtype, PurePath
    return is_wrapper or (isinstance(value, kinds) and not isinstance(value, np.void))


def parts(value: Any, local: bool, for_saves: bool = False) -> object:
    """Simpler values that say what one holds: for this node alone if `local`, or else for nodes to compare."""
    kind = type(value)
    if isinstance(value, np.ndarray):
        data = np.asarray(value)
        mask = getattr(value, "_mask", None)
        return (data.tolist() if data.dtype.hasobject or data.dtype.kind == "T" else _values.checksum(data)), mask
    if isinstance(value, (*SCALARS, range)):
        return hex(value) if isinstance(value, int) else ascii(value)
    if isinstance(value, types.FunctionType):
        code = value.__code__
        if for_saves:
            return value.__qualname__, code.co_names, [it for it in code.co_consts if isinstance(it, int | float)]
        return value.__qualname__, code.co_names, code.co_firstlineno, code.co_code, _constants(code)
    if kind is Local:
        return value.__qualname__
    if callable(value) and isinstance(wrapped := getattr(value, "__dict__", {}).get("__wrapped__"), types.FunctionType):
        # A wrapper such as Numba's keeps what it has compiled.
        return wrapped.__qualname__ if for_saves else wrapped
    if isinstance(value, _CODE):
        return getattr(value, "__qualname__", value.__name__)
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, set | frozenset | collections.deque):
        return list(value)
    if is_generator(value):
        # Python and NumPy seed theirs anew in each process, and libraries hold them. A task's draw from one is refused.
        return _generator_state(value) if local or not (for_saves or _is_the_processes(value)) else None
    # Views can't be pickled, but are data.
    if isinstance(value, KeysView | ValuesView | ItemsView | types.MappingProxyType) and not for_saves:
        return dict(value) if isinstance(value, types.MappingProxyType) else list(value)
    if isinstance(value, memoryview) and not for_saves:
        # It may have been released.
        with contextlib.suppress(ValueError):
            return np.asarray(value)
    if isinstance(value, types.GeneratorType):
        frame = value.gi_frame
        return frame and [frame.f_lasti, dict(frame.f_locals)]
    if is_record(value):
        is_whole = for_saves or is_own(kind.__module__)
        return fields(value) if is_whole else _libraries.without_cached_properties(value, fields(value))
    if isinstance(value, threading.local | contextvars.ContextVar) and not for_saves:
        return vars(value) if isinstance(value, threading.local) else [value.get(None)]
    if not (local or for_saves) and (hidden := _libraries.hidden_data_of(value)):
        return hidden
    if id(value) in _HANDLES:
        return _handles_parts(value, for_saves)
    return _libraries.data_of(value, for_saves) or _pickled_parts(value, for_saves)


def _pickled_parts(value: Any, for_saves: bool) -> object:
    # Any exception can come out of pickling, and all mean that the value is no data.
    with contextlib.suppress(Exception):
        if type(value) not in _DATA:
            pickle.dumps(value, protocol=5, buffer_callback=lambda _: None)
            _DATA.add(type(value))
        reduced = [list(part) if isinstance(part, Iterator) else part for part in value.__reduce_ex__(4)[1:5]]
        if not (for_saves or is_own(type(value).__module__)):
            reduced[1:2] = [_libraries.without_caches(value, reduced[1] if reduced[1:] else None)]
        return _libraries.without_tokens(reduced) if type(value).__module__.startswith("dask.") else reduced
    with contextlib.suppress(TypeError):
        _HANDLES[id(value)] = value
    return _handles_parts(value, for_saves)


def _handles_parts(value: object, for_saves: bool) -> object:
    """Its numbers may be descriptors or ids, which differ between nodes. Its arrays are data."""
    return type(value).__name__ if for_saves else (type(value).__name__, _arrays_in(value))


def _arrays_in(value: object) -> dict[str, object]:
    attributes = getattr(value, "__dict__", None)
    items = list(attributes.items()) if type(attributes) is dict else []
    return {name: part for name, part in items if isinstance(part, np.ndarray)}


def _constants(code: types.CodeType) -> list[object]:
    return [it for it in code.co_consts if isinstance(it, (*SCALARS, tuple))]


def _is_the_processes(generator: object) -> bool:
    owners = [sys.modules[name].random.__self__ for name in ("random", "numpy.random") if name in sys.modules]
    return any(generator is owner or generator is getattr(owner, "_bit_generator", None) for owner in owners)


def _generator_state(generator: Any) -> object:
    if isinstance(generator, random.SystemRandom):
        return None
    if isinstance(generator, random.Random):
        return hash(generator.getstate()[1])
    bits = getattr(generator, "bit_generator", None) or getattr(generator, "_bit_generator", generator)
    return pickle.dumps(bits.state)


def items_of(value: Any) -> Iterator[tuple[object, object]]:
    """What a container or an object holds, each with its key."""
    if isinstance(value, dict):
        yield from list(value.items())
    elif isinstance(value, list | tuple | collections.deque):
        yield from enumerate(list(value))
    elif has_fields(value):
        yield from fields(value).items()
    elif id(value) in _HANDLES:
        yield from _arrays_in(value).items()


def has_fields(value: object) -> bool:
    """Whether its attributes are data."""
    return is_record(value) or type(value) in _DATA or isinstance(value, threading.local)
