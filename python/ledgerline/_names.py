"""Reads from code which variables and attributes it names."""

import ast
import dis
import enum
import functools
import inspect
import itertools
import re
import types
from collections.abc import Iterable
from typing import Any, NamedTuple

from ._contents import is_own
from ._source import first_line, names_in, nested, nodes_around

# Code with these reaches attributes, or globals, without naming them as such.
ALL_ATTRIBUTES = frozenset({"vars", "asdict", "astuple", "__dict__", "getattr"})
_GLOBALS_IN_TEXT = frozenset({"eval", "exec", "evaluate", "globals"})
_ATTRIBUTES_IN_TEXT = frozenset({"format", "attrgetter", "methodcaller"})
# What an object's own methods for these name is no use of it by a kernel.
HOUSEKEEPING = re.compile(r"__(init|post_init|new|repr|eq|hash|[gs]etstate|setattr|delattr|replace)__")


class Names(NamedTuple):
    """What some instructions name."""

    globals: frozenset[str]
    assigned_globals: frozenset[str]
    locals: frozenset[str]
    # With the words in its text if it may look those up, and the operators `@` and `**`.
    attributes: frozenset[str]
    assigned_attributes: frozenset[str]
    imports: frozenset[str]
    environment: frozenset[str]


def names_of(steps: Iterable[dis.Instruction]) -> Names:
    """Sorts the names in some instructions."""
    loaded, assigned, own, attributes, stored, imports, texts = (set[str]() for _ in range(7))
    last = None
    for step in steps:
        if step.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
            loaded.add(step.argval)
        elif step.opname == "STORE_GLOBAL":
            assigned.add(step.argval)
        elif step.opname in ("LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR", "IMPORT_FROM"):
            attributes.add(step.argval)
        elif step.opname == "IMPORT_NAME":
            imports.add(step.argval)
        elif step.opname == "STORE_ATTR":
            stored.add(step.argval)
        elif "LOAD_FAST" in step.opname or step.opname == "LOAD_DEREF":
            own.update(step.argval if isinstance(step.argval, tuple) else [step.argval])
        elif step.opname == "LOAD_CONST" and isinstance(step.argval, str):
            texts.add(step.argval)
        elif step.opname == "BINARY_OP" and step.argrepr[:2] in ("@", "@=", "**") and last != 2:
            attributes.add(step.argrepr.rstrip("="))
        last = step.argval if step.opname in ("LOAD_CONST", "LOAD_SMALL_INT") else None
    if (loaded | attributes) & _GLOBALS_IN_TEXT:
        words = {word for text in texts for word in re.findall(r"[^\W\d]\w*", text)}
        loaded, attributes = loaded | words, attributes | words
    if "query" in attributes:
        loaded |= {word for text in texts for word in re.findall(r"@([^\W\d]\w*)", text)}
    if (loaded | attributes) & _ATTRIBUTES_IN_TEXT:
        attributes |= {word for text in texts for word in attributes_in(text)}
    attributes |= loaded & ALL_ATTRIBUTES
    words = set(filter(str.isidentifier, texts))
    stored |= words if "setattr" in loaded else set()
    environment = words if (loaded | attributes) & {"environ", "getenv"} else set()
    return Names(*map(frozenset, (loaded, assigned, own, attributes, stored, imports, environment)))


def attributes_in(text: str) -> list[str]:
    """Those in a path such as `a.b`, or in a format such as `{0.a}`."""
    return re.findall(r"(?:^|\.)([^\W\d]\w*)(?=$|[.!:}[])", text)


@functools.lru_cache(maxsize=4096)
def names_in_code(code: types.CodeType) -> Names:
    return names_of(step for part in nested(code) for step in dis.get_instructions(part))


def finds_names_in_text(code: types.CodeType) -> bool:
    """Whether it may reach a variable or an attribute that no instruction names."""
    names, ways = names_in_code(code), {"locals", "query", "attrgetter", "methodcaller", "__self__"}
    return not (names.globals | names.attributes).isdisjoint(ALL_ATTRIBUTES | _GLOBALS_IN_TEXT | ways)


@functools.lru_cache(maxsize=4096)
def assigned_in(code: types.CodeType) -> frozenset[str]:
    """The outer variables and the attributes that a function assigns, unless it sets up a new object."""
    steps = (step for part in nested(code) if part.co_name != "__init__" for step in dis.get_instructions(part))
    return frozenset(step.argval for step in steps if step.opname in ("STORE_GLOBAL", "STORE_DEREF", "STORE_ATTR"))


@functools.lru_cache(maxsize=4096)
def assigned_on_globals(code: types.CodeType) -> list[tuple[str, str]]:
    """Each global of which a function assigns an attribute, and that attribute."""
    pairs = (pair for part in nested(code) for pair in itertools.pairwise(dis.get_instructions(part)))
    return sorted({(a.argval, b.argval) for a, b in pairs if (a.opname, b.opname) == ("LOAD_GLOBAL", "STORE_ATTR")})


@functools.lru_cache(maxsize=256)
def used_by_bases(kind: Any) -> frozenset[str]:
    """The attributes that a class of the script's gets from libraries' classes, or that their methods name."""
    names: set[str] = set()
    for base in kind.__mro__ if is_own(kind.__module__) and not issubclass(kind, enum.Enum) else ():
        if not is_own(base.__module__) and base.__module__ not in ("builtins", "abc", "typing"):
            for name, member in vars(base).items():
                method = member.fget if isinstance(member, property) else member
                if isinstance(method, types.FunctionType) and not HOUSEKEEPING.fullmatch(name):
                    names.update(
                        [name],
                        *(
                            part.co_names
                            for part in nested(getattr(inspect.unwrap(method), "__code__", method.__code__))
                        ),
                    )
    return frozenset(names)


@functools.lru_cache(maxsize=4096)
def only_written(code: types.CodeType, file: str) -> frozenset[str]:
    """The variables and attributes that a function only assigns, adds to or appends to, and so learns nothing from."""
    around = nodes_around(code, code.co_firstlineno)
    defined = [node for node in around if isinstance(node, ast.FunctionDef) and first_line(node) == code.co_firstlineno]
    if not defined or defined[-1].name != code.co_name:
        return frozenset()
    targets: list[ast.expr] = []
    for node in ast.walk(defined[-1]):
        match node:
            case ast.Assign(targets=some):
                targets += some
            case ast.AugAssign(target=target):
                targets.append(target)
            case ast.Expr(value=ast.Call(func=ast.Attribute(attr="append" | "extend" | "add", value=target))):
                targets.append(target)
    for target in targets:
        targets += [target.value] if isinstance(target, ast.Subscript) else []
    written = [target for target in targets if isinstance(target, ast.Name | ast.Attribute)]
    read = [name for name, _ in names_in(defined[-1])]
    names = [node.id if isinstance(node, ast.Name) else node.attr for node in written]
    for name, node in zip(names, written, strict=True):
        if isinstance(node.ctx, ast.Load):
            read.remove(name)
    return frozenset(names) - set(read)
