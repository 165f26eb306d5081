"""Refuses a kernel that hands something to the script through a variable. On nodes, each would have only its share."""

import collections
import contextlib
import pickle
import time
import types
import zlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from . import _outer
from ._script import Block
from ._source import inner, name_of, nested, variables_of, with_helpers

# A function's runs are checked until the checks have taken this long.
_SECONDS = 0.0005
_LARGEST_ARRAY = 16 << 20
_PLAIN = (int, float, complex, str, list, dict, set, bytearray, np.generic, np.ndarray)

# The `with` block of each open flow.
_BLOCKS: list[Block] = []
# The names of the functions that run as tasks.
_GUARDED: set[str] = set()
# By the line where a function begins, since one may be defined anew for each call.
_SPENT: collections.defaultdict[tuple[str, int], float] = collections.defaultdict(float)


@contextlib.contextmanager
def script_reading(block: Block) -> Iterator[None]:
    """Has kernels refused that change what `block` reads."""
    _BLOCKS.append(block)
    _SPENT.clear()
    try:
        yield
    finally:
        _BLOCKS.remove(block)


def guard(body: Callable[..., Any], function: Callable[..., Any]) -> Callable[..., Any]:
    """`body`, which calls the script's `function`, with a check of its first runs."""
    found = inner(function).function
    if not isinstance(found, types.FunctionType):
        return body
    place = found.__code__.co_filename, found.__code__.co_firstlineno
    _GUARDED.add(found.__name__)
    _outer.register(function)

    def checked(*args: Any) -> Any:
        if _SPENT[place] > _SECONDS:
            return body(*args)
        if not _SPENT[place]:
            _outer.refuse_handovers(found)
        began = time.perf_counter()
        before = _checksums(found)
        _SPENT[place] += 2 * (time.perf_counter() - began)
        returned = body(*args)
        if changed := sorted(_checksums(found).items() - before.items()):
            raise RuntimeError(
                f"{name_of(function)} changes `{changed[0][0]}`, which the script reads. Each node would see only its "
                "own tasks' changes. Write the value to a tile, and use `flow.read` or a reduction"
            )
        return returned

    return checked


def _checksums(function: types.FunctionType) -> dict[str, int]:
    """Of the data that both the function, with its helpers, and the script name."""
    functions, variables = with_helpers(function), dict[str, object]()
    for known in functions:
        variables = variables_of(known) | variables
    named = {name for known in functions for code in nested(known.__code__) for name in code.co_names}
    # A helper that both call may keep a cache.
    skipped = _GUARDED | named | variables.keys()
    read = {name for block in _BLOCKS for name in block.names_read(skipped)}
    attributes = read & named
    values = {name: value for name, value in variables.items() if name in read}
    for name, owner in variables.items():
        fields = getattr(owner, "__dict__", {})
        values |= {f"{name}.{field}": fields[field] for field in attributes if field in fields}
    return {name: _checksum(value) for name, value in values.items() if isinstance(value, _PLAIN)}


def _checksum(value: object) -> int:
    if isinstance(value, np.ndarray) and value.nbytes > _LARGEST_ARRAY:
        return 0
    # Any exception can come out of pickling, and all mean that this value has no checksum.
    with contextlib.suppress(Exception):
        arrays: list[pickle.PickleBuffer] = []
        checksum = zlib.crc32(pickle.dumps(value, protocol=5, buffer_callback=arrays.append))
        for array in arrays:
            checksum = zlib.crc32(array.raw(), checksum)
        return checksum
    return 0
