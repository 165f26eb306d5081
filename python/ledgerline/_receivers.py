"""Shows that code reads no such attribute of one object, although it names that attribute of another."""

import dis
import functools
import inspect
import itertools
import types
from collections.abc import Collection

from ._names import HOUSEKEEPING, finds_names_in_text, used_by_bases
from ._source import nested

# Stands for any attribute: the object goes where it can't be followed.
ANY = ""


def may_read(kind: type, names: set[str], attribute: str, codes: Collection[types.CodeType], used: set[str]) -> bool:
    """For an object of this class, which the code gets from variables and attributes with these names.

    It may not, if each use of those, and of its methods' `self`, at once takes some other attribute.
    """
    names = names | _selves(kind, codes, used)
    if ANY in names or used_by_bases(kind) or any(map(finds_names_in_text, codes)):
        return True
    return any((name, taken) in _uses(code) for code in codes for name in names for taken in (attribute, ANY))


def first_parameter(function: object) -> str:
    """What a method calls its object."""
    is_named = isinstance(function, types.FunctionType) and function.__code__.co_argcount
    return function.__code__.co_varnames[0] if is_named else ANY  # type: ignore[attr-defined]


def _selves(kind: type, codes: Collection[types.CodeType], used: set[str]) -> set[str]:
    names = set()
    for name, member in (item for base in kind.__mro__[:-1] for item in vars(base).items()):
        if name in used or (name.startswith("__") and not HOUSEKEEPING.fullmatch(name)):
            method = member.fget if isinstance(member, property) else member
            if getattr(method, "__code__", None) in codes:
                names.add(first_parameter(method))
            elif name in used and hasattr(type(member), "__get__") and not inspect.ismemberdescriptor(member):
                names |= set() if isinstance(member, staticmethod | classmethod) else {ANY}
    return names


@functools.lru_cache(maxsize=4096)
def _uses(code: types.CodeType) -> set[tuple[str, str]]:
    """Each name that is loaded, with the attribute that is then read from it."""
    uses = set()
    for part in nested(code):
        steps = (step for step in dis.get_instructions(part) if step.opname != "EXTENDED_ARG")
        for step, then in itertools.pairwise(steps):
            is_load = "LOAD" in step.opname and step.opname not in ("LOAD_CONST", "LOAD_CLOSURE")
            if is_load or step.opname == "IMPORT_FROM":
                *others, name = step.argval if isinstance(step.argval, tuple) else [step.argval]
                uses |= {(other, ANY) for other in others}
                if then.opname != "STORE_ATTR":
                    uses.add((name, then.argval if then.opname in ("LOAD_ATTR", "LOAD_METHOD") else ANY))
    return uses
