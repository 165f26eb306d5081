"""A copy of an array that may be too large to have twice in memory."""

import contextlib
import os
import tempfile
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

_PIECE = 1 << 20
# A copy leaves this much of a disk free.
_SPARE = 1 << 30


class LargeCopy:
    """Pieces of zeros take no room. The others go to a temporary file, or stay in memory if its disk is too full."""

    def __init__(self, array: NDArray[Any]) -> None:
        self.shape = array.shape
        self._file: int | None = None
        self._end = 0
        # Each piece's bytes, where they are in the file, or nothing for zeros.
        self._pieces = [self._keep(piece.tobytes()) for piece in _pieces(array)]

    def _keep(self, data: bytes) -> bytes | int | None:
        if not np.frombuffer(data, np.uint8).any():
            return None
        with contextlib.suppress(OSError):
            if self._file is None:
                with tempfile.TemporaryFile() as file:
                    self._file = os.dup(file.fileno())
                weakref.finalize(self, os.close, self._file).atexit = False
            disk, at = os.fstatvfs(self._file), self._end
            if disk.f_bavail * disk.f_frsize > _SPARE and os.pwrite(self._file, data, at) == len(data):
                self._end += len(data)
                return at
        return data

    def restore(self, array: NDArray[Any]) -> None:
        """Writes only the pieces that differ, since the others may never have had any memory."""
        for piece, kept in zip(_pieces(array), self._pieces, strict=True):
            data = os.pread(self._file or 0, piece.nbytes, kept) if isinstance(kept, int) else kept
            data = bytes(piece.nbytes) if data is None else data
            if piece.tobytes() != data:
                piece[...] = np.frombuffer(data, piece.dtype).reshape(piece.shape)


def _pieces(array: NDArray[Any]) -> Iterator[NDArray[Any]]:
    if array.nbytes <= _PIECE or array.size == 1:
        yield array
        return
    axis = max(range(array.ndim), key=lambda axis: (array.shape[axis] > 1, abs(array.strides[axis])))
    for half in np.array_split(array, 2, axis):
        yield from _pieces(half)
