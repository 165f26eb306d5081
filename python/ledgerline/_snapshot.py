"""Keeps the contents of a value, to put them back for a trial."""

import contextlib
import pickle
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _libraries, _values
from ._contents import CONTAINERS, SCALARS, has_fields, is_generator, is_record, items_of, parts
from ._large_copy import LargeCopy

# A snapshot keeps no larger array in memory, and leaves out items beyond this many.
LARGEST_ARRAY, _MOST_ITEMS = 64 << 20, 100_000


class Snapshot:
    """A value as it is now. Large arrays are left out, unless it is `with_large` ones."""

    def __init__(self, value: object, exists: bool = True, with_large: bool = False) -> None:
        self.value, self.exists, self._with_large = value, exists, with_large
        self.has_library_objects = self.is_partial = False
        # Each number, text and generator's state, by the keys that lead to it.
        self._scalars: dict[tuple[object, ...], bytes] = {}
        self._copies: list[tuple[Any, Any]] = []
        # The ids of the arrays, and the tables, that are not inside a library's object.
        self._scripts: set[int] = set()
        self.tables: list[object] = []
        found: list[tuple[tuple[object, ...], Any, bool]] = [((), value, True)]
        seen = set()
        for path, item, is_scripts in found:
            if is_generator(item) or isinstance(item, Iterator):
                with contextlib.suppress(Exception):
                    self._scalars[path] = pickle.dumps(parts(item, local=True))
            elif isinstance(item, SCALARS):
                # A library's object may keep counts of its own.
                if is_scripts:
                    self._scalars[path] = repr(parts(item, local=True)).encode()
            elif len(found) >= _MOST_ITEMS:
                self.is_partial = True
            elif id(item) not in seen:
                seen.add(id(item))
                self._copy(item, is_scripts)
                if is_scripts and _libraries.is_table(item):
                    self.tables.append(item)
                is_scripts &= isinstance(item, (*CONTAINERS, tuple)) or is_record(item)
                self.has_library_objects |= not (is_scripts or item is None or callable(item) or _is_array(item))
                # A list of floats is a work array like any other.
                if not (isinstance(item, list) and all(isinstance(part, float) for part in item)):
                    found += [((*path, key), part, is_scripts) for key, part in items_of(item)]

    def _copy(self, item: Any, is_scripts: bool = False) -> None:
        if isinstance(item, np.ndarray):
            array, is_large = np.asarray(item), item.nbytes > LARGEST_ARRAY
            if (is_large and not self._with_large) or _values.is_mapped(item):
                self.is_partial = True
            elif item.flags.writeable:
                is_bytes = not array.dtype.hasobject and array.dtype.kind != "T"
                self._copies.append((array, LargeCopy(array) if is_large and is_bytes else np.array(array)))
                if is_scripts:
                    self._scripts.add(id(array))
        elif isinstance(item, CONTAINERS):
            self._copies.append((item, list(item.items()) if isinstance(item, dict) else list(item)))
        elif has_fields(item) and isinstance(getattr(item, "__dict__", None), dict):
            self._copy(item.__dict__)

    def small_arrays(self) -> list[tuple[NDArray[Any], NDArray[Any]]]:
        """Those that can be written, each with its copy."""
        return [(item, copy) for item, copy in self._copies if isinstance(copy, np.ndarray)]

    def scripts_arrays(self) -> list[tuple[NDArray[Any], NDArray[Any]]]:
        """The same, less those inside a library's object, which may hold anything."""
        return [(item, copy) for item, copy in self.small_arrays() if id(item) in self._scripts]

    def overwrites(self, earlier: "Snapshot") -> bool:
        """Whether a number, a text or a generator's state has been replaced since. To add one is to fill a cache."""
        return any(self._scalars.get(path, old) != old for path, old in earlier._scalars.items())

    def restore(self) -> None:
        """Gives the value's arrays and containers the contents that they had."""
        for item, copy in self._copies:
            if isinstance(item, np.ndarray):
                if item.shape == copy.shape and item.flags.writeable:
                    copy.restore(item) if isinstance(copy, LargeCopy) else np.copyto(item, copy)
            else:
                item.clear()
                if isinstance(item, dict):
                    item.update(dict(copy))
                else:
                    (item.update if isinstance(item, set) else item.extend)(copy)


def _is_array(value: object) -> bool:
    return type(value) is np.ndarray
