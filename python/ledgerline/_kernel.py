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
from ._source import inner, name_of, number_of
from ._values import unmasked
from ._watcher import Watcher


class Mode(enum.IntEnum):
    """What a task does with a tile."""

    READ = 0
    UPDATE = 1
    WRITE = 2
    FILL = 3


Read: TypeAlias = Annotated[NDArray[Any], Mode.READ]
"""The kernel gets the tile's value from before the task, read-only."""
Update: TypeAlias = Annotated[NDArray[Any], Mode.UPDATE]
"""The kernel gets the tile's value from before the task, and changes it in place."""
Write: TypeAlias = Annotated[NDArray[Any], Mode.WRITE]
"""The kernel gets zeros, and writes the tile's new value."""
Fill: TypeAlias = Annotated[NDArray[Any], Mode.FILL]
"""The kernel gets arbitrary contents, and must set every item."""


@overload
def kernel(function: Callable[..., None], *, pure: bool = False) -> Kernel: ...
@overload
def kernel(*, pure: bool) -> Callable[[Callable[..., None]], Kernel]: ...
def kernel(function: Callable[..., None] | None = None, *, pure: bool = False) -> Any:
    """Makes a kernel of a deterministic function. Calling the kernel adds a task, which its node runs within the call.

    Parameters annotated as `Read`, `Update`, `Write` or `Fill` take tiles, and the function gets NumPy views of them.
    `Read | None` and `list[Read]` work too. Other parameters take any value that can be pickled.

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
    modes = {key: _mode(parameter.annotation, names) for key, parameter in signature.parameters.items()}
    outputs = {key: place for place, (key, mode) in enumerate(modes.items()) if mode not in (None, Mode.READ)}
    body = _outputs.guard(_by_position(function, signature), outputs)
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
    modes = {key: _mode(given, {}) for key, given in parameters.items()}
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


def _make(name: str, function: Any, modes: dict[str, Mode | None], signature: inspect.Signature, *code: Any) -> Kernel:
    if all(mode in (None, Mode.READ) for mode in modes.values()):
        raise TypeError(f"{name} writes no tile; mark at least one parameter as `Update`, `Write` or `Fill`")

    def bind(given: int, args: tuple[Any, ...], keywords: dict[str, Any] | None) -> tuple[Any, ...]:
        try:
            bound = signature.bind(*[None] * given, *args, **keywords or {})
        except TypeError as error:
            raise TypeError(f"{name}: {error}") from None
        bound.apply_defaults()
        return tuple(bound.arguments.values())[given:]

    return Kernel(name, list(modes.items()), function, bind, *code)


def _by_position(function: Callable[..., None], signature: inspect.Signature) -> Callable[..., None]:
    """The function, taking all its arguments by position."""
    keywords = [name for name, p in signature.parameters.items() if p.kind == p.KEYWORD_ONLY]
    if not keywords:
        return function
    first = len(signature.parameters) - len(keywords)
    return functools.wraps(function)(
        lambda *args: function(*args[:first], **dict(zip(keywords, args[first:], strict=True)))
    )


def _mode(annotation: Any, names: dict[str, Any]) -> Mode | None:
    """The mode that stands anywhere in an annotation."""
    if isinstance(annotation, Mode):
        return annotation
    if isinstance(annotation, str):
        # `from __future__ import annotations` leaves text. A name that only a type checker knows is no mode.
        try:
            annotation = eval(annotation, names)
        except (NameError, SyntaxError):
            return None
    modes = (_mode(part, names) for part in typing.get_args(annotation) if not isinstance(part, str))
    return next((mode for mode in modes if mode is not None), None)


def _slot(what: str, mode: Mode | None, given: Any, actual: Any) -> tuple[bool, np.dtype[Any] | None, bool]:
    """Whether a parameter is a tile, its type if that is known, and whether it is behind a pointer."""
    if mode is not None:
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
