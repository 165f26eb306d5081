"""Finds the outer variables that some code names, also through the script's functions, objects and modules."""

import contextlib
import dis
import enum
import functools
import gc
import importlib
import inspect
import operator
import os
import re
import types
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np

from . import _compiled_classes, _receivers
from ._contents import CONTAINERS, fields, is_generator, is_own, is_record, items_of
from ._libraries import is_data_of_a_base
from ._local import Local
from ._names import (
    ALL_ATTRIBUTES,
    HOUSEKEEPING,
    Names,
    assigned_in,
    assigned_on_globals,
    attributes_in,
    names_in_code,
    names_of,
    only_written,
    used_by_bases,
)
from ._native import Kernel
from ._seldom import SELDOM_MEANT
from ._source import inner, nested

_DEEPEST, _MOST_SEARCHED = 8, 10_000
# Each field of these is looked at around every task. Of a container's others, the first numbers are compared.
_MOST_COMPILED = 16


class Place(NamedTuple):
    """Where a value is found: under a key of a dict or else an attribute, and so on along the keys."""

    root: object
    keys: tuple[str, ...]
    # What has the last key.
    owner: object
    value: object
    # What code calls it.
    name: str
    # Whether its numbers and text are compared at the first call, or else with the arrays, at the end.
    is_compared_at_once: bool = True
    # What a bound method calls it, if it is that method's object.
    parameter: str = _receivers.ANY

    def key(self) -> str:
        """The last key, if it has any."""
        return self.keys[-1] if self.keys else ""

    def is_cell(self) -> bool:
        """Whether it is a variable of an enclosing function."""
        return isinstance(self.owner, types.CellType)

    def is_cached_property(self) -> bool:
        """Whether it is where an object keeps the value of a `functools.cached_property`."""
        return self.keys[-2:-1] == ("__dict__",)


class Reach:
    """The variables that can be reached from some values by the names in the code that is met on the way.

    `inside` has the functions that each variable held when it was first met. A cache may hold others later, on some
    nodes only. Code in `skipped` is not followed. With `reads_only`, an attribute that code only assigns is left out.
    `made` has, by a variable's label, the object that tasks have given it and the one that it had before. The earlier
    is followed, as on the nodes whose tasks have not needed the later.
    """

    def __init__(
        self,
        inside: dict[str, list[object]],
        skipped: Container[types.CodeType] = (),
        reads_only: bool = False,
        made: Mapping[str, tuple[object, object]] = {},
    ) -> None:
        # By what to call them, and where they start. Two closures or objects may have variables of one name.
        self.places: dict[tuple[str, int], Place] = {}
        self.codes: set[types.CodeType] = set()
        self.attributes: set[str] = set()
        # The libraries that it uses, and the names of their functions that it holds in variables.
        self.libraries: set[str] = set()
        self.caches: dict[int, Any] = {}
        # Its functions that Numba compiles.
        self.dispatchers: dict[int, Any] = {}
        self._assigned: set[str] = set()
        self._inside, self._skipped, self._reads_only = inside, skipped, reads_only
        self._made = made
        # Whether it follows what a library's base classes use, and whether it has met an object with such a base.
        self._into_bases = self.has_met_a_base = False
        self._seen: dict[int, object] = {}
        # The names under which it has met each of the script's objects.
        self._aliases: dict[int, set[str]] = {}

    def explore(
        self,
        places: dict[str, Place],
        values: Iterable[tuple[str, object]] = (),
        given: Mapping[Any, bool] | None = None,
    ) -> "Reach":
        """Follows variables and other values, until the code that it meets has no new names.

        With `given` it also follows what libraries' base classes use, and that code: each itself, or a class's objects.
        """
        known, self._into_bases = -1, given is not None
        while known != len(self.attributes) + len(self._assigned):
            known, self._seen, self.places = len(self.attributes) + len(self._assigned), {}, {}
            for label, place in places.items():
                self._variable(label, place)
            for label, value in values:
                self._follow(label, value)
            for code, is_itself in (given or {}).items():
                self._follow(code.__name__, code) if is_itself else self._class(
                    code, is_named=False, left_out=SELDOM_MEANT
                )
        return self

    def reads(self, name: str) -> bool:
        """Whether any of the code may use the value of a variable or an attribute with this name."""
        naming = self.naming(name)
        return not naming or any(name not in only_written(code, code.co_filename) for code in naming)

    def passes_by(self, place: Place) -> bool:
        """Whether it is an object's attribute, and the code reads only those of that name that other objects have."""
        names = self._aliases.get(id(place.owner))
        return bool(names) and not _receivers.may_read(
            type(place.owner), names or set(), place.name, self.codes, self.attributes
        )

    def naming(self, name: str) -> list[types.CodeType]:
        """The code that names such a variable or attribute."""
        return [
            code for code in self.codes if name in code.co_freevars or any(name in it for it in names_in_code(code))
        ]

    def names_attribute(self, owner: object, name: str) -> bool:
        """Whether it has met the object, and code with that name in it. The object need not have the attribute yet."""
        return id(owner) in self._seen and name in self.attributes

    def _is_new(self, value: object) -> bool:
        is_new = id(value) not in self._seen
        self._seen[id(value)] = value
        return is_new

    def _held(self, label: str, value: object, is_compared_at_once: bool = True) -> None:
        self._variable(label, _held(label, value)._replace(is_compared_at_once=is_compared_at_once))

    def _variable(self, label: str, place: Place) -> None:
        value = place.value
        if label in self._made and self._made[label][0] is value:
            value = self._made[label][1]
        if label not in self._inside and (is_record(value) or isinstance(value, Kernel | types.FunctionType)):
            self._attributes(label, place)
            if not isinstance(value, types.FunctionType):
                return
        elif isinstance(value, types.ModuleType | type):
            self._follow(label, value)
            return
        self.places[label, id(place.root)] = place
        if not isinstance(value, types.FunctionType):
            if label not in self._inside:
                self._inside[label] = _search(value)
                arrays = [key for key, item in items_of(value) if isinstance(item, np.ndarray) and isinstance(key, str)]
                self._inside[label] += arrays[:32] if type(value) is dict else []
            for item in self._inside[label]:
                if isinstance(item, str) and isinstance(value, dict):
                    array = _below(place, item, value.get(item))._replace(name=place.name)
                    self.places[f"{label}[{item!r}]", id(place.root)] = array
                elif isinstance(item, _compiled_classes.Numbers):
                    for name in sorted(self._only_read({*item.by_field})) if self._into_bases else ():
                        self._variable(f"{label}[...].{name}", _held(name, item.by_field[name]))
                else:
                    self._follow(label, item)
            is_subclass = isinstance(value, (*CONTAINERS, tuple, np.ndarray)) and is_own(type(value).__module__)
            if is_subclass and getattr(value, "__dict__", None):
                self._held(f"{label}.__dict__", value.__dict__, is_compared_at_once=False)
        self._follow(label, type(value) if is_record(value) else value, place._replace(value=value))

    def _attributes(self, label: str, place: Place) -> None:
        value, kind = place.value, type(place.value)
        if len(place.keys) == _DEEPEST:
            return
        is_function = isinstance(value, Kernel | types.FunctionType)
        if not is_function:
            self._aliases.setdefault(id(value), set()).add(place.name if place.keys else place.parameter)
            if not self._is_new(value):
                return
            self._class(kind, is_named=False)
        own = fields(value)
        names = own.keys() if self.attributes & ALL_ATTRIBUTES else own.keys() & self.attributes
        for name in sorted(
            names | self._cached_properties(kind) | (own.keys() & self._assigned if is_function else self._assigned)
        ):
            shared = inspect.getattr_static(kind, name, None)
            is_computed = hasattr(type(shared), "__get__") and not isinstance(shared, types.MemberDescriptorType)
            if isinstance(shared, functools.cached_property) and hasattr(value, "__dict__"):
                kept = _below(_below(place, "__dict__", value.__dict__), name, own.get(name))
                self.places[f"{label}.{name}", id(place.root)] = kept._replace(is_compared_at_once=False)
            elif not is_computed and not name.startswith("__"):
                self._variable(f"{label}.{name}", _below(place, name, own.get(name, shared)))
        if self._into_bases and (used := used_by_bases(kind)):  # type: ignore[arg-type]
            # Only what it held at first, and no flag, count, cache or generator of the library's.
            data = (name for name in sorted(own.keys() & used) if is_data_of_a_base(kind, name, own[name]))
            data = (name for name in data if not is_generator(own[name]))
            for name in map(str, self._inside.setdefault(f"{label} (its base's data)", list(data))):
                self._variable(f"{label}.{name}", _below(place, name, own.get(name)))

    def _cached_properties(self, kind: type) -> set[str]:
        members = (member for base in kind.__mro__ for member in vars(base).items())
        return {name for name, member in members if isinstance(member, functools.cached_property)} & self.attributes

    def _follow(self, label: str, value: Any, place: Place | None = None) -> None:
        if isinstance(value, types.MethodType):
            owner, parameter = f"self (a {type(value.__self__).__name__})", _receivers.first_parameter(value.__func__)
            self._variable(owner, _held(owner, value.__self__)._replace(parameter=parameter))
            self._follow(label, value.__func__)
        elif isinstance(value, functools.partial):
            for name, held in [*enumerate(value.args), *value.keywords.items()]:
                self._held(f"{name} (given to {label})" if isinstance(name, str) else f"{label}.args[{name}]", held)
            self._follow(getattr(value.func, "__name__", label), value.func)
        elif isinstance(value, staticmethod | classmethod):
            self._follow(label, value.__func__)
        elif isinstance(value, property | functools.cached_property):
            self._follow(label, value.fget if isinstance(value, property) else value.func)
        elif isinstance(value, Kernel):
            pass
        elif is_record(value):
            self._attributes(f"self (a {type(value).__name__})", _held(label, value))
        elif not self._is_new(value):
            pass
        elif isinstance(value, Local):
            self._follow(label, value.factory)
        elif isinstance(value, types.ModuleType):
            self._module(value)
        elif isinstance(value, type):
            self._class(value, is_named=True)
        elif isinstance(value, types.FunctionType) and is_own(value.__globals__.get("__name__")):
            self._function(value)
        else:
            self._class(type(value), is_named=False)
            self._library_object(label, value)
            if self._into_bases:
                self._compiled_fields(label, place or _held(label, value))

    def _only_read(self, attributes: set[str]) -> set[str]:
        names = attributes & self.attributes
        for code in (code for code in self.codes if names and code.co_name != "__init__"):
            names -= names_in_code(code).assigned_attributes
        return names

    def _compiled_fields(self, label: str, place: Place) -> None:
        """Those of a `jitclass` that the code reads, and assigns only in a new object."""
        plain = _compiled_classes.fields(type(place.value))
        named = plain.keys() & self.attributes
        names = self._only_read({name for name in named if plain[name]})
        # An object that a task puts in the variable is work space.
        if names and any(not assigned_in(code).isdisjoint([*place.keys, place.name]) for code in self.codes):
            place = _held(label, place.value)
        for name in sorted(names):
            field = _compiled_classes.field(place.root, place.keys, name)
            # Another field may say what tasks have left in an array, and a trial could not undo that too.
            if names == named or not isinstance(getattr(place.value, name), np.ndarray):
                self._variable(f"{label}.{name}", Place(field, ("value",), field, field.value, name))

    def _library_object(self, label: str, value: Any) -> None:
        self.libraries.add(str(getattr(value if inspect.isroutine(value) else type(value), "__module__", "builtins")))
        for function in _functions_in(value):
            self._follow(label, function)
        if isinstance(value, operator.attrgetter | operator.methodcaller):
            self.attributes.update(word for text in re.findall(r"'(.*?)'", repr(value)) for word in attributes_in(text))
        if not callable(value):
            return
        self.libraries.add(f".{getattr(value, '__name__', '')}")
        owner = getattr(value, "__self__", None)
        if owner is not None and not isinstance(owner, types.ModuleType | type):
            self._held(f"{label}.__self__", owner)
        wrapped = getattr(value, "__wrapped__", None)
        if isinstance(wrapped, types.FunctionType) and is_own(wrapped.__module__):
            self._follow(label, wrapped)
            if hasattr(value, "cache_clear"):
                self.caches[id(value)] = value
            elif (dispatcher := _dispatcher_of(value)) is not None:
                self.dispatchers[id(dispatcher)] = dispatcher

    def _function(self, function: types.FunctionType) -> None:
        code = function.__code__
        if code in self._skipped:
            return
        names, scope = self._names(code), function.__globals__
        self.codes.add(code)
        self.attributes |= names.attributes
        if not self._reads_only:
            self._assigned |= names.assigned_attributes
        for name in sorted(names.globals & scope.keys() | names.assigned_globals):
            self._variable(*global_place(scope, name))
        for name, attribute in assigned_on_globals(code) if not self._reads_only else ():
            label, place = global_place(scope, name)
            # A function has yet to get the attribute in which it keeps something.
            if isinstance(place.value, Kernel | types.FunctionType) and not hasattr(place.value, attribute):
                self._variable(
                    f"{label}.{attribute}", _below(place, attribute, None)._replace(is_compared_at_once=False)
                )
        for name in sorted(names.imports) if not self._skipped else ():
            self._follow(name, _imported(name))
        for name in sorted(names.environment):
            label = f"os.environ[{name!r}]"
            self.places[label, 0] = Place(_ENVIRONMENT, (name,), _ENVIRONMENT, os.environ.get(name), label)
        outer = function.__qualname__.rpartition(".<locals>.")[0]
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            value = None
            with contextlib.suppress(ValueError):
                value = cell.cell_contents
            self._variable(f"{name} (in {outer})", Place(cell, ("cell_contents",), cell, value, name))
        positional = reversed(code.co_varnames[: code.co_argcount])
        defaults = dict(zip(positional, reversed(function.__defaults__ or ()), strict=False))
        for name, value in (defaults | (function.__kwdefaults__ or {})).items():
            self._held(f"{name} (a default of {function.__qualname__})", value)

    def _names(self, code: types.CodeType) -> Names:
        """What a function names, less what only the skipped functions inside it do."""
        skipped = {inside for part in nested(code) if part in self._skipped for inside in nested(part)}
        if not skipped:
            return names_in_code(code)
        return names_of(step for part in nested(code) if part not in skipped for step in dis.get_instructions(part))

    def _class(self, kind: type, is_named: bool, left_out: Container[str] = ()) -> None:
        by_bases, compiled = used_by_bases(kind), _compiled_classes.methods(kind)
        self.has_met_a_base |= bool(by_bases or compiled)
        for name, method in compiled if self._into_bases else ():
            if name in self.attributes or name.startswith("__"):
                self._follow(name, method)
        for base in kind.__mro__:
            if not is_own(base.__module__):
                self.libraries.add(base.__module__)
                continue
            if issubclass(base, enum.Enum):
                members = Place(base, ("_member_map_",), base, base._member_map_, "_member_map_", False)
                self.places[base.__name__, id(base)] = members
            for name, value in list(vars(base).items()):
                is_special, is_used = name.startswith("__"), name in self.attributes or name in self._assigned
                is_used |= self._into_bases and name in by_bases and not is_special
                if hasattr(type(value), "__get__"):
                    is_used |= is_special and (is_named or not HOUSEKEEPING.fullmatch(name))
                    if is_used and name not in left_out:
                        self._follow(name, value)
                        if id(value) in self.caches:
                            place = Place(base, (name,), base, value, name, is_compared_at_once=False)
                            self.places[f"{base.__name__}.{name}", id(base)] = place
                elif is_used and not is_special:
                    self._variable(f"{base.__name__}.{name}", Place(base, (name,), base, value, name))

    def _module(self, module: types.ModuleType) -> None:
        scope = vars(module)
        if is_own(module.__name__):
            for name in sorted(self.attributes & scope.keys() | self._assigned):
                self._variable(*global_place(scope, name))
            return
        self.libraries.add(module.__name__)
        if module is np and "random" in self.attributes:
            self._follow("", np.random)
        for name in sorted(self.attributes & scope.keys()):
            value = scope[name]
            if isinstance(value, types.ModuleType):
                self._follow(name, value)
            elif is_generator(owner := inspect.isroutine(value) and getattr(value, "__self__", None)):
                if "seed" not in self.attributes:
                    self._held(module.__name__, owner)
            elif isinstance(value, int | float | np.ndarray) and module.__name__ not in ("numpy", "math"):
                label, place = global_place(scope, name)
                self.places[label, id(scope)] = place


class _Environment:
    """The environment's variables, as attributes."""

    def __getattr__(self, name: str) -> str:
        if name not in os.environ:
            raise AttributeError(name)
        return os.environ[name]

    def __setattr__(self, name: str, value: str) -> None:
        os.environ[name] = value

    def __delattr__(self, name: str) -> None:
        del os.environ[name]


_ENVIRONMENT = _Environment()


def _imported(name: str) -> types.ModuleType | None:
    """A module that a function imports. Every node loads it, whether or not it runs the function."""
    # The function may never get to the import, or may catch its failure.
    with contextlib.suppress(Exception):
        return importlib.import_module(name)
    return None


def global_place(scope: dict[str, Any], name: str) -> tuple[str, Place]:
    """A module's variable, with what to call it."""
    module = scope.get("__name__", "__main__")
    return name if module == "__main__" else f"{module}.{name}", Place(scope, (name,), scope, scope.get(name), name)


def _held(label: str, value: object) -> Place:
    """For a value that a function, a method or a `partial` holds."""
    return Place(value, (), None, value, label)


def _below(place: Place, key: str, value: object) -> Place:
    return Place(place.root, (*place.keys, key), place.value, value, key)


def _dispatcher_of(value: object) -> object:
    """What keeps the compiled versions of a function of Numba's, or of one of its ufuncs."""
    builder = getattr(value, "gufunc_builder", None)
    found = (value, getattr(value, "_dispatcher", None), getattr(builder, "nb_func", None))
    return next((it for it in found if hasattr(it, "overloads") and hasattr(it, "py_func")), None)


def _functions_in(value: object) -> list[object]:
    """The script's functions that a library's object or wrapper holds, as `np.vectorize` and `singledispatch` do."""
    held = [*getattr(value, "__dict__", {}).values(), value.default_factory if isinstance(value, defaultdict) else None]
    held += gc.get_referents(value) if isinstance(value, np.ufunc) else []
    for cell in (value.__closure__ or ()) if isinstance(value, types.FunctionType) else ():
        with contextlib.suppress(ValueError):
            held.append(cell.cell_contents)
    for item in list(held):
        if isinstance(item, dict | types.MappingProxyType | list | tuple) and len(item) <= _MOST_SEARCHED:
            held += item if isinstance(item, list | tuple) else item.values()
    functions = (item for item in held if isinstance(item, types.FunctionType | types.MethodType | functools.partial))
    return [
        function
        for function in functions
        if is_own(getattr(inner(function).function, "__module__", None) or "builtins")
    ]


def _search(value: object) -> list[object]:
    """The functions, the script's classes and the compiled objects inside a container."""
    found, seen = [value], {id(value)}
    code: dict[int, object] = {}
    for item in found:
        if item is not value and is_record(item):
            code[id(type(item))] = type(item)
        elif item is not value and callable(item):
            code[id(item)] = item
        for _, part in items_of(item) if isinstance(item, dict | list | tuple) or is_record(item) else ():
            if len(found) == _MOST_SEARCHED:
                break
            if not isinstance(part, int | float | str) and id(part) not in seen:
                seen.add(id(part))
                found.append(part)
    compiled = [item for item in found[1:] if _compiled_classes.fields(type(item))]
    others = [_compiled_classes.Numbers(compiled[_MOST_COMPILED:])] if len(compiled) > _MOST_COMPILED else []
    return [*code.values(), *compiled[:_MOST_COMPILED], *others]
