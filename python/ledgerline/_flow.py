"""The list that a script writes."""

import contextlib
import json
import operator
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, ClassVar, NamedTuple, Self, SupportsIndex, TypeAlias, overload

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _ending, _halos, _later, _lazy, _outputs, _process, _script, _values
from ._dataset import Crs, Dataset
from ._kernel import Block
from ._native import Array, Cell, Error, Grid, Placement, Session, Tile, Tiles
from ._source import number_of
from ._state import State
from ._watcher import Watcher

Shape: TypeAlias = SupportsIndex | Sequence[SupportsIndex]
Recipe: TypeAlias = Callable[[NDArray[Any], Block], None]

_BLOCKS = Placement.blocks()
_SECOND_FLOW = (
    "the script opens a second flow, and a run has one. Put all the work in one flow, or start a run for each"
)


class _Code(NamedTuple):
    """A function that the runtime calls, a number that tells it from others, and whether it may run at any time."""

    function: Callable[..., None]
    number: int
    pure: bool


class Flow:
    """A script's one sequential list of tiles and tasks. Use it in a `with` block.

    Under the `ledgerline` command every node runs the script, which has one flow and ends with its block.
    """

    _first: ClassVar["Flow | None"] = None

    def __init__(self) -> None:
        self._opened: Session | None = None
        self._settings = contextlib.ExitStack()
        self._datasets: dict[str, Dataset] = {}

    def __enter__(self) -> Self:
        if self._opened is not None:
            raise Error("a flow is opened once")
        if _process.LAUNCHED and Flow._first:
            Flow._first._session.close(_SECOND_FLOW)
            raise Error(_SECOND_FLOW)
        self._settings.enter_context(_process.one_thread_each())
        self._settings.enter_context(_process.catching_compiled_errors())
        self._settings.enter_context(_process.telling_tasks_lines_apart())
        self._opened = Session()
        doubt = _later.missed_by_a_finally(sys._getframe(1)) if _process.LAUNCHED else None
        if doubt and not _script.may_open_another_flow(sys._getframe(1)):
            with self._settings:
                self._opened.close(doubt)
        self._state = State(self._opened, sys._getframe(1))
        self._settings.enter_context(self._state.opened())
        Flow._first = self if _process.LAUNCHED else None
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        sys.stdout.flush()
        succeeded = error is None or (isinstance(error, SystemExit) and not error.code)
        # To end here might pass the first of several flows off as the whole script.
        goes_on = error is None and _process.LAUNCHED and _script.may_open_another_flow(sys._getframe(1))
        if succeeded:
            # A failure spends the flow, so closing it reports that.
            with contextlib.suppress(Error):
                for dataset in self._datasets.values():
                    dataset._finish()
            try:
                self._state.finish(goes_on)
            except Error as refusal:
                with self._settings:
                    self._session.close(str(refusal))
        if error is not None and not succeeded:
            # The script's own exception goes on its way.
            with self._settings, contextlib.suppress(Error):
                self._session.close(_process.describe(error))
            return
        if _process.ON_NODE:
            # A node never returns from closing, so first the script ends and finishes its own files.
            with self._settings:
                self._session.end()
        elif not goes_on:
            with self._settings:
                self._session.close(None)
        if _process.LAUNCHED or _process.ON_NODE:
            _ending.Script(self._session, sys._getframe(1), stop=error is None and not goes_on)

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
        group: int | Tile | Cell = 0,
        init: ArrayLike | Callable[[NDArray[Any]], None] | None = None,
    ) -> Tile:
        """Declares one tile, on node `group` mod N, or in the group of another tile or of a grid's cell.

        It starts as zeros, as the value `init`, or as what `init(tile)` writes on its owner.
        """
        sizes = _sizes(shape)
        if callable(init):
            return self._session.tile(name, sizes, _dtype(dtype), group, _scripts_own(init))
        fill = self._recipe(name, sizes, dtype, init)
        whole = fill and _Code(lambda tile: fill.function(tile, ()), fill.number, fill.pure)
        return self._session.tile(name, sizes, _dtype(dtype), group, whole)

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
        has the slices of the whole array that the tile holds. Of an array that is not in memory, such as xarray's or
        Zarr's, a node reads only its own tiles.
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
        inside = self._recipe(name, sizes, dtype, init, in_grid=(blocks, halo))
        if inside and callable(init):
            inside = inside._replace(function=_halos.by_blocks(inside.function, (rows, cols), blocks))
        what = f"the `boundary` of `{name}`"
        fixed = np.array(0 if callable(boundary) else _values.unmasked(what, boundary))
        if not callable(boundary):
            self._session.note_data(_values.checksum(fixed))

        if callable(boundary):
            boundary = _watched(boundary, boundary)

        def recipe(cells: NDArray[Any], window: Block) -> None:
            beyond = _values.unmasked(what, boundary(*np.ogrid[window])) if callable(boundary) else fixed
            within = _halos.overlap(window, (slice(0, rows), slice(0, cols)))
            for side in _halos.sides(within, window):
                _values.store(what, cells[side], np.broadcast_to(beyond, cells.shape)[side])
            return inside.function(cells[_halos.relative(within, window)], within) if inside else None

        layout = (rows, cols), (blocks[0], blocks[1]), halo, layers[0] if layers else 1
        code = _Code(recipe, number_of(recipe, name), not callable(boundary) and (inside is None or inside.pure))
        return self._session.grid(name, layout, _dtype(dtype), placement, code)

    def reduction(
        self, name: str, beside: Array | Grid | Iterable[Tile], shape: Shape = 1, dtype: DTypeLike = np.float64
    ) -> "Reduction":
        """Declares a small part beside each of some tiles, and the tree that combines them. Reuse it in loops."""
        return Reduction(self, self._session.reduction(name, beside, _sizes(shape), _dtype(dtype)))

    def place(self, group: int | Tile | Cell, node: int) -> None:
        """Moves a group, or a tile's group, to `node` mod N. Later tasks whose first output is in it run there.

        Results don't change. Every node must make the same moves: work them out from `read`, and never from a clock.
        """
        self._session.place(group, node)

    def balance(self, data: Array | Grid, costs: ArrayLike) -> None:
        """Moves a few tiles or blocks, so that each node has one compact patch with about its share of `costs`.

        There is one cost for each, in any unit. They must be the same on every node, as for `place`.
        """
        self._session.balance(data, costs)

    def discard(self, *data: Tile | Array | Grid) -> None:
        """Frees tiles once the tasks so far have used them. They leave memory and the saves, and a later use fails.

        What has been given to `export` stays. `export_now` and `snapshot` need no tile to stay.
        """
        for it in data:
            self._session.discard(it)

    def read(self, data: Tile | Array | Grid) -> NDArray[Any]:
        """The current value, on every node, for loops and branches that depend on data.

        It waits until the value is computed. Every node keeps all that was read on its disk and in its saves, so use
        `export` for results, and a reduction for a test in a loop.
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
        """Makes the value that `data` has when the list ends the result `name`.npy. The owners write it.

        Call it before the first task that writes `data`, or after the last.
        """
        self._export(data, data.name if name is None else name, "export")

    def export_now(self, data: Tile | Array | Grid, name: str) -> None:
        """Makes the value that `data` has now the result `name`.npy, which leaves the nodes as the run goes on.

        It stays in no node's memory and in no save, and `ledgerline fetch` gets it before the run is complete.
        """
        self._export(data, name, "export_now")

    def snapshot(self, data: Tile | Array | Grid, name: str) -> None:
        """Like `export_now`, but the owners keep a copy until the list ends, and write it then."""
        self._export(data, name, "snapshot")

    def _export(self, data: Tile | Array | Grid, name: str, when: str) -> None:
        file = name.removesuffix(".npy") + ".npy"
        self._session.export(data, ascii(np.lib.format.dtype_to_descr(data.dtype)), file, when)

    def dataset(
        self, name: str, transform: Sequence[float], crs: Crs | str | None = None, units: Mapping[str, str] = {}
    ) -> Dataset:
        """Begins the result `name`.zarr, for maps that xarray and GDAL open with their coordinates.

        `transform` is (cell width, 0, left edge, 0, -cell height, top edge), as in rasterio. `crs` is WKT or has
        `to_wkt`. `units` has those of any fields, and of `time`, `x` and `y`.
        """
        dataset = Dataset(self._session, name, transform, crs, units)
        if self._datasets.setdefault(dataset.folder, dataset) is not dataset:
            raise ValueError(f"there is a dataset `{dataset.folder}` already")
        return dataset

    def write_file(self, name: str, content: bytes | str) -> None:
        """Writes a small result file that the script itself has made, the same on every node."""
        self._session.write_file(name, content.encode() if isinstance(content, str) else content)

    def report(self, key: str, value: object) -> None:
        """Adds a field to `report.json`. Its last value must be the same on every node."""
        text = json.dumps(value, allow_nan=False, default=_plain)
        json.loads(text, parse_int=_check_whole_number)
        self._session.report(key, text)

    def show(self, label: str, value: object) -> None:
        """Shows `str(value)` under `label` on the page and in `ps`, in place of its last value."""
        self._session.show(label, str(value))

    def progress(self, share: float) -> None:
        """Says how far the script has got, from 0 to 1, for the progress bar."""
        self._session.progress(share)

    def _recipe(
        self,
        name: str,
        sizes: list[int],
        dtype: DTypeLike,
        init: ArrayLike | Recipe | None,
        in_grid: tuple[list[int], int] | None = None,
    ) -> _Code | None:
        if init is None:
            return None
        if callable(init):
            return _scripts_own(init, name)
        what, leading = f"the `init` of `{name}`", len(sizes) - 2 if in_grid else 0
        if _lazy.is_lazy(init, sizes):
            reader = _lazy.Reader(what, init, _dtype(dtype), leading)
            self._session.note_data(reader.checksum())

            def read(tile: NDArray[Any], block: Block) -> None:
                # A lone tile has no slices.
                area = block or tuple(slice(0, size) for size in sizes)
                return reader.fill_with_halo(tile, area, *in_grid) if in_grid else reader.fill(tile, area)

            return _Code(read, number_of(read), pure=False)
        values = _values.fitting(what, init, _dtype(dtype))
        self._session.note_data(_values.checksum(values))
        # One number is cheap to keep, and then the tiles need no memory until they are used.
        pure = values.size == 1
        if pure:
            _values.store(what, np.empty(values.shape, dtype), values)
        try:
            whole = np.broadcast_to(values.copy() if pure else values, sizes)
        except ValueError:
            raise ValueError(f"`{name}` has the shape {tuple(sizes)}, and its `init` has {values.shape}") from None

        def copy(tile: NDArray[Any], block: Block) -> None:
            _values.store(what, tile, whole[*[slice(None)] * leading, *block])

        return _Code(copy, number_of(copy), pure)


class Reduction:
    """Parts that tasks fill, and a tree of tasks that combines them in an order that the node count can't change.

    Each way to combine them has one tile for its total, which it overwrites. The parts are left as they are.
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
        return self._flow._session.combine_with(self.parts, getattr(fold, "__name__", "combine"), _scripts_own(fold))

    def sum(self) -> Tile:
        """Combines the parts by adding them, item by item. The sum must fit their type."""
        return self._apply("sum", _add)

    def min(self) -> Tile:
        """Combines the parts by keeping the least, or a NaN if there is one."""
        return self._apply("min", np.minimum)

    def max(self) -> Tile:
        """Combines the parts by keeping the greatest, or a NaN if there is one."""
        return self._apply("max", np.maximum)

    def _apply(self, name: str, op: Callable[..., object]) -> Tile:
        def fold(total: NDArray[Any], part: NDArray[Any]) -> None:
            op(total, part, out=total)

        session = self._flow._session
        floats = session.combine_floats(self.parts, name)
        return floats or session.combine_with(self.parts, name, _Code(fold, number_of(fold), pure=True))


def _add(total: NDArray[Any], part: NDArray[Any], out: NDArray[Any]) -> None:
    """NumPy's own `sum` widens small whole numbers, and a tile can't."""
    is_narrow = total.dtype.kind in "biu" and total.itemsize < 8
    out[...] = exact = np.add(total, part, dtype=np.int64 if is_narrow else None)
    if is_narrow and (out != exact).any():
        raise OverflowError(f"the sum doesn't fit in {out.dtype}: give the reduction `dtype=np.int64`")


def _scripts_own(function: Callable[..., None], label: str = "") -> _Code:
    """For a function of the script's that writes into its first argument."""
    body = _values.refusing_masks(_outputs.guard_first(function))
    return _Code(_watched(body, function), number_of(function, label), pure=False)


def _watched(body: Callable[..., Any], function: Callable[..., Any]) -> Callable[..., Any]:
    """`body`, which calls the script's `function`, for the tasks of the call that is being made."""
    watcher = Watcher(body, function)
    watcher.native.pass_call()
    return watcher.run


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


def _check_whole_number(digits: str) -> None:
    if not -(2**63) <= int(digits) < 2**64:
        raise ValueError(f"a report's whole numbers have at most 64 bits, and {digits} has more. Give it as `str(...)`")


def _plain(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    raise TypeError(f"a report holds numbers, text, lists and dicts, not a {type(value).__name__}")
