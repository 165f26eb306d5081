"""Keeps NumPy from taking a cell's row and column for a layer and a row."""

import io
import pickle
import re
from collections.abc import Callable
from typing import Any

import numpy as np

# An index stays a plain pair, which suits one layer. So it is known by its identity.
_INDICES: dict[tuple[int, int], tuple[int, int]] = {}
_IDS: set[int] = set()
# How a tuple of two whole numbers ends in a pickle.
_A_PAIR = re.compile(rb"(K.|M..|J....)\x86", re.DOTALL)


def index_in_layer(row: int, col: int) -> tuple[int, int]:
    """The index of a cell of a grid with layers."""
    index = _INDICES.setdefault((row, col), (row, col))
    _IDS.add(id(index))
    return index


def guarded(body: Callable[..., Any], places: list[int]) -> Callable[..., Any]:
    """What runs a call's tasks, whose arguments at `places` are blocks with layers. An index may come by any way."""
    if not _INDICES:
        return body
    return lambda *args: body(*(arg.view(Layers) if at in places else arg for at, arg in enumerate(args)))


def pickled(value: object) -> bytes:
    """A pickle from which the indices in a value come back as themselves."""
    plain = pickle.dumps(value, protocol=5)
    if not (_INDICES and _A_PAIR.search(plain)):
        return plain
    _Pickler(file := io.BytesIO(), protocol=5).dump(value)
    return pickle.dumps(_Pickled(file.getvalue()), protocol=5)


class _Pickler(pickle.Pickler):
    def persistent_id(self, value: Any) -> list[int] | None:
        return list(value) if id(value) in _IDS else None


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, index: list[int]) -> tuple[int, int]:
        return index_in_layer(*index)


class _Pickled(bytes):
    def __reduce__(self) -> tuple[Any, ...]:
        return _load, (bytes(self),)


def _load(data: bytes) -> object:
    return _Unpickler(io.BytesIO(data)).load()


class Layers(np.ndarray[Any, Any]):
    """A block with all its layers. Its parts, and what is computed from it, are plain arrays."""

    def __getitem__(self, key: Any) -> Any:
        return self.view(np.ndarray)[self._in_all_layers(key)]

    def __setitem__(self, key: Any, value: Any) -> None:
        self.view(np.ndarray)[self._in_all_layers(key)] = value

    def __array_wrap__(self, array: Any, *_: Any) -> Any:
        return array if array.ndim else array[()]

    def _in_all_layers(self, key: Any) -> Any:
        is_a_cells = id(key) in _IDS and self.shape == getattr(self.base, "shape", None)
        return (slice(None), *key) if is_a_cells else key
