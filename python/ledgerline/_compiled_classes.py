"""What the classes that Numba's `jitclass` compiles have in them."""

import functools
import weakref
from typing import Any

import numpy as np

from ._native import Slot, Trail
from ._unset import may_be_unset

_PLAIN = ("Boolean", "Integer", "Float", "Complex", "Array")


def methods(kind: type) -> list[tuple[str, object]]:
    """The methods and properties of such a class, or of the class of its objects, with their names."""
    if (compiled := _numbas_type(kind)) is None:
        return []
    properties = [(name, method) for name, both in compiled.jit_props.items() for method in both.values()]
    return [*compiled.jit_methods.items(), *compiled.jit_static_methods.items(), *properties]


def fields(kind: type) -> dict[str, bool]:
    """Its objects', and whether each is a number or an array. To look at any other before it is set may crash."""
    kinds = getattr(_numbas_type(kind), "struct", {})
    return {name: type(kind).__name__ in _PLAIN for name, kind in kinds.items()}


class Numbers:
    """The numbers that many such objects hold now."""

    def __init__(self, objects: list[object]) -> None:
        self.by_field: dict[str, list[object]] = {}
        for it in objects:
            for name in (name for name, is_plain in fields(type(it)).items() if is_plain):
                if not isinstance(value := getattr(it, name), np.ndarray):
                    self.by_field.setdefault(name, []).append(value)


class Field:
    """A field of whichever such object a variable holds. It acts like a plain attribute, by the name of `value`."""

    def __init__(self, root: object, keys: tuple[str, ...], name: str) -> None:
        self.owner, self._name = Slot(root, list(keys), Trail()), name
        # Numba may give another view of an array at each look. The first is kept, and keeps its memory from reuse.
        self._view: Any = None
        self._is_set = False

    @property
    def value(self) -> object:
        """The number, or the array unless some of it may be unset."""
        owner = self.owner.value()
        found = getattr(owner, self._name) if _is_plain(type(owner), self._name) else None  # type: ignore[arg-type]
        if not isinstance(found, np.ndarray):
            return found
        if self._view is None or _layout(found) != _layout(self._view):
            self._view, self._is_set = found, not may_be_unset(found)
        return self._view if self._is_set else None

    @value.setter
    def value(self, value: object) -> None:
        if value is not None:
            setattr(self.owner.value(), self._name, value)


_FIELDS: weakref.WeakValueDictionary[object, Field] = weakref.WeakValueDictionary()


def field(root: object, keys: tuple[str, ...], name: str) -> Field:
    """The same object for the same place, for as long as that is watched."""
    return _FIELDS.setdefault((id(root), keys, name), Field(root, keys, name))


@functools.lru_cache(maxsize=256)
def _is_plain(kind: type, name: str) -> bool:
    return fields(kind).get(name, False)


def _layout(array: Any) -> object:
    return array.size and array.__array_interface__["data"], array.shape, array.strides, array.dtype


def _numbas_type(kind: type) -> Any:
    compiled = vars(kind).get("class_type", vars(kind).get("_numba_type_"))
    return compiled if hasattr(compiled, "jit_methods") else None
