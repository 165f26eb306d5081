"""Gridded rain as xarray and GDAL write it. On a flat and rough terrain, it stays where it fell."""

import numpy as np
import pytest
import rasterio.warp
import xarray as xr
from floods import attempt, cells, solve
from rasterio.crs import CRS

SINCE = "hours since 2024-05-01 06:00"
SITE = 'terrain = "dem.tif"\nedges = "closed"\nmanning = 10\nstart = 2024-05-01T06:00:00Z\nrain_mm_h = '
RUNNING = '{ file = "r.nc", totals = "running" }'
OR_DRY = '{ file = "r.nc", missing_mm_h = 0 }'
UTM, PLACE = "EPSG:32632", (9.5, 50)
OFFSETS = np.array([-20.0, -1, 0, 1, 20])


def convert(system, place):
    return np.ravel(rasterio.warp.transform("EPSG:4326", system, [place[0]], [place[1]]))


def write_terrain(system=UTM, place=PLACE):
    x, y = convert(system, place)
    corner = rasterio.Affine(10, 0, x - 20, 0, -10, y + 20)
    with rasterio.open("dem.tif", "w", "GTiff", 4, 4, 1, system, corner, "float32") as file:
        file.write(np.full((1, 4, 4), 10))


def frames(values, units="mm/h", hours=None, bounds=None, system=UTM, place=PLACE):
    """Five by five pixels. The middle one, of about 100 m, covers the terrain and has the values."""
    step, labels = (0.001, ["degrees_east", "degrees_north"]) if CRS.from_string(system).is_geographic else (100, "mm")
    axes = zip("xy", convert(system, place), labels, strict=True)
    coords = {name: (name, middle + step * OFFSETS, {"units": label}) for name, middle, label in axes}
    coords["time"] = ("time", hours or list(range(len(values))), {"units": SINCE})
    rain = np.multiply.outer(values, np.pad([[1.0]], 2))
    data = xr.Dataset({"pr": (("time", "y", "x"), rain, {"units": units})}, coords)
    return data.assign(time_bnds=(("time", "nv"), bounds)) if bounds else data


def mapped(data, **attributes):
    return data.assign(crs=((), 0, attributes), pr=data.pr.assign_attrs(grid_mapping="crs"))


def fallen_mm(hours, rain='"r.nc"'):
    return pytest.approx(1000 * cells(solve("out", 3600 * hours, SITE + rain) / "depth.tif").mean(), rel=0.005)


def refusal(hours, rain='"r.nc"'):
    return attempt("out", 3600 * hours, SITE + rain).stderr


@pytest.fixture(autouse=True)
def terrain(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_terrain()


@pytest.mark.parametrize(
    ("system", "place"),
    [
        ("EPSG:21781", (7.44, 46.95)),
        ("EPSG:27200", (174.8, -41.3)),
        ("EPSG:5683", (9, 50)),
        ("EPSG:2048", (18.5, -33.9)),
        ("EPSG:5170", (127, 37.5)),
        ("EPSG:3374", (-7, 62)),
        ("EPSG:3168", (102, 4)),
        ("EPSG:2000", (-63.05, 18.2)),
    ],
)
def test_a_terrain_on_an_old_datum_gets_the_rain_above_it(system, place):
    write_terrain(system, place)
    frames([30, 0], system="EPSG:4326", place=place).to_netcdf("r.nc")
    assert fallen_mm(1) == 30


def test_a_satellites_grid_must_say_how_it_is_swept():
    goes, place = "+proj=geos +h=35786023 +lon_0=-75 +sweep=x +ellps=GRS80", (-99, 40)
    write_terrain("EPSG:32614", place)
    data = frames([30, 0], system=goes, place=place)
    mapped(data, crs_wkt=CRS.from_string(goes).to_wkt(version="WKT2_2019")).to_netcdf("r.nc")
    assert fallen_mm(1) == 30
    mapped(data, esri_pe_string=CRS.from_string(goes).to_wkt(version="WKT1_ESRI")).to_netcdf("r.nc")
    assert "its projection is not known" in refusal(1)


@pytest.mark.parametrize(
    ("name", "parameters"),
    [("polar_stereographic", "stere +lat_0=90 +lat_ts=60"), ("lambert_conformal_conic", "lcc +lat_0=60 +lat_1=60")],
)
def test_one_standard_parallel_implies_the_origin(name, parameters):
    data = frames([30, 0], system=f"+proj={parameters} +datum=WGS84")
    mapped(data, grid_mapping_name=name, standard_parallel=60.0).to_netcdf("r.nc")
    assert fallen_mm(1) == 30


SPELLED = "+proj=utm +zone=32 +ellps=intl +towgs84=-87,-98,-121"
BY_ATTRIBUTES = {"utm_zone_number": 32, "semi_major_axis": 6378388.0, "inverse_flattening": 297.0}


@pytest.mark.parametrize(
    ("system", "attributes"),
    [
        ("EPSG:4230", {"crs_wkt": CRS.from_epsg(4230).to_wkt()}),
        ("EPSG:4230", {"epsg_code": "EPSG:4230"}),
        ("EPSG:4230", {"grid_mapping_name": "latitude_longitude", "horizontal_datum_name": "European Datum 1950"}),
        ("EPSG:23032", BY_ATTRIBUTES | {"horizontal_datum_name": "European Datum 1950"}),
        (SPELLED, BY_ATTRIBUTES | {"towgs84": [-87.0, -98, -121]}),
        (SPELLED, {"proj4": SPELLED}),
        (SPELLED, {"crs_wkt": CRS.from_string(SPELLED).to_wkt()}),
        (SPELLED, {"crs_wkt": CRS.from_string(SPELLED).to_wkt(version="WKT2_2019")}),
    ],
)
def test_rain_is_on_the_datum_that_it_states(system, attributes):
    mapped(frames([30, 0], system=system), **attributes).to_netcdf("r.nc")
    assert fallen_mm(1) == 30


def test_gdals_zarr_keeps_its_system():
    data = frames([30, 0], system="EPSG:32633")
    data.pr.attrs["_CRS"] = {"wkt": CRS.from_epsg(32633).to_wkt()}
    data.to_zarr("r.zarr", zarr_format=2)
    assert fallen_mm(1, '"r.zarr"') == 30


def test_files_with_equal_coordinates_must_have_one_projection():
    for name, hour, mapping in [("a", 0, {"epsg_code": UTM}), ("b", 1, {"crs_wkt": CRS.from_string(UTM).to_wkt()})]:
        mapped(frames([5], hours=[hour]), **mapping).to_netcdf(f"{name}.nc")
    assert fallen_mm(2, '"*.nc"') == 10
    mapped(frames([5], hours=[1]), epsg_code="EPSG:23032").to_netcdf("b.nc")
    assert "another grid" in refusal(2, '"*.nc"')


def test_a_mapping_must_agree_with_the_files_own_latitudes():
    data = mapped(frames([5, 0]), epsg_code=UTM)
    x, y = (it.ravel() for it in np.meshgrid(data.x, data.y))
    lon, lat = np.reshape(rasterio.warp.transform(UTM, "EPSG:4326", x, y), (2, 5, 5))
    data.assign_coords(lon=(("y", "x"), lon), lat=(("y", "x"), lat)).to_netcdf("r.nc")
    assert fallen_mm(1) == 5
    data.assign_coords(lon=(("y", "x"), lon), lat=(("y", "x"), lat + 0.18)).to_netcdf("r.nc")
    assert "20 km from where `lon` and `lat`" in refusal(1)


@pytest.mark.parametrize(("unit", "value"), [("kg s-1 m-2", 6 / 3600), ("mm (5 min)-1", 0.5)])
def test_a_rate_is_not_taken_for_a_total(unit, value):
    frames([value], unit, bounds=[[0, 1]]).to_netcdf("r.nc")
    assert fallen_mm(1) == 6


def test_times_must_lie_within_their_bounds():
    frames([0, 10, 0], bounds=[[2, 3], [3, 4], [4, 5]]).to_netcdf("r.nc")
    assert "outside its bounds" in refusal(3)
    assert fallen_mm(3, '{ file = "r.nc", totals = "starting" }') == 10


def test_a_clock_needs_no_colons():
    data = frames([10, 0])
    data.time.attrs["units"] = "hours since 2024-05-01T0600Z"
    data.to_netcdf("r.nc")
    assert fallen_mm(1) == 10


def test_the_bounds_of_lead_times_count_beside_valid_times():
    data = frames([0, 12, 0], hours=[1, 2, 3], bounds=[[0, 1], [1, 2], [2, 3]])
    data = data.rename(time="step", time_bnds="step_bnds")
    data.step.attrs["units"] = "hours"
    data.assign_coords(valid_time=("step", [1, 2, 3], {"units": SINCE})).to_netcdf("r.nc")
    assert fallen_mm(2) == 12


def test_a_bounded_rate_stops_before_a_gap_that_is_meant():
    frames([12, 12], hours=[1, 10], bounds=[[0, 1], [9, 10]]).to_netcdf("r.nc")
    assert fallen_mm(10, '{ file = "r.nc", max_gap_s = 36000 }') == 24


@pytest.mark.parametrize("missing_mm_h", [0, 3])
def test_rain_is_not_lost_with_a_running_total(missing_mm_h):
    frames([0, 2, np.nan, np.nan, 32], "mm", [0, 1, 2, 4, 5]).to_netcdf("r.nc")
    assert fallen_mm(5, RUNNING.replace("}", f", missing_mm_h = {missing_mm_h} }}")) == 32


def test_the_first_running_total_is_not_dropped():
    frames([30, 30, 35], "mm", [1, 2, 3]).to_netcdf("r.nc")
    assert "already above 0 at 3600 s" in refusal(3, RUNNING)


def test_a_running_total_may_dip_by_rounding_and_pass_through_nines():
    frames([980, 999, 998.988, 1000], "mm").to_netcdf("r.nc")
    assert fallen_mm(3, RUNNING) == 20


@pytest.mark.parametrize(("unit", "totals"), [("mm", "ending"), ("mm", "running"), ("mm day-1", "ending")])
def test_a_marker_does_not_fall_as_rain(unit, totals):
    frames([0, 9999], unit, [0, 24]).to_netcdf("r.nc")
    assert "a marker such as 9999" in refusal(1, RUNNING.replace("running", totals))


def test_a_valid_range_in_floats_may_be_of_the_stored_numbers():
    data = frames([0.5, 0.5])
    data.pr.attrs["valid_range"] = [1.0, 30000.0]
    data.to_netcdf(
        "r.nc", encoding={"pr": {"dtype": "int16", "scale_factor": 0.01, "add_offset": -0.01, "_FillValue": 0}}
    )
    assert fallen_mm(2) == 1


def test_rain_above_a_stale_valid_range_is_not_dry():
    frames([0.5, 250]).pr.assign_attrs(valid_max=1.0).to_netcdf("r.nc")
    assert fallen_mm(2, OR_DRY) == 0.5
    frames([0.5, 12.3]).pr.assign_attrs(valid_max=1.0).to_netcdf("r.nc")
    assert "must be deleted if it is stale" in refusal(2, OR_DRY)


def test_zarr_2_may_leave_out_chunks_of_zeros():
    packing = {"pr": {"dtype": "uint16", "chunks": (1, 5, 5)}, "time": {"chunks": (1,)}}
    frames([3, 0, 5]).astype("uint16").to_zarr("r.zarr", zarr_format=2, encoding=packing)
    assert fallen_mm(3, '"r.zarr"') == 8


@pytest.mark.parametrize(
    "packing", [{}, {"dtype": "uint16", "scale_factor": 0.01, "add_offset": -0.01, "_FillValue": 0}]
)
def test_missing_rain_in_zarr_2_is_not_dry(packing):
    frames([3, np.nan, 5]).to_zarr("r.zarr", zarr_format=2, encoding={"pr": packing | {"chunks": (1, 5, 5)}})
    assert "is missing" in refusal(3, '"r.zarr"')


@pytest.mark.parametrize("name", ["r.nc", "r.zarr"])
def test_a_group_inherits_its_coordinates(name):
    data = frames([7, 0])
    tree = xr.DataTree.from_dict({"/": data.drop_vars("pr"), "/radar/hourly": data})
    tree.to_netcdf(name) if name == "r.nc" else tree.to_zarr(name, zarr_format=2)
    assert fallen_mm(1, f'{{ file = "{name}", variable = "radar/hourly/pr" }}') == 7


def test_a_flag_outside_a_valid_range_of_values_is_no_rain():
    def write(flag):
        packing = {"dtype": "int16", "scale_factor": 1 / 64, "add_offset": flag, "_FillValue": -32768}
        frames([6, flag]).pr.assign_attrs(valid_range=[0.0, 300.0]).to_netcdf("r.nc", encoding={"pr": packing})

    write(-1.0)
    assert fallen_mm(2, OR_DRY) == 6
    write(327.0)
    assert "outside a `valid_range`" in refusal(2, OR_DRY)


@pytest.mark.parametrize(("unit", "mm"), [("0.1 mm/h", 99.9), ("0.01 mm/5min", 119.88)])
def test_a_rate_in_a_fine_unit_may_be_999(unit, mm):
    frames([999, 0], unit).to_netcdf("r.nc")
    assert fallen_mm(1) == mm


@pytest.mark.parametrize("unit", ["mm (accumulated)", "mm of precipitation", "rainfall (mm)", "mm water"])
def test_a_unit_may_say_what_it_measures(unit):
    frames([6], unit, bounds=[[0, 1]]).to_netcdf("r.nc")
    assert fallen_mm(1) == 6


def test_greenwich_may_have_its_capital():
    mapped(frames([6, 0], system="EPSG:4326"), proj4="+proj=longlat +ellps=WGS84 +pm=Greenwich").to_netcdf("r.nc")
    assert fallen_mm(1) == 6


def test_the_us_national_atlas_is_on_a_sphere_in_esris_text_too():
    system, place = "EPSG:9311", (-87, 33)
    write_terrain("EPSG:32616", place)
    text = CRS.from_string(system).to_wkt(version="WKT1_ESRI")
    mapped(frames([30, 0], system=system, place=place), esri_pe_string=text).to_netcdf("r.nc")
    assert attempt("out", 3600, SITE + '"r.nc"').returncode == 0 and fallen_mm(1) == 30


@pytest.mark.parametrize("most", [1.0, 10])
@pytest.mark.parametrize("mm_h", [12.3, 12])
@pytest.mark.parametrize("packing", [{}, {"dtype": "int16", "scale_factor": 0.1, "_FillValue": -1}])
def test_packed_or_whole_rain_above_a_stale_valid_range_is_not_dry(packing, mm_h, most):
    frames([0.5, mm_h]).pr.assign_attrs(valid_max=most).to_netcdf("r.nc", encoding={"pr": packing})
    assert "must be deleted if it is stale" in refusal(2, OR_DRY)


def test_running_totals_may_start_again_each_day_at_a_stated_hour():
    daily = RUNNING.replace("}", ", restart_utc_h = 8 }")
    frames([0, 2, 5, 1, 3], "mm").to_netcdf("r.nc")
    assert "restart_utc_h" in refusal(4, RUNNING)
    assert fallen_mm(4, daily) == 8
    # No value shows this restart.
    frames([1, 2, 3, 6, 7], "mm").to_netcdf("r.nc")
    assert fallen_mm(4, daily) == 9
    frames([0, 2, 1, 3], "mm", [0, 1, 3, 4]).to_netcdf("r.nc")
    assert "its last rain is not known" in refusal(4, daily)


def test_a_first_running_total_long_after_its_restart_is_not_spread_over_the_run():
    daily = RUNNING.replace("}", ", restart_utc_h = 6 }")
    frames([12, 13, 15], "mm", [12, 13, 14]).to_netcdf("r.nc")
    assert "no frame from 0 s to 43200 s" in refusal(6, daily)
    assert fallen_mm(6, daily.replace("}", ", max_gap_s = 43200 }")) == 6
    frames([0, 1, 3], "mm", [12, 13, 14]).to_netcdf("r.nc")
    assert fallen_mm(14, daily) == 3


def test_a_continued_run_takes_a_storm_that_is_over_but_no_old_log_of_dry_hours():
    continued = '"r.nc"\ncontinue_from = "first"'
    frames([0] * 6 + [6, 6, 0, 0]).to_netcdf("r.nc")
    solve("first", 9 * 3600, SITE + '"r.nc"\nkeep_state = true')
    assert fallen_mm(12, continued) == 12
    frames([6, 6] + [0] * 8).to_netcdf("r.nc")
    assert "says nothing of the run" in refusal(12, continued)


def test_the_refusal_of_16_bit_floats_names_them():
    frames([6, 0]).astype("float16").to_zarr("r.zarr", zarr_format=2)
    assert "float" in refusal(1, '"r.zarr"')


def test_the_refusal_of_cdos_absolute_times_names_them():
    data = frames([6, 0], hours=[20240501.25, 20240501.5])
    data.time.attrs["units"] = "day as %Y%m%d.%f"
    data.to_netcdf("r.nc")
    assert "day as" in refusal(1)


def test_a_unit_may_stand_among_other_words():
    frames([6, 0], "rainfall rate (mm/h)").to_netcdf("r.nc")
    assert attempt("out", 3600, SITE + '"r.nc"').returncode == 0 and fallen_mm(1) == 6


@pytest.mark.parametrize(("totals", "hours"), [("ending", [0, *range(7, 25)]), ("starting", [*range(18), 24])])
def test_a_hole_beside_an_outer_frame_is_refused(totals, hours):
    frames([2] * 19, "mm", hours).to_netcdf("r.nc")
    assert "it has no frame from" in refusal(24, RUNNING.replace("running", totals))


def test_an_outer_frame_has_the_whole_of_a_step_that_is_meant():
    frames([30, 0, 0, 0], "mm", [3, 9, 10, 11]).to_netcdf("r.nc")
    assert fallen_mm(3, '{ file = "r.nc", totals = "ending", max_gap_s = 21600 }') == 15


@pytest.mark.parametrize(("units", "totals", "late"), [("mm/h", "", 0), ("mm", ', totals = "ending"', 1)])
def test_frames_of_only_the_wet_hours_keep_their_amount(units, totals, late):
    frames([2] * 12, units, [hour + late for hour in (*range(6), *range(18, 24))]).to_netcdf("r.nc")
    rain = f'{{ file = "r.nc"{totals} }}'
    assert "dry, `period_s` is 3600" in refusal(24, rain)
    stated = rain.replace(" }", ", period_s = 3600 }")
    assert (fallen_mm(24, stated), fallen_mm(12, stated)) == (24, 12)
    assert totals or "period_s = ?" in refusal(24, '{ file = "r.nc", max_gap_s = 46800 }')


@pytest.mark.parametrize(
    ("calendar", "units", "first", "key"),
    [
        ("julian", "seconds since 2024-04-18 06:00", 0, ', calendar = "julian"'),
        ("julian", "seconds since 1850-01-01", 5_500_332_000, ', calendar = "julian"'),
        ("julian", "seconds since 2024-05-01 06:00", 0, ', calendar = "standard"'),
        ("julian", "seconds since 1980-01-06 00:00:00 UTC", 1_398_578_400, ""),
        ("utc", "seconds since 1980-01-06", 1_398_578_418, ""),
        ("tai", "seconds since 2024-05-01 06:00", 37, ""),
    ],
)
def test_every_real_calendar_dates_a_burst_to_the_second(calendar, units, first, key):
    data = frames([0, 3600, 0], hours=[first - 10, first, first + 10])
    data.time.attrs.update(units=units, calendar=calendar)
    data.to_netcdf("r.nc")
    assert fallen_mm(10 / 3600, f'{{ file = "r.nc"{key} }}') == 10
    assert not key or 'calendar = "julian" if it is meant' in refusal(1, '"r.nc"')
