"""Turns Python functions and compiled ones into kernels."""

import ctypes
import enum
import functools
import inspect
import typing
from collections.abc import Callable, Iterable
from typing import Annotated, Any, TypeAlias, overload

import numpy as np
from numpy.typing import NDArray

from . import _outputs
from ._native import Each, Kernel
from ._own_files import drop_variables_at_exit
from ._source import inner, name_of, number_of
from ._values import unmasked
from ._watcher import Watcher


class Mode(enum.IntEnum):
    """What a task does with a tile."""

    READ = 0
    UPDATE = 1
    WRITE = 2
    FILL = 3


class _Free(enum.Enum):
    """What a parameter gets without an argument."""

    BLOCK = enum.auto()


_Role: TypeAlias = Mode | _Free | None
_OUTPUTS = (Mode.UPDATE, Mode.WRITE, Mode.FILL)

Read: TypeAlias = Annotated[NDArray[Any], Mode.READ]
"""The kernel gets the tile's value from before the task, read-only."""
Update: TypeAlias = Annotated[NDArray[Any], Mode.UPDATE]
"""The kernel gets the tile's value from before the task, and changes it in place."""
Write: TypeAlias = Annotated[NDArray[Any], Mode.WRITE]
"""The kernel gets zeros, and writes the tile's new value."""
Fill: TypeAlias = Annotated[NDArray[Any], Mode.FILL]
"""The kernel gets arbitrary contents, and must set every item."""
Block: TypeAlias = Annotated[tuple[slice, ...], _Free.BLOCK]
"""Takes no argument. The kernel gets the slices of the whole grid or array that its first tile holds, less the halo."""


@overload
def kernel(function: Callable[..., None], *, pure: bool = False) -> Kernel: ...
@overload
def kernel(*, pure: bool) -> Callable[[Callable[..., None]], Kernel]: ...
def kernel(function: Callable[..., None] | None = None, *, pure: bool = False) -> Any:
    """Makes a kernel of a deterministic function. Calling the kernel adds a task, which its node runs within the call.

    Parameters annotated as `Read`, `Update`, `Write` or `Fill` take tiles, and the function gets NumPy views of them.
    `Read | None` and `list[Read]` work too. A `Block` takes no argument, and the others any value that can be pickled.

    `pure` declares that the function depends on its arguments alone, and that several threads may run it at once. Its
    tasks then run after the call, in any order that their tiles allow, on all of a node's workers.
    """
    if function is None:
        return functools.partial(kernel, pure=pure)
    name, signature = name_of(function), inspect.signature(function)
    if any(p.kind in (p.VAR_POSITIONAL, p.VAR_KEYWORD) for p in signature.parameters.values()):
        raise TypeError(f"{name}: a kernel has no `*` or `**` parameters; use `list[Read]` for many tiles")
    fixed = function.keywords if isinstance(function, functools.partial) else {}
    signature = signature.replace(parameters=[p for p in signature.parameters.values() if p.name not in fixed])
    names = getattr(inner(function).function, "__globals__", {})
    modes = {key: _role(parameter.annotation, names) for key, parameter in signature.parameters.items()}
    outputs = {key: place for place, (key, mode) in enumerate(modes.items()) if mode in _OUTPUTS}
    body = _outputs.guard(_by_position(function, signature), outputs)
    drop_variables_at_exit()
    watcher = Watcher(body, function, pure)
    run = watcher.for_later if pure else watcher.run
    made = _make(name, run, modes, signature, (number_of(function), pure, watcher.native))
    functools.update_wrapper(made, function, updated=())
    return made


def compiled(function: Any, /, *, returns_status: bool = False, pure: bool = False, **parameters: Any) -> Kernel:
    """Makes a kernel of a Numba `cfunc` or a function of a `ctypes` library. It runs without the GIL.

    The keywords give its parameters in order. A mode such as `Read` passes a tile's address, a type such as
    `ctypes.c_int` passes a number, and `ctypes.POINTER(ctypes.c_int)` passes one by reference, as Fortran expects.
    With `returns_status`, the function returns an `int`, and any value but 0 fails the run. `pure` is as for `kernel`.
    """
    pointer = getattr(function, "ctypes", function)
    name = getattr(function, "__name__", "compiled")
    known = pointer.argtypes or [None] * len(parameters)
    if len(known) != len(parameters):
        raise TypeError(f"{name} has {len(known)} parameters, and {len(parameters)} are given")
    modes = {key: _role(given, {}) for key, given in parameters.items()}
    slots = [
        _slot(f"{name}: the parameter `{key}`", modes[key], given, actual)
        for (key, given), actual in zip(parameters.items(), known, strict=True)
    ]
    address = ctypes.cast(pointer, ctypes.c_void_p).value
    if address is None:
        raise ValueError(f"{name} is a null pointer")
    signature = inspect.Signature([inspect.Parameter(key, inspect.Parameter.POSITIONAL_OR_KEYWORD) for key in modes])
    return _make(name, function, modes, signature, (address, pure, None), (address, slots, returns_status))


def each(values: Iterable[Any]) -> Each:
    """One argument for each task of a `Kernel.map` or a sweep.

    An array counts in C's order, as Python's values. Times that Python has no type for stay NumPy's.
    """
    if not isinstance(values, np.ndarray):
        return Each(values)
    flat = unmasked("the array of an `each`", values).ravel()
    if flat.dtype.kind in "iu" and np.can_cast(flat.dtype, np.int64):
        return Each(flat.astype(np.int64, copy=False))
    if _has_times_that_become_numbers(flat):
        return Each(list(flat))
    return Each(flat if flat.dtype == np.float64 else flat.tolist())


def _has_times_that_become_numbers(values: NDArray[Any]) -> bool:
    if values.dtype.names:
        return any(_has_times_that_become_numbers(values[name]) for name in values.dtype.names)
    return values.dtype.kind in "Mm" and any(type(item) is int for item in values.ravel().tolist())


def _make(name: str, function: Any, roles: dict[str, _Role], signature: inspect.Signature, *code: Any) -> Kernel:
    if not any(role in _OUTPUTS for role in roles.values()):
        raise TypeError(f"{name} writes no tile; mark at least one parameter as `Update`, `Write` or `Fill`")
    pairs = list(zip(signature.parameters.values(), roles.values(), strict=True))

    def misfit(given: int, args: tuple[Any, ...], keywords: dict[str, Any] | None) -> TypeError:
        taken = signature.replace(parameters=[parameter for parameter, role in pairs if role is not _Free.BLOCK])
        free = "".join(f". `{p.name}` is a `Block`, and takes no argument" for p, role in pairs if role is _Free.BLOCK)
        try:
            taken.bind(*[None] * given, *args, **keywords or {})
        except TypeError as error:
            return TypeError(f"{name}: {error}{free}")
        return TypeError(f"{name}: the arguments don't fit {taken}")

    parameters = [
        (parameter, role if isinstance(role, Mode) else None, role is _Free.BLOCK) for parameter, role in pairs
    ]
    return Kernel(name, parameters, function, misfit, *code)


def _by_position(function: Callable[..., None], signature: inspect.Signature) -> Callable[..., None]:
    """The function, taking all its arguments by position."""
    keywords = [name for name, p in signature.parameters.items() if p.kind == p.KEYWORD_ONLY]
    if not keywords:
        return function
    first = len(signature.parameters) - len(keywords)
    return functools.wraps(function)(
        lambda *args: function(*args[:first], **dict(zip(keywords, args[first:], strict=True)))
    )


def _role(annotation: Any, names: dict[str, Any]) -> _Role:
    """The mode, or the mark of a `Block`, that stands anywhere in an annotation."""
    if isinstance(annotation, Mode | _Free):
        return annotation
    if isinstance(annotation, str):
        # `from __future__ import annotations` leaves text. A name that only a type checker knows is no mode.
        try:
            annotation = eval(annotation, names)
        except (NameError, SyntaxError):
            return None
    roles = (_role(part, names) for part in typing.get_args(annotation) if not isinstance(part, str))
    return next((role for role in roles if role is not None), None)


def _slot(what: str, mode: _Role, given: Any, actual: Any) -> tuple[bool, np.dtype[Any] | None, bool]:
    """Whether a parameter is a tile, its type if that is known, and whether it is behind a pointer."""
    if isinstance(mode, Mode):
        if actual is not None and actual is not ctypes.c_void_p and not issubclass(actual, ctypes._Pointer):
            raise TypeError(f"{what} is a {actual.__name__}, and a tile needs a pointer")
        return True, None if actual in (None, ctypes.c_void_p) else np.dtype(actual._type_), True
    if not (isinstance(given, type) and issubclass(given, ctypes._SimpleCData | ctypes._Pointer)):
        raise TypeError(f"{what} must be a mode such as `Read`, or a type such as `ctypes.c_double`")
    if actual is not None and actual is not given:
        raise TypeError(f"{what} is a {actual.__name__}, not a {given.__name__}")
    if issubclass(given, ctypes._Pointer):
        return False, np.dtype(given._type_), True
    return False, np.dtype(given), False
