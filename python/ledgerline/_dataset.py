"""Maps with their coordinates, as a Zarr store (version 2) with one chunk for each block."""

import json
import math
import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from ._native import Grid, Session

Field: TypeAlias = Grid | tuple[Grid, int]
"""A grid, or a grid with layers and the number of one."""

_COORDINATES = ("x", "y", "time", "crs")
_BLOSC = {"id": "blosc", "cname": "lz4", "clevel": 5, "shuffle": 1, "blocksize": 256 << 10}


class Crs(Protocol):
    """A coordinate system of rasterio's or pyproj's."""

    def to_wkt(self) -> str: ...


class _Storage(NamedTuple):
    """How an array is cut into files."""

    shape: tuple[int, ...]
    chunks: tuple[int, ...]
    dtype: str


class Dataset:
    """Named maps on one set of cells, which xarray and GDAL open. `Flow.dataset` makes one."""

    def __init__(
        self, session: Session, name: str, transform: Sequence[float], crs: Crs | str | None, units: Mapping[str, str]
    ) -> None:
        self._session, self._units = session, dict(units)
        self.folder = name.removesuffix(".zarr") + ".zarr"
        """Its name among the results."""
        numbers = [float(number) for number in transform][:6]
        if len(numbers) != 6 or not all(map(math.isfinite, numbers)):
            raise self._refusal("needs a `transform` of six finite numbers")
        width, skew_x, left, skew_y, height, top = numbers
        if skew_x or skew_y or not width or not height:
            raise self._refusal(
                f"has the `transform` {tuple(numbers)}. Give (width, 0, left, 0, -height, top), as rasterio does: "
                "cells must have a size, and can't be rotated"
            )
        self._axes = {"y": (top, height), "x": (left, width)}
        self._wkt = crs if crs is None or isinstance(crs, str) else crs.to_wkt()
        if self._wkt is not None and not re.fullmatch(r"\s*[A-Z_]+\[.*\]\s*", self._wkt, re.DOTALL):
            raise self._refusal(f"has the `crs` {crs!r}. Give WKT, or a CRS of rasterio's or pyproj's")
        self._cells: tuple[int, ...] | None = None
        self._final: dict[str, _Storage] = {}
        self._timed: dict[str, _Storage] = {}
        self._times: list[float] = []
        self._is_compressed = False

    def export(self, /, **fields: Field) -> None:
        """Adds maps of (y, x), with the values that the fields have when the list ends, as `Flow.export` does."""
        self._final |= self._check(fields, taken=[*self._final, *self._timed])
        self._send(fields, "", "export")

    def export_now(self, time: float, /, **fields: Field) -> None:
        """Adds the values that the fields have now to maps of (time, y, x). Give the same fields each time.

        They leave the nodes as the run goes on, as with `Flow.export_now`. The store opens once the run is complete.
        """
        self._add_time(time, fields, "export_now")

    def snapshot(self, time: float, /, **fields: Field) -> None:
        """Like `export_now`, but the owners keep a copy until the list ends, and write it then."""
        self._add_time(time, fields, "snapshot")

    def _add_time(self, time: float, fields: Mapping[str, Field], when: str) -> None:
        if not math.isfinite(time) or (self._times and time <= self._times[-1]):
            raise self._refusal(f"is given the time {time}; times must be finite and must increase")
        stored = self._check(fields, taken=list(self._final))
        if self._times and stored != self._timed:
            raise self._refusal(
                f"needs the same fields in each snapshot, of the same types and blocks: {[*self._timed]}"
            )
        self._send(fields, f"{len(self._times)}.", when)
        self._timed = stored
        self._times.append(float(time))

    def _refusal(self, why: str) -> ValueError:
        return ValueError(f"the dataset `{self.folder}` {why}")

    def _check(self, fields: Mapping[str, Field], taken: list[str]) -> dict[str, _Storage]:
        if not fields:
            raise self._refusal("is given no field; name them, as in `depth=grid`")
        stored, cells = {}, self._cells
        for name, field in fields.items():
            grid, layer = field if isinstance(field, tuple) else (field, None)
            if not name.isidentifier() or name in (*_COORDINATES, *taken):
                raise self._refusal(f"can't have a field called `{name}`: the name is taken, or is no identifier")
            if not isinstance(grid, Grid) or grid.dtype.kind not in "iuf":
                raise self._refusal(f"takes grids of integers or floats, and `{name}` is not one")
            *layers, rows, cols = grid.shape
            if layer not in (range(*layers) if layers else [None]):
                wanted = f"(grid, layer), with a layer from 0 to {layers[0] - 1}" if layers else "the grid alone"
                raise self._refusal(f"needs `{name}` as {wanted}")
            cells = cells or (rows, cols)
            if (rows, cols) != cells:
                raise self._refusal(f"has {cells} cells, and `{name}` has {(rows, cols)}")
            stored[name] = _Storage(cells, tuple(side.stop for side in grid.blocks[0]), grid.dtype.str)
        self._cells = cells
        return stored

    def _send(self, fields: Mapping[str, Field], step: str, when: str) -> None:
        for name, field in fields.items():
            grid, layer = field if isinstance(field, tuple) else (field, 0)
            self._is_compressed = self._session.export_chunks(grid, layer, f"{self.folder}/{name}/{step}", when)

    def _finish(self) -> None:
        """Writes the coordinates and the metadata, once the number of times is known."""
        documents: dict[str, object] = {".zgroup": {"zarr_format": 2}, ".zattrs": {}}

        def describe(name: str, axes: list[str], storage: _Storage, attributes: Mapping[str, object]) -> None:
            fill = "NaN" if np.dtype(storage.dtype).kind == "f" else None
            compressor = _BLOSC if self._is_compressed and name not in _COORDINATES else None
            plain = {"zarr_format": 2, "order": "C", "compressor": compressor, "filters": None, "fill_value": fill}
            unit = {"units": self._units[name]} if name in self._units else {}
            documents[f"{name}/.zarray"] = {**storage._asdict(), **plain}
            documents[f"{name}/.zattrs"] = {"_ARRAY_DIMENSIONS": axes, **attributes, **unit}

        def coordinate(name: str, given: ArrayLike, **attributes: str) -> None:
            values = np.asarray(given, "<f8")
            describe(name, [name] * values.ndim, _Storage(values.shape, values.shape, "<f8"), attributes)
            self._session.write_file(f"{self.folder}/{name}/0", values.tobytes())

        for (name, (edge, step)), count in zip(self._axes.items(), self._cells or (), strict=False):
            coordinate(name, edge + (np.arange(count) + 0.5) * step, axis=name.upper())
        if self._times:
            coordinate("time", self._times, axis="T")
        located: dict[str, Any] = {}
        if self._wkt:
            # GDAL reads `_CRS`, and xarray's users the CF conventions' grid mapping.
            coordinate("crs", 0, crs_wkt=self._wkt)
            located = {"_CRS": {"wkt": self._wkt}, "grid_mapping": "crs", "coordinates": "crs"}
        for name, storage in self._final.items():
            describe(name, ["y", "x"], storage, located)
        for name, (shape, chunks, dtype) in self._timed.items():
            describe(name, ["time", "y", "x"], _Storage((len(self._times), *shape), (1, *chunks), dtype), located)
        documents[".zmetadata"] = {"zarr_consolidated_format": 1, "metadata": dict(documents)}
        for file, document in documents.items():
            self._session.write_file(f"{self.folder}/{file}", json.dumps(document, sort_keys=True).encode())
