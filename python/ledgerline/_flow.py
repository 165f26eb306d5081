"""The list that a script writes."""

import contextlib
import json
import operator
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Self, SupportsIndex, TypeAlias, overload

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _process
from ._capture import Captures
from ._native import Array, Error, Grid, Placement, Session, Tile, Tiles

Shape: TypeAlias = SupportsIndex | Sequence[SupportsIndex]
Block: TypeAlias = tuple[slice, ...]
Recipe: TypeAlias = Callable[[NDArray[Any], Block], None]

_BLOCKS = Placement.blocks()


class Flow:
    """A script's one sequential list of tiles and tasks. Use it in a `with` block.

    Under the `ledgerline` command every node runs the script, and the process ends with the block.
    """

    def __init__(self) -> None:
        self._opened: Session | None = None
        self._captures = Captures()
        self._settings = contextlib.ExitStack()

    def __enter__(self) -> Self:
        if self._opened is not None:
            raise Error("a flow is opened once")
        self._settings.enter_context(_process.one_thread_each())
        self._settings.enter_context(_process.catching_compiled_errors())
        self._opened = Session(self._captures.freeze)
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        sys.stdout.flush()
        with self._settings:
            if error is None or (isinstance(error, SystemExit) and not error.code):
                self._finish()
            else:
                # The script's own exception goes on its way.
                with contextlib.suppress(Error):
                    self._session.close(_process.describe(error))

    def _finish(self) -> None:
        try:
            self._captures.check()
        except Error as error:
            self._session.close(str(error))
        self._session.close(None)
        if _process.LAUNCHED:
            raise SystemExit

    @property
    def _session(self) -> Session:
        if self._opened is None:
            raise Error("the flow is not open; write `with ledgerline.Flow() as flow:`")
        return self._opened

    @property
    def nodes(self) -> int:
        """How many nodes the run has. Use it for placement only: the list must not depend on it."""
        return self._session.nodes()

    def tile(
        self,
        name: str,
        shape: Shape,
        dtype: DTypeLike = np.float64,
        *,
        group: int | Tile = 0,
        init: ArrayLike | Callable[[NDArray[Any]], None] | None = None,
    ) -> Tile:
        """Declares one tile, on node `group` mod N, or in the group of another tile.

        It starts as zeros, as the value `init`, or as what `init(tile)` writes on its owner.
        """
        sizes = _sizes(shape)
        if callable(init):
            return self._session.tile(name, sizes, _dtype(dtype), group, self._captures.freeze(init))
        recipe = self._recipe(name, sizes, dtype, init)
        return self._session.tile(name, sizes, _dtype(dtype), group, recipe and (lambda tile: recipe(tile, ())))

    def array(
        self,
        name: str,
        shape: Shape,
        dtype: DTypeLike = np.float64,
        *,
        tile: Shape,
        placement: Placement = _BLOCKS,
        init: ArrayLike | Recipe | None = None,
    ) -> Array:
        """Declares a vector or a matrix, cut into tiles of the shape `tile`.

        It starts as zeros, as the value `init`, or as what `init(tile, block)` writes on each tile's owner. `block`
        has the slices of the whole array that the tile holds.
        """
        sizes = _sizes(shape)
        recipe = self._recipe(name, sizes, dtype, init)
        return self._session.array(name, sizes, _sizes(tile, len(sizes)), _dtype(dtype), placement, recipe)

    def grid(
        self,
        name: str,
        shape: Shape,
        dtype: DTypeLike = np.float64,
        *,
        block: Shape = 512,
        halo: int = 1,
        placement: Placement = _BLOCKS,
        init: ArrayLike | Recipe | None = None,
        boundary: complex | Callable[[NDArray[Any], NDArray[Any]], ArrayLike] = 0,
    ) -> Grid:
        """Declares a grid of (rows, columns) or (layers, rows, columns), whose blocks see `halo` cells around them.

        `init` is as for an array. Cells beyond the grid start as `boundary`, or as `boundary(rows, columns)` of a
        column of row numbers and a row of column numbers, and keep that value unless a kernel changes them.
        """
        sizes, blocks = _sizes(shape), _sizes(block, 2)
        if len(sizes) not in (2, 3) or len(blocks) != 2 or sizes[:-2] == [1]:
            raise ValueError("a grid's shape is (rows, columns) or (2 or more layers, rows, columns)")
        *layers, rows, cols = sizes
        inside = self._recipe(name, sizes, dtype, init, leading=len(layers))
        outside = self._captures.freeze(boundary) if callable(boundary) else boundary

        def recipe(cells: NDArray[Any], window: Block) -> None:
            cells[...] = outside(*np.ogrid[window]) if callable(outside) else outside
            within = tuple(slice(max(s.start, 0), min(s.stop, n)) for s, n in zip(window, (rows, cols), strict=True))
            down, across = (slice(a.start - s.start, a.stop - s.start) for a, s in zip(within, window, strict=True))
            part = cells[..., down, across]
            part[...] = 0
            return inside(part, within) if inside else None

        layout = (rows, cols), (blocks[0], blocks[1]), halo, layers[0] if layers else 1
        return self._session.grid(name, layout, _dtype(dtype), placement, recipe)

    def reduction(
        self, name: str, beside: Array | Grid | Iterable[Tile], shape: Shape = 1, dtype: DTypeLike = np.float64
    ) -> "Reduction":
        """Declares a small part beside each of some tiles, and the tree that combines them. Reuse it in loops."""
        return Reduction(self, self._session.reduction(name, beside, _sizes(shape), _dtype(dtype)))

    def read(self, data: Tile | Array | Grid) -> NDArray[Any]:
        """The current value, on every node, for loops and branches that depend on data.

        It waits until the value is computed. Each tile may have at most 1 MiB: `export` is for large results.
        """
        if isinstance(data, Tile):
            return np.frombuffer(self._session.read(data), data.dtype).reshape(data.shape).copy()
        whole = np.empty(data.shape, data.dtype)
        if isinstance(data, Grid):
            for index, (rows, cols) in enumerate(data.blocks):
                part = whole[..., rows, cols]
                part[...] = np.frombuffer(data._read(index), data.dtype).reshape(part.shape)
        else:
            for tile, block in zip(data, data.blocks, strict=True):
                whole[block] = self.read(tile)
        return whole

    def export(self, data: Tile | Array | Grid, name: str | None = None) -> None:
        """Makes the value that `data` has when the list ends the result `name`.npy. The owners write it."""
        file = (data.name if name is None else name).removesuffix(".npy") + ".npy"
        self._session.export(data, ascii(np.lib.format.dtype_to_descr(data.dtype)), file)

    def write_file(self, name: str, content: bytes | str) -> None:
        """Writes a small result file that the script itself has made, the same on every node."""
        self._session.write_file(name, content.encode() if isinstance(content, str) else content)

    def report(self, key: str, value: object) -> None:
        """Adds a field to `report.json`."""
        self._session.report(key, json.dumps(value, allow_nan=False, default=_plain))

    def progress(self, share: float) -> None:
        """Says how far the script has got, from 0 to 1, for the progress bar."""
        self._session.progress(share)

    def _recipe(
        self, name: str, sizes: list[int], dtype: DTypeLike, init: ArrayLike | Recipe | None, leading: int = 0
    ) -> Recipe | None:
        if init is None:
            return None
        if callable(init):
            return self._captures.freeze(init)
        values = np.asanyarray(init)
        _check_fit(name, values, _dtype(dtype))
        self._captures.watch(f"the first value of `{name}`", values)
        try:
            whole = np.broadcast_to(values, sizes)
        except ValueError:
            raise ValueError(f"`{name}` has the shape {tuple(sizes)}, and its `init` has {values.shape}") from None
        return lambda tile, block: np.copyto(tile, whole[*[slice(None)] * leading, *block], casting="unsafe")


class Reduction:
    """Parts that tasks fill, and a tree of tasks that combines them in an order that the node count can't change.

    Each way to combine them returns the same tile every time, and leaves the parts as they are.
    """

    def __init__(self, flow: Flow, parts: Array) -> None:
        self._flow = flow
        self.parts = parts
        """One for each tile, in that tile's group, so one task may write both."""

    @overload
    def __getitem__(self, key: int | tuple[int, int]) -> Tile: ...
    @overload
    def __getitem__(self, key: slice | NDArray[Any] | tuple[Any, ...]) -> Tile | Tiles: ...
    def __getitem__(self, key: Any) -> Tile | Tiles:
        picked: Tile | Tiles = self.parts[key]
        return picked

    def combine(self, fold: Callable[[NDArray[Any], NDArray[Any]], None]) -> Tile:
        """Adds tasks that combine the parts' current values. `fold(total, part)` changes `total` in place."""
        name = getattr(fold, "__name__", "combine")
        return self._flow._session.combine_with(self.parts, name, self._flow._captures.freeze(fold))

    def sum(self) -> Tile:
        """Combines the parts by adding them, item by item."""
        return self._apply("sum", np.add)

    def min(self) -> Tile:
        """Combines the parts by keeping the least, or a NaN if there is one."""
        return self._apply("min", np.minimum)

    def max(self) -> Tile:
        """Combines the parts by keeping the greatest, or a NaN if there is one."""
        return self._apply("max", np.maximum)

    def _apply(self, name: str, op: np.ufunc) -> Tile:
        def fold(total: NDArray[Any], part: NDArray[Any]) -> None:
            op(total, part, out=total)

        session = self._flow._session
        return session.combine_floats(self.parts, name) or session.combine_with(self.parts, name, fold)


def _sizes(shape: Shape, axes: int = 1) -> list[int]:
    given = np.asarray(shape)
    sizes = [operator.index(size) for size in given.flat] * (1 if given.ndim else axes)
    if any(size < 1 for size in sizes):
        raise ValueError(f"every size must be at least 1, unlike in {shape}")
    return sizes


def _dtype(given: DTypeLike) -> np.dtype[Any]:
    dtype = np.dtype(given)
    if dtype.hasobject or dtype.shape or dtype.kind == "T":
        raise TypeError(f"a tile holds plain items of a fixed size, and {dtype} is not that")
    return dtype


def _check_fit(name: str, values: NDArray[Any], dtype: np.dtype[Any]) -> None:
    """Refuses first values that would lose more than rounding. Python's whole numbers are signed, and often fit."""
    if values.dtype.kind in "iu" and dtype.kind in "iu" and not np.can_cast(values.dtype, dtype):
        if values.min() < np.iinfo(dtype).min or values.max() > np.iinfo(dtype).max:
            raise ValueError(f"`{name}` holds {dtype}, and its `init` has numbers that don't fit that")
    elif not np.can_cast(values.dtype, dtype, "same_kind"):
        raise TypeError(f"`{name}` holds {dtype}, and its `init` of {values.dtype} can't be cast to that safely")


def _plain(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    raise TypeError(f"a report holds numbers, text, lists and dicts, not a {type(value).__name__}")
