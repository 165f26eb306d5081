"""Takes in a flood's arrays and tables, with all that they say of themselves: masks, packing, units and coordinates."""

import csv
import datetime
import io
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ._native import unit_ratio
from ._values import with_mask

_MARKERS = "_FillValue", "missing_value", "nodata"
# What the names of coordinates and columns mean: the axis, which is 0 for y and 1 for x, and whether it is in degrees.
_MEANINGS = {
    name: (axis, in_degrees)
    for axis, in_degrees, names in [
        (0, False, "y yc northing projection_y_coordinate"),
        (1, False, "x xc easting projection_x_coordinate"),
        (0, True, "lat xlat rlat latitude grid_latitude degrees_north"),
        (1, True, "lon xlong rlon longitude grid_longitude degrees_east"),
    ]
    for name in names.split()
}
# A coordinate may be off by this share of a cell, besides the rounding of its type.
_SLACK = 0.01


class Grid(NamedTuple):
    shape: Sequence[int]
    transform: Sequence[float]
    """GDAL's six numbers."""


class Cells(NamedTuple):
    """An array of rows and columns, in C's order and in a type that the solver reads. NaN is nodata."""

    values: NDArray[Any]
    unit: str
    crs: str
    axes: tuple["_Axis", "_Axis"]

    def on(self, grid: Grid) -> tuple[NDArray[Any], bool] | None:
        """The values in the grid's order, and whether coordinates vouch for all of it. None if they lie elsewhere."""
        west, width, _, north, _, height = grid.transform
        y, x = self.axes
        steps = y.order_on(north, height, grid.shape[0]), x.order_on(west, width, grid.shape[1])
        if not all(step or axis.says_nothing() for step, axis in zip(steps, self.axes, strict=True)):
            return None
        return np.ascontiguousarray(self.values[:: steps[0] or 1, :: steps[1] or 1]), all(steps)

    def beside(self, other: "Cells") -> NDArray[Any] | None:
        """The values in the order of another array, if that has the same coordinates."""
        steps = []
        for own, its in zip(self.axes, other.axes, strict=True):
            if own.centres is None or its.centres is None or own.says_nothing():
                return None
            steps += [step for step in (1, -1) if np.array_equal(own.centres[::step], its.centres)][:1]
        return np.ascontiguousarray(self.values[:: steps[0], :: steps[1]]) if len(steps) == 2 else None

    def own_transform(self) -> list[float] | None:
        """Where its coordinates put it, if they leave no doubt."""
        y, x = (axis.edge_and_step(has_crs=bool(self.crs)) for axis in self.axes)
        return None if y is None or x is None else [*x, 0, y[0], 0, y[1]]

    def runs_against(self, transform: Sequence[float]) -> bool:
        """Whether its coordinates rise where a grid's fall, or the reverse."""
        return self.axes[0].runs_against(transform[5]) or self.axes[1].runs_against(transform[1])


class _Axis(NamedTuple):
    """The coordinates along an array's rows or columns, and what their labels mean."""

    centres: NDArray[Any] | None = None
    axis: int | None = None
    in_degrees: bool = False
    unit: str = ""

    def says_nothing(self) -> bool:
        """Whole numbers may just count."""
        if self.centres is None:
            return True
        counts = self.centres.dtype.kind in "iu" and self.centres[0] in (0, 1)
        return counts and bool((np.diff(self.centres) == 1).all())

    def order_on(self, edge: float, step: float, count: int) -> int:
        """1 or -1 if they are the centres of these cells, in that order, and else 0."""
        if self.centres is None or len(self.centres) != count:
            return 0
        right, rounding = edge + step * (np.arange(count) + 0.5), self.centres.dtype.kind == "f"
        slack = _SLACK * abs(step) + (np.spacing(abs(self.centres).max()) if rounding else 0)
        return next((order for order in (1, -1) if (abs(self.centres[::order] - right) <= slack).all()), 0)

    def edge_and_step(self, *, has_crs: bool) -> tuple[float, float] | None:
        if self.centres is None or self.axis is None or self.in_degrees or self.says_nothing() or len(self.centres) < 2:
            return None
        if self.unit and unit_ratio(self.unit, "m") != 1 and not (has_crs and unit_ratio(self.unit, "km") != 1):
            return None
        first, count = float(self.centres[0]), len(self.centres)
        step = (float(self.centres[-1]) - first) / (count - 1)
        return (first - step / 2, step) if step and self.order_on(first - step / 2, step, count) == 1 else None

    def runs_against(self, step: float) -> bool:
        if self.centres is None or self.says_nothing():
            return False
        return bool((np.diff(self.centres.astype(float)) * step < 0).any())


def attributes(given: object) -> Mapping[str, Any]:
    """Those of xarray, pandas, Zarr and HDF5. An array of netCDF4 applies its own as it is read."""
    return dict(getattr(given, "attrs", None) or {})


def _text(label: object) -> str:
    return label.decode() if isinstance(label, bytes) else str(label)


def _is_pints(given: object) -> bool:
    return type(given).__module__.partition(".")[0] == "pint"


def unit_of(given: Any) -> str:
    """The unit that it states, as an attribute or as a quantity of pint's or astropy's, or nothing."""
    own = attributes(given)
    # xarray may wrap a quantity.
    inner = getattr(getattr(given, "variable", None), "_data", given)
    held = [] if hasattr(given, "columns") or hasattr(given, "iloc") else [getattr(inner, "unit", None)]
    held += [getattr(inner, "units", None)] if held else []
    label = next((it for it in (*held, own.get("units"), own.get("unit")) if it is not None), "")
    return format(label, "~") if _is_pints(label) else _text(label).strip()


def may_be_stale(given: object) -> bool:
    """Whether its attributes may be older than its values. xarray and pandas keep them through arithmetic."""
    return hasattr(given, "coords") or hasattr(given, "set_dims") or hasattr(given, "iloc")


def refuse_a_stale_unit(given: object, wanted: str | None, what: str) -> None:
    stated, own = unit_of(given), attributes(given)
    is_an_attribute = "units" in own or "unit" in own
    if wanted and is_an_attribute and may_be_stale(given) and unit_ratio(stated, wanted) not in (None, 1):
        raise ValueError(
            f"{what} has the attribute `units` = {stated!r}, but may have been converted since it got that. If it is "
            f"in {wanted}, set the attribute to that. If not, convert it and then do so, or for a raster give "
            f'{{"file": ..., "unit": "{stated}"}}'
        )


def numbers(given: Any, what: str) -> NDArray[Any]:
    """The values, unpacked, with NaN for all that is masked or marked as missing."""
    given = given.magnitude if _is_pints(given) else given
    has_masked_rows = isinstance(given, list | tuple) and any(map(np.ma.isMaskedArray, given))
    array = np.ma.array(given) if has_masked_rows else with_mask(given)
    values, own = np.asarray(array), attributes(given)
    if values.dtype.kind not in "biuf":
        return array
    markers = [np.ravel(own[name]) for name in _MARKERS if own.get(name) is not None]
    markers = [
        it.astype(values.dtype if values.dtype.kind == "f" else float) for it in markers if it.dtype.kind in "iuf"
    ]
    is_missing = np.ma.getmask(array) | (np.isin(values, np.concatenate(markers)) if markers else np.False_)
    if values.dtype.kind == "i" and _text(own.get("_Unsigned")).lower() == "true":
        values = values.astype(f"u{values.itemsize}")
    scale, offset = (float(np.ravel(own.get(*it))[0]) for it in (("scale_factor", 1), ("add_offset", 0)))
    if (scale, offset) != (1, 0):
        if values.dtype.kind == "f":
            raise ValueError(
                f"{what} has floats and a `scale_factor` or an `add_offset`, so it may be unpacked already. "
                "Apply those if need be, and take them out of its `attrs`"
            )
        values = values.astype(np.float64) * scale + offset
    if is_missing.any():
        values = values.astype(np.float32 if values.dtype == np.float32 else np.float64)
        values[is_missing] = np.nan
    return values


def in_unit(values: NDArray[Any], stated: str, wanted: str, what: str) -> NDArray[Any]:
    """Converts them from the unit that they state, if any."""
    ratio = unit_ratio(stated, wanted) if stated else 1
    if ratio is None:
        raise ValueError(f"{what} states the unit `{stated}`, which can't be converted to {wanted}")
    return values if ratio == 1 else values.astype(np.float64) * ratio


def cells(given: Any, what: str) -> Cells:
    """A raster, with y along its rows."""
    values = numbers(given, what)
    if values.ndim != 2 or not values.size or values.dtype.kind not in "biuf":
        raise ValueError(f"{what} has {values.dtype} in the shape {values.shape}. Give rows and columns of numbers")
    first, second = _axes(given)
    if first.axis is not None and first.axis == second.axis:
        raise ValueError(f"{what} has {'yx'[first.axis]} along both its rows and its columns")
    if first.axis == 1 or second.axis == 0:
        if not (first.says_nothing() and second.says_nothing()):
            values, first, second = values.T, second, first
        elif len(values) == len(values.T):
            raise ValueError(f"{what} has x before y, and no coordinates. Transpose it, or give its bare `.values`")
    kind = values.dtype if values.dtype in (np.uint8, np.float32) else np.float64
    return Cells(np.require(values, kind, ["C", "A", "E"]), unit_of(given), _crs(given), (first, second))


def _meaning(*labels: object) -> tuple[int | None, bool]:
    found = [_MEANINGS[text] for label in labels if (text := _text(label).lower()) in _MEANINGS]
    return (found[0][0], any(in_degrees for _, in_degrees in found)) if found else (None, False)


def _axes(given: Any) -> list[_Axis]:
    """For each dimension, the coordinates that say most: named for an axis, in a projection, and not mere counts."""
    found: list[list[_Axis]] = [[], []]
    for along, name, own, centres in _coordinates(given):
        axis, in_degrees = _meaning(own.get("standard_name"), own.get("axis"), own.get("units"), name)
        is_number = centres is not None and centres.dtype.kind in "iuf"
        found[along].append(_Axis(centres if is_number else None, axis, in_degrees, _text(own.get("units", ""))))
    return [
        min(each, key=lambda it: (it.says_nothing(), it.axis is None, it.in_degrees), default=_Axis()) for each in found
    ]


def _coordinates(given: Any) -> Iterator[tuple[int, object, Mapping[str, Any], NDArray[Any] | None]]:
    """The dimension, name, attributes and values of each."""
    if hasattr(given, "iloc"):
        yield from ((along, index.name, {}, np.asarray(index)) for along, index in enumerate(given.axes))
    elif hasattr(given, "coords"):
        yield from ((along, name, {}, None) for along, name in enumerate(given.dims))
        for name, it in given.coords.items():
            is_an_axis = _meaning(it.attrs.get("standard_name"), it.attrs.get("axis"), name)[0] is not None
            if it.ndim == 1 and (is_an_axis or name in given.dims):
                yield given.dims.index(it.dims[0]), name, it.attrs, np.asarray(it)
            elif it.ndim == 2 and is_an_axis:
                mesh = np.asarray(it.transpose(*given.dims))
                along = int(np.ptp(mesh[0]) > np.ptp(mesh[:, 0]))
                lines = mesh if along else mesh.T
                # Like degrees, the coordinates of a rotated grid tell only which way it runs.
                yield along, name, it.attrs if (lines == lines[0]).all() else _as_degrees(name, it.attrs), lines[0]


def _as_degrees(name: object, own: Mapping[str, Any]) -> Mapping[str, Any]:
    return {
        "standard_name": "longitude" if _meaning(own.get("standard_name"), own.get("axis"), name)[0] else "latitude"
    }


def _crs(given: Any) -> str:
    """As CF and rioxarray keep it, beside the coordinates."""
    for it in getattr(given, "coords", {}).values():
        if text := it.attrs.get("crs_wkt") or it.attrs.get("spatial_ref"):
            return _text(text)
    return ""


def columns(given: Any, *, is_a_series: bool) -> list[tuple[str, NDArray[Any]]]:
    """The headings and columns of a table that has headings, or nothing. A series' index may be its time."""
    if hasattr(given, "coords") and given.ndim == 2:
        given = given.to_pandas() if np.asarray(given[given.dims[1]]).dtype.kind in "UOT" else None
    if hasattr(given, "iloc") and given.ndim == 2:
        index = given.index
        is_a_count = index.name is None and index.dtype.kind in "iuO"
        is_no_column = given.shape[1] > 1 and (is_a_count or not is_a_series)
        levels = [] if is_no_column else [index.get_level_values(level) for level in range(index.nlevels)]
        found = [(level.name or "time", level) for level in levels] + [*given.items()]
    else:
        names = getattr(getattr(given, "dtype", None), "names", None) or getattr(given, "column_names", None)
        found = [(name, given[name]) for name in names or getattr(given, "columns", ())]
    has_headings = all(isinstance(name, str) for name, _ in found)
    return [(name, numbers(values, name)) for name, values in found] if has_headings else []


def as_points(table: Sequence[tuple[str, NDArray[Any]]]) -> list[Any]:
    """Rows of x, y and whatever else it has. Columns that are not named for an axis keep their order."""
    ordered = sorted(table, key=lambda column: {1: 0, 0: 1, None: 2}[_meaning(column[0])[0]])
    return [*zip(*(values.tolist() for _, values in ordered), strict=True)]


def as_csv(table: Sequence[tuple[str, NDArray[Any]]]) -> bytes:
    """The table as a file, which the solver reads by the rules of any other."""
    second = np.timedelta64(1, "s")
    table = [("time_s", it / second) if it.dtype.kind == "m" else (name, it) for name, it in table]
    writer = csv.writer(text := io.StringIO(), lineterminator="\n")
    writer.writerow(name for name, _ in table)
    writer.writerows(zip(*(map(_cell, values) for _, values in table), strict=True))
    return text.getvalue().encode()


def _cell(value: object) -> str:
    text = value.isoformat() if isinstance(value, datetime.date) else str(value)
    return "" if text in ("nan", "NaT", "None", "<NA>") else text
