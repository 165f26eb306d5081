"""Takes the values of outer variables apart, to digest them, and to put them back as they were."""

import collections
import contextlib
import copyreg
import dataclasses
import functools
import os
import pickle
import random
import sys
import sysconfig
import types
import weakref
from collections.abc import ItemsView, Iterator, KeysView, ValuesView
from pathlib import Path
from typing import Any

import numpy as np

from . import _values

CONTAINERS = (dict, list, set, collections.deque, bytearray)
_SCALARS = (int, float, complex, str, bytes, np.generic)
_CODE = (type, types.FunctionType, types.BuiltinFunctionType, types.ModuleType, np.ufunc)
_LIBRARIES = (sysconfig.get_path("stdlib"), f"{Path(__file__).parent}/")
# A snapshot leaves out larger arrays, and items beyond this many.
_LARGEST_ARRAY, _MOST_ITEMS = 64 << 20, 100_000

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
    return bool(file.startswith(_LIBRARIES)) or "/site-packages/" in file or "/dist-packages/" in file


def is_record(value: object) -> bool:
    """Whether it is an object whose attributes are the script's own variables."""
    kind = type(value)
    if kind is types.SimpleNamespace or (kind.__module__, kind.__name__) == ("argparse", "Namespace"):
        return True
    is_plain = not isinstance(value, (*CONTAINERS, *_SCALARS, *_CODE, tuple, frozenset, np.ndarray))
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


def parts(value: Any, local: bool, for_saves: bool = False) -> object:
    """Simpler values that say what one holds: for this node alone if `local`, or else for nodes to compare."""
    kind = type(value)
    if isinstance(value, np.ndarray):
        data = np.asarray(value)
        mask = getattr(value, "_mask", None)
        return (data.tolist() if data.dtype.hasobject or data.dtype.kind == "T" else _values.checksum(data)), mask
    if isinstance(value, (*_SCALARS, range)):
        return hex(value) if isinstance(value, int) else ascii(value)
    if isinstance(value, types.FunctionType):
        code = value.__code__
        if for_saves:
            return value.__qualname__, code.co_names, [it for it in code.co_consts if isinstance(it, int | float)]
        return value.__qualname__, code.co_names, code.co_firstlineno, code.co_code, _constants(code)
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
        return fields(value)
    return kind.__name__ if id(value) in _HANDLES else _pickled_parts(value)


def _pickled_parts(value: Any) -> object:
    # Any exception can come out of pickling, and all mean that the value is no data.
    with contextlib.suppress(Exception):
        if type(value) not in _DATA:
            pickle.dumps(value, protocol=5, buffer_callback=lambda _: None)
            _DATA.add(type(value))
        reduced = value.__reduce_ex__(4)
        return [list(part) if isinstance(part, Iterator) else part for part in reduced[1:5]]
    with contextlib.suppress(TypeError):
        _HANDLES[id(value)] = value
    return type(value).__name__


def _constants(code: types.CodeType) -> list[object]:
    return [it for it in code.co_consts if isinstance(it, (*_SCALARS, tuple))]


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
    elif _has_fields(value):
        yield from fields(value).items()


def _has_fields(value: object) -> bool:
    return is_record(value) or type(value) in _DATA


class Snapshot:
    """A value as it is now."""

    def __init__(self, value: object) -> None:
        self.value = value
        # Each number, text and generator's state, by the keys that lead to it.
        self._scalars: dict[tuple[object, ...], bytes] = {}
        self._copies: list[tuple[Any, Any]] = []
        found: list[tuple[tuple[object, ...], Any, bool]] = [((), value, True)]
        seen = set()
        for path, item, is_scripts in found:
            if is_generator(item) or isinstance(item, Iterator):
                with contextlib.suppress(Exception):
                    self._scalars[path] = pickle.dumps(parts(item, local=True))
            elif isinstance(item, _SCALARS):
                # A library's object may keep counts of its own.
                if is_scripts:
                    self._scalars[path] = repr(parts(item, local=True)).encode()
            elif id(item) not in seen and len(found) < _MOST_ITEMS:
                seen.add(id(item))
                self._copy(item)
                is_scripts &= isinstance(item, (*CONTAINERS, tuple)) or is_record(item)
                # A list of floats is a work array like any other.
                if not (isinstance(item, list) and all(isinstance(part, float) for part in item)):
                    found += [((*path, key), part, is_scripts) for key, part in items_of(item)]

    def _copy(self, item: Any) -> None:
        if isinstance(item, np.ndarray):
            if item.flags.writeable and item.nbytes <= _LARGEST_ARRAY and not _values.is_mapped(item):
                self._copies.append((np.asarray(item), np.array(item)))
        elif isinstance(item, CONTAINERS):
            self._copies.append((item, list(item.items()) if isinstance(item, dict) else list(item)))
        elif _has_fields(item) and isinstance(getattr(item, "__dict__", None), dict):
            self._copy(item.__dict__)

    def overwrites(self, earlier: "Snapshot") -> bool:
        """Whether a number, a text or a generator's state has been replaced since. To add one is to fill a cache."""
        return any(self._scalars.get(path, old) != old for path, old in earlier._scalars.items())

    def restore(self) -> None:
        """Gives the value's arrays and containers the contents that they had."""
        for item, copy in self._copies:
            if isinstance(item, np.ndarray):
                if item.shape == copy.shape and item.flags.writeable:
                    np.copyto(item, copy)
                continue
            item.clear()
            if isinstance(item, dict):
                for key, part in copy:
                    item[key] = part
            else:
                (item.update if isinstance(item, set) else item.extend)(copy)
