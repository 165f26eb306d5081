"""A dict gives the bits of the same data in files, however its arrays and tables are labelled, or it is refused."""

import datetime
import functools
import tomllib
from pathlib import Path

import dask.array
import ledgerline as ll
import numpy as np
import pandas as pd
import pytest
import rasterio
import xarray
import zarr
from conftest import open_bug
from floods import assert_same_results
from ledgerline.flood import Raster

ROW, COLUMN = np.mgrid[:20, :20]
PLACE = rasterio.Affine(10, 0, 500_000, 0, -10, 5_000_200)
Y, X = 5_000_195.0 - 10 * np.arange(20), 500_005.0 + 10 * np.arange(20)
HEIGHTS = 50 + 0.02 * ROW + 0.01 * COLUMN
RATES = 7.0 * ROW + COLUMN
START = datetime.datetime(2024, 5, 1, tzinfo=datetime.UTC)
BASIN = {"terrain": Raster(HEIGHTS, transform=PLACE, crs="EPSG:32633"), "edges": "closed", "duration_s": 600}


def labelled(values, **attributes):
    return xarray.DataArray(values, {"y": Y, "x": X}, ("y", "x"), attrs=attributes)


def loaded(array):
    array.to_netcdf("array.nc")
    return xarray.load_dataarray("array.nc")


def stored(array):
    """One that is still in its file, so that its attributes are that file's."""
    return zarr.create_array(zarr.storage.MemoryStore(), data=array.values, attributes=array.attrs)


def write(name, values, place=PLACE, unit=""):
    with rasterio.open(name, "w", "GTiff", *values.shape[::-1], 1, "EPSG:32633", place, values.dtype) as file:
        file.write(values, 1)
        file.units = [unit]
    return name


def rained(frame, **keys):
    return ll.flood.run({**BASIN, "rain_mm_h": [(0, frame), (300, 0)], **keys})


def with_meshes(array):
    north, east = xarray.broadcast(array.y, array.x)
    meshes = {"yc": (array.dims, north.values), "xc": (array.dims, east.values)}
    return xarray.DataArray(array.values, meshes, array.dims)


def in_system(array, code):
    return array.assign_coords(spatial_ref=((), 0, {"crs_wkt": rasterio.CRS.from_epsg(code).to_wkt()}))


LABELLINGS = {
    "as it is": lambda it: it,
    "rising y": lambda it: it.sortby("y"),
    "falling x": lambda it: it.sortby("x", ascending=False),
    "transposed": lambda it: it.sortby("y").T,
    "whole metres": lambda it: it.assign_coords(y=Y.astype(int), x=X.astype(int)).sortby("y").T,
    "32 bits": lambda it: it.assign_coords(y=Y.astype("f4"), x=X.astype("f4")).sortby("y"),
    "no dimension's name": lambda it: it.sortby("y").swap_dims(y="row", x="column"),
    "other names": lambda it: it.sortby("y").rename(y="a", x="b"),
    "only y": lambda it: it.drop_vars("x").sortby("y"),
    "meshes": lambda it: with_meshes(it.sortby("y")),
    "counts": lambda it: it.assign_coords(y=range(20), x=range(20)),
    "no coordinates": lambda it: it.drop_vars(["y", "x"]),
    "its system": lambda it: in_system(it, 32633),
    "dask": lambda it: it.sortby("y").chunk(7),
    "pandas": lambda it: it.sortby("y").T.to_pandas(),
}


@pytest.mark.parametrize("label", LABELLINGS.values(), ids=LABELLINGS)
def test_coordinates_are_followed_in_a_key_a_raster_and_a_state(label):
    right = rained(write("rain.tif", RATES), keep_state=True)
    assert_same_results(rained(label(labelled(RATES))), right)
    terrain = Raster(label(labelled(HEIGHTS)), transform=PLACE, crs="EPSG:32633")
    assert_same_results(rained(Raster(label(labelled(RATES)), transform=PLACE), terrain=terrain), right)
    assert np.array_equal(right.state.with_depth(label(labelled(RATES))).depth, RATES)


def test_another_window_lies_where_it_says_and_a_labelled_array_suits_a_terrain_that_is_south_up():
    wide = np.arange(144.0).reshape(12, 12)
    frame = xarray.DataArray(wide, {"y": 5_000_230 - 20.0 * np.arange(12), "x": 499_990 + 20.0 * np.arange(12)})
    right = rained(write("wide.tif", wide, rasterio.Affine(20, 0, 499_980, 0, -20, 5_000_240)))
    assert_same_results(rained(frame.sortby("y").T), right)
    write("up.tif", HEIGHTS[::-1], rasterio.Affine(10, 0, 500_000, 0, 10, 5_000_000))
    assert_same_results(rained(labelled(RATES), terrain="up.tif"), rained(RATES))
    for terrain in "up.tif", Raster(HEIGHTS[::-1], transform=rasterio.open("up.tif").transform):
        for given in terrain, {"files": [terrain]}:
            with pytest.raises(ValueError, match="could be in the order of the terrain's array"):
                rained(RATES, terrain=given)


@pytest.mark.parametrize(
    ("frame", "message"),
    [
        (labelled(RATES).assign_coords(y=Y + 100), "cover"),
        (labelled(RATES).isel(y=np.roll(range(20), 3)), "neither the terrain's"),
        (labelled(RATES).assign_coords(y=Y / 1e5, x=X / 1e5).rename(y="lat", x="lon"), "neither the terrain's"),
        (labelled(RATES).drop_vars(["y", "x"]).T, "x before y"),
        (in_system(labelled(RATES), 32632), "coordinate system"),
        (Raster(labelled(RATES).assign_coords(y=-Y), transform=PLACE), "run the other way"),
        (labelled(RATES, units="dBZ"), "dBZ"),
        (labelled(RATES, scale_factor=0.1), "unpacked already"),
    ],
)
def test_what_is_in_doubt_is_refused(frame, message):
    with pytest.raises(ValueError, match=message):
        rained(frame)


def test_units_packing_and_markers_are_followed():
    frame = labelled(RATES / 3600, units="kg m-2 s-1")
    right = rained(write("rain.tif", frame.values, unit="kg m-2 s-1"))
    assert_same_results(rained({"file": frame, "unit": frame.units}), right)
    frame = stored(frame)
    assert_same_results(rained(frame), right)
    assert_same_results(rained(Raster(frame, transform=PLACE)), right)
    ll.flood.save({**BASIN, "rain_mm_h": [(0, frame), (300, 0)]}, "saved.toml")
    assert_same_results(ll.flood.run(tomllib.loads(Path("saved.toml").read_text())), right)
    assert_same_results(rained({"file": labelled(RATES, units="in/h"), "unit": "mm/h"}), rained(RATES))
    assert_same_results(rained(labelled((2 * RATES - 6).astype("i2"), scale_factor=0.5, add_offset=3)), rained(RATES))
    assert rained(stored(xarray.DataArray(0.01, attrs={"units": "kg m-2 s-1"}))).volume["rain_m3"] == pytest.approx(120)
    holed = Raster(labelled(np.where(ROW + COLUMN < 3, 0, HEIGHTS), _FillValue=0), transform=PLACE)
    assert np.array_equal(np.isnan(rained(10, terrain=holed).maps["depth"]), ROW + COLUMN < 3)


@open_bug
def test_known_issue_an_arrays_valid_range_is_ignored():
    corner = ROW + COLUMN < 3
    heights = loaded(labelled(np.where(corner, 45, HEIGHTS), valid_range=[48.0, 60.0]))
    depth = rained(10, terrain=Raster(heights, transform=PLACE)).maps["depth"]
    assert np.array_equal(np.isnan(depth), corner), "known issue"


def test_new_depths_keep_their_mask_their_unit_and_their_place():
    state = rained(RATES, keep_state=True).state
    masked = dask.array.ma.masked_equal(dask.array.from_array(1.0 * (ROW < 5), 7), 0)
    assert np.array_equal(state.with_depth(masked).depth, np.where(ROW < 5, 1, state.depth))
    assert state.with_depth(stored(labelled(RATES, units="cm"))).depth == pytest.approx(RATES / 100)
    with pytest.raises(ValueError, match="not the centres"):
        state.with_depth(labelled(RATES).assign_coords(y=Y + 100))


FLOWS = [0, 5.5, 1]
TABLES = {
    "cfs": pd.DataFrame({"time_s": [0, 300, 600], "flow_cfs": FLOWS}),
    "minutes, last": pd.DataFrame({"m3_s": FLOWS, "time_min": [0, 5, 10]}),
    "an index": pd.DataFrame({"time_min": [0, 5, 10], "m3_s": FLOWS}).set_index("time_min"),
    "dates": pd.DataFrame({"flow_cfs": FLOWS}, pd.date_range("2024-05-01", periods=3, freq="5min", name="time")),
    "zoned dates": pd.DataFrame({"time": pd.date_range(START, periods=3, freq="5min"), "m3_s": FLOWS}),
}


def fed(series):
    return ll.flood.run({**BASIN, "start": START, "inflow": [{"x": 500_105, "y": 5_000_105, "m3_s": series}]})


@pytest.mark.parametrize("table", TABLES.values(), ids=TABLES)
def test_a_table_is_read_as_its_file_is(table):
    table.to_csv("flow.csv", index=bool(table.index.name))
    assert_same_results(fed(table), fed("flow.csv"))
    if not isinstance(table.index, pd.DatetimeIndex):
        assert_same_results(fed(table.to_records(index=bool(table.index.name))), fed("flow.csv"))


def test_tables_without_a_file_of_their_own():
    pairs = [*zip([0, 300, 600], FLOWS, strict=True)]
    spans = pd.DataFrame({"m3_s": FLOWS}, pd.to_timedelta([0, 5, 10], "min"))
    unclear = pd.DataFrame(pairs, columns=["time_s", "upper"])
    for table in pd.DataFrame(pairs), spans, {"file": unclear, "column": "upper", "unit": "m3/s"}:
        assert_same_results(fed(table), fed(pairs))
    line = [[500_020, 5_000_050], [500_170, 5_000_110]]
    points = pd.DataFrame(line, columns=["x", "y"], index=["left", "right"])[["y", "x"]]
    assert_same_results(*(rained(RATES, section=[{"name": "s", "line": it}]) for it in (line, points)))


def test_a_saved_dicts_arrays_lie_on_the_terrain_that_its_file_names(scene):
    Path("town [1]").mkdir()
    write("dem.tif", HEIGHTS, rasterio.Affine(20, 0, 500_000, 0, -20, 5_000_400))
    write("town [1]/dem.tif", HEIGHTS)
    for terrain, here in ("dem.tif", "town [1]/dem.tif"), ("../dem.tif", "dem.tif"):
        ll.flood.save({**BASIN, "terrain": terrain, "rain_mm_h": [(0, RATES), (300, 0)]}, "town [1]/basin.toml")
        scene.command("run", "--sequential", "--out", "out", "flood", "town [1]/basin.toml")
        assert ll.flood.load("out").volume == rained(RATES, terrain=here).volume


def test_none_in_a_member_is_refused_only_if_it_would_have_to_take_a_value_away():
    members = [{"name": "soil"}, {"name": "paved", "infiltration_mm_h": None}]
    assert len(rained(30, member=members).members) == 2
    with pytest.raises(ValueError, match=r"\['member'\]\[1\]\['infiltration_mm_h'\] is None"):
        rained(30, member=members, infiltration_mm_h=20)
    with pytest.raises(ValueError, match=r"\['paved'\]\['infiltration_mm_h'\] is None"):
        rained(30, matrix={"ground": {"soil": {}, "paved": {"infiltration_mm_h": None}}}, infiltration_mm_h=20)


def test_attributes_that_arithmetic_may_have_left_behind_are_refused():
    converted = (loaded(labelled(RATES, units="in/h")) * 25.4).assign_attrs(units="in/h")
    heights = Raster(labelled(HEIGHTS, positive="down"), transform=PLACE)
    for frame, keys in (converted, {}), (converted[0, 0], {}), (10, {"terrain": heights}):
        with pytest.raises(ValueError, match="may have been"):
            rained(frame, **keys)
    assert_same_results(rained(converted.assign_attrs(units="mm/h")), rained(RATES * 25.4))


def test_a_unit_is_in_doubt_however_the_values_were_changed():
    rain, feet, depths = (loaded(labelled(RATES, units=it)) for it in ("in/h", "ft", "cm"))
    rain *= 25.4
    feet.values = HEIGHTS
    below = loaded(labelled(-HEIGHTS, positive="down")).copy(data=HEIGHTS)
    terrains = [{"terrain": Raster(it, transform=PLACE)} for it in (feet, below)]
    for keys in {"rain_mm_h": [(0, rain), (300, 0)]}, {"edit": [{"raster": feet}]}, *terrains:
        with pytest.raises(ValueError, match="may have been"):
            rained(10, **keys)
    with pytest.raises(ValueError, match="may have been"):
        rained(10, keep_state=True).state.with_depth(depths)
    assert_same_results(rained({"file": rain, "unit": "mm/h"}), rained(RATES * 25.4))
    assert_same_results(rained(10, terrain={"file": Raster(feet, transform=PLACE), "unit": "m"}), rained(10))


def test_an_array_made_like_the_terrain_has_no_unit_of_length_where_none_could_be_meant():
    like = functools.partial(xarray.full_like, loaded(labelled(HEIGHTS, units="metre")))
    soils = [{"model": "curve-number", "cn": it} for it in (like(95), np.full((20, 20), 95.0))]
    right = rained(100, manning=np.full((20, 20), 0.03), infiltration_mm_h=soils[1])
    assert_same_results(rained(100, manning=like(0.03), infiltration_mm_h=soils[0]), right)
    # Rain in metres may be a total.
    with pytest.raises(ValueError, match="metre"):
        rained(like(0.01))


def test_an_array_with_the_terrains_coordinates_lies_on_it_wherever_that_is_put():
    terrain = Raster(labelled(HEIGHTS), 10)
    assert_same_results(rained(labelled(RATES).sortby("y"), terrain=terrain), rained(RATES, terrain=terrain))


def test_reduce_and_matrix_keep_their_order():
    study = {"matrix": {"z": ["b", "a"], "y": ["c", "d"]}, "reduce": {"z": "median", "y": "max"}}
    ll.flood.save({**BASIN, **study}, "study.toml")
    saved = tomllib.loads(Path("study.toml").read_text())
    assert [*saved["matrix"]] == [*saved["reduce"]] == ["z", "y"]
