"""Wind, rain, ratings, tiles and observations whose files say more than their numbers."""

import re
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from floods import CLOSED, attempt, cells, solve, write_grid
from test_flood_gridded_rain import OR_DRY, fallen_mm, frames, refusal, terrain, write_terrain
from test_flood_layers import rows

__all__ = ["terrain"]

START = "start = 2024-05-01T06:00:00Z\n"
LAKE = f'terrain = "dem.tif"\nedges = "closed"\ninitial_level_m = 10.5\nexact_maps = true\n{START}'
PARTS = 'east = "u10", north = "v10"'


def air(lons=(9, 9.5, 10), hours=(0, 1), u10=lambda lon: 20):
    lons = np.array(lons, float)
    coords = {
        "time": ("time", list(hours), {"units": "hours since 2024-05-01 06:00"}),
        "lat": ("lat", [49.0, 51], {"units": "degrees_north"}),
        "lon": ("lon", lons, {"units": "degrees_east"}),
    }
    fields = {"u10": (u10(lons), "m/s"), "v10": (5, "m/s"), "msl": (101_300, "Pa")}
    even = np.ones((len(hours), 2, len(lons)))
    return xr.Dataset(
        {name: ([*coords], value * even, {"units": unit}) for name, (value, unit) in fields.items()}, coords
    )


def tilt_mm(wind):
    depths = cells(solve("out", 10, f"{LAKE}wind = {{ {wind} }}") / "depth.tif")
    return pytest.approx(1000 * (depths[:, -1] - depths[:, 0]).mean(), rel=0.01)


def wind_refusal(wind, duration_s=10):
    return attempt("out", duration_s, f"{LAKE}wind = {{ {wind} }}").stderr


@pytest.mark.parametrize("lon", [-0.1, -0.2, 0.1])
def test_global_wind_is_the_same_on_both_sides_of_its_first_longitude(lon):
    write_terrain("EPSG:32631", (lon, 50))
    for name, first in ("a", 0), ("b", -180), ("c", -359.75):
        air(
            first + np.arange(0, 360, 0.25), u10=lambda lons: 20 - 60 * np.clip((lons + 180) % 360 - 180, -1, 1)
        ).to_netcdf(f"{name}.nc")
    first, *others = (tilt_mm(f'file = "{name}.nc", {PARTS}') for name in "abc")
    assert others == [first.expected] * 2


@pytest.mark.parametrize("hours", [[0, 6, 12, 18, 48, 54, 60, 66], [0, 6, 36], [*range(9), 20, 32, *range(33, 42)]])
def test_a_missing_day_of_wind_is_refused_until_it_is_meant(hours):
    air(hours=np.array(hours) - 19).to_netcdf("a.nc")
    remedy = re.search(r"wind = \{ (.*) \}", wind_refusal(f'file = "a.nc", {PARTS}'))[1]
    assert tilt_mm(remedy.replace("?", "108000")).expected > 1


def test_a_forecast_whose_steps_grow_has_no_hole():
    air(hours=[-9, -8, -7, -6, -5, -4, -3, 3, 9, 15]).to_netcdf("a.nc")
    assert tilt_mm(f'file = "a.nc", {PARTS}').expected > 1


def test_a_variable_of_the_air_must_be_what_its_key_says():
    data = air()
    data["one"] = data.u10.assign_attrs(standard_name="eastward_wind")
    data["other"] = data.v10.assign_attrs(long_name="10 metre V wind component")
    data["si10"] = data.u10.assign_attrs(standard_name="wind_speed")
    data["sp"] = data.msl.assign_attrs(standard_name="surface_air_pressure")
    data.to_netcdf("a.nc")
    assert tilt_mm('file = "a.nc", east = "one", north = "other"') == tilt_mm(f'file = "a.nc", {PARTS}').expected
    for east, north in ("v10", "u10"), ("other", "v10"), ("u10", "one"), ("si10", "v10"):
        assert "the file calls it" in wind_refusal(f'file = "a.nc", east = "{east}", north = "{north}"')
    assert "as both" in wind_refusal('file = "a.nc", east = "one", north = "one"')
    assert "sea level" in wind_refusal('file = "a.nc", pressure = "sp"')


def test_wind_may_have_a_file_for_each_variable_several_heights_and_bearings_in_tens():
    data = air()
    data.to_netcdf("a.nc")
    right = tilt_mm(f'file = "a.nc", {PARTS}').expected
    Path("each").mkdir()
    for name in data:
        data[[name]].to_netcdf(f"each/{name}.nc")
    assert tilt_mm(f'files = "each", {PARTS}, pressure = "msl"') == right
    assert "no variable `u10`" in wind_refusal(f'files = "each", {PARTS}')
    data.assign(
        {name: xr.concat([0 * data[name], data[name]], "z").assign_attrs(units="m/s") for name in ("u10", "v10")}
    ).to_netcdf("z.nc")
    assert tilt_mm(f'file = "z.nc", {PARTS}, pressure = "msl", select = {{ z = 1 }}') == right
    assert "no dimension `zz`" in wind_refusal(f'file = "a.nc", {PARTS}, select = {{ zz = 1 }}')
    Path("tens.csv").write_text("time_s,Wind Dir (10s deg)\n0,27\n60,27\n")
    tens = '{ file = "tens.csv", column = 2, unit = "10 deg" }'
    assert tilt_mm(f"speed_m_s = 20, from_deg = {tens}") == tilt_mm("speed_m_s = 20, from_deg = 270").expected


def test_bounds_that_only_some_files_have_are_asked_about():
    Path("all").mkdir()
    for hour, mm_h in enumerate([0, 0, 60]):
        frames([mm_h], hours=[hour], bounds=[[hour - 1, hour]] if hour else None).to_netcdf(f"all/{hour}.nc")
    remedy = re.search(r"\{ file.*\}", refusal(2, '"all"'))[0]
    assert fallen_mm(2, remedy.replace("?", "ending")) == 60


def test_two_variables_of_time_must_agree():
    data = frames([0, 40, 0])
    valid = data.time.variable.copy()
    valid.attrs["standard_name"] = "time"
    data.assign(valid_time=valid).to_netcdf("r.nc")
    assert fallen_mm(2) == 40
    data.assign(valid_time=valid.copy(data=[1, 2, 3])).to_netcdf("r.nc")
    assert "different times" in refusal(2)
    data.assign(valid_time=valid.copy(data=[1, 2, 3]), step=((), 1, {"units": "hours"})).to_netcdf("r.nc")
    assert fallen_mm(3) == 40


@pytest.mark.parametrize(
    ("shift", "half", "is_stale"), [(0, 50, False), (1, 49, False), (150, 50, True), (0, 12, True)]
)
def test_bounds_of_x_must_fit_it(shift, half, is_stale):
    data = frames([10, 0])
    x = data.x.values[2] + 100 * np.arange(-2, 3)
    data = data.assign_coords(x=("x", x, {"units": "m", "bounds": "x_bnds"}))
    data.assign(x_bnds=(("x", "nv"), np.add.outer(x + shift, [-half, half]))).to_netcdf("r.nc")
    assert "`x_bnds` doesn't fit" in refusal(1) if is_stale else fallen_mm(1) == 10


@pytest.mark.parametrize("attributes", [{}, {"nodata": 255}, {"missing_value": 0}, {"valid_max": 255}])
def test_a_byte_of_255_is_refused_unless_the_file_says_what_it_is(attributes):
    frames([0, 0]).drop_vars("pr").to_netcdf("r.nc")
    with netCDF4.Dataset("r.nc", "a") as file:
        rates = file.createVariable("pr", "u1", ("time", "y", "x"))
        rates.setncatts({"units": "mm/h", **attributes})
        rates[0] = 10
    is_meant = "missing_value" in attributes or "valid_max" in attributes
    assert fallen_mm(2, OR_DRY) == (265 if is_meant else 10) if attributes else "255" in refusal(2, OR_DRY)


@pytest.mark.parametrize("way", ["file", "variable", "store"])
def test_a_system_counts_wherever_the_file_states_it(way):
    data, crs = frames([50, 0], system="EPSG:32633"), "EPSG:32633"
    if way == "store":
        data.assign_attrs(crs=crs).to_zarr("r.zarr", consolidated=False)
    else:
        (data.assign_attrs(crs=crs) if way == "file" else data.assign(crs=((), 0, {"epsg_code": crs}))).to_netcdf(
            "r.nc"
        )
    assert fallen_mm(1, '"r.zarr"' if way == "store" else '"r.nc"') == 50


def test_netcdf_3_may_have_a_long_header():
    frames([10, 0]).assign_attrs(history="ncrcat radar.nc " * 9000).to_netcdf("r.nc", format="NETCDF3_CLASSIC")
    assert fallen_mm(1) == 10


@pytest.mark.parametrize(
    ("heading", "more"), [("Hour ending", ""), ("period_end", ""), ("time", ', totals = "ending"')]
)
def test_a_rate_may_be_for_the_period_before_its_time(heading, more):
    hours = "".join(f"2024-05-01T0{hour}:00Z,{mm_h}\n" for hour, mm_h in [(7, 30), (8, 0), (9, 12)])
    Path("r.csv").write_text(f"{heading},rain (mm/h)\n{hours}")
    rain = f'{{ file = "r.csv"{more} }}'
    assert [fallen_mm(hours, rain) for hours in (1, 2, 3)] == [30, 30, 42]
    assert "none from" in refusal(4, rain)
    assert fallen_mm(2.5, f'{{ file = "r.csv"{more}, period_s = 1800 }}') == 15


def test_a_day_may_end_at_2400_in_any_layout():
    Path("r.csv").write_text("Date,rain (mm/h)\n24Apr2024 2300,0\n24Apr2024 2400,12\n25Apr2024 0100,0\n")
    rain = 'rain_mm_h = { file = "r.csv", time_format = "%d%b%Y %H%M" }'
    out = solve("out", 3600, f'terrain = "dem.tif"\nedges = "closed"\nstart = 2024-04-25T00:00:00Z\n{rain}')
    assert cells(out / "depth.tif").mean() == pytest.approx(0.012, rel=0.005)


@pytest.mark.parametrize(
    "text", ["level_m;m3_s\n10;0\n10,5;1.250\n11,5;3.500\n", "# Discharges in thousands\nlevel_m,m3_s\n10,0\n11,3.5\n"]
)
def test_a_rating_is_read_like_a_series(text):
    keys, found = LAKE + 'boundary = [{ edge = "east", kind = "rating", rating = "q.csv" }]', []
    for own in "level_m,m3_s\n10,0\n10.5,1250\n11.5,3500\n", text:
        Path("q.csv").write_text(own)
        done = attempt("out", 10, keys)
        found.append(done.stderr if done.returncode else cells("out/depth.tif").tolist())
    assert "a factor" in found[1] if text.startswith("#") else found[1] == found[0]


def test_tiles_behind_links():
    for folder, height in (".", 101), ("new", 102):
        Path(folder, "tiles").mkdir(parents=True)
        write_grid(4, 4, 10, lambda x, y, height=height: height, f"{folder}/tiles/a.asc")
    subprocess.run(["gdalbuildvrt", "-q", "all.vrt", "tiles/a.asc"], cwd="new", check=True)
    Path("latest.vrt").symlink_to("new/all.vrt")
    assert (
        cells(solve("out", 1, 'terrain = "latest.vrt"\nmaps = ["ground"]\nrain_mm_h = 1') / "ground.tif").min() == 102
    )
    Path("tiles/east").symlink_to("../away")
    for name in "tiles", "tiles/**/*.asc":
        assert "leads nowhere" in attempt("out", 1, f'terrain = "{name}"\nrain_mm_h = 1').stderr


def fit(keys, duration_s=600, name="out"):
    write_grid(4, 4, 10, lambda x, y: 100)
    return rows(solve(name, duration_s, f"{CLOSED}rain_mm_h = 3600\noutput_every_s = 60\n{START}{keys}") / "fit.csv")[0]


def test_a_flood_mark_is_compared_with_the_peak():
    found = fit('gauge = [{ name = "mark", x = 5, y = 5, observed = 100.5 }]')
    assert float(found["peak_error"]) == pytest.approx(0.1, abs=0.001) and found["rmse"] == ""


def test_ebb_flows_are_no_markers_unless_they_leap():
    for flows, count in ([0, -45, -77, -88, -99, -104, -99, -77, -20], 9), ([5, 9, -99, 7, -2, -9999, 4, 3, -77], 6):
        Path("q.csv").write_text("time_s,m3_s\n" + "".join(f"{60 * at},{flow}\n" for at, flow in enumerate(flows)))
        assert fit('section = [{ name = "s", line = [[20, 0], [20, 40]], observed = "q.csv" }]')["observations"] == str(
            count
        )


def test_a_forecast_takes_observations_that_end_when_it_begins():
    Path("seen.csv").write_text(
        "Date,Level (m)\n" + "".join(f"2024-05-01 06:0{at},{100 + at / 9}\n" for at in range(6))
    )
    gauge = 'gauge = [{ name = "g", x = 5, y = 5, observed = "seen.csv" }]\n'
    fit(gauge + "keep_state = true", 300, "past")
    assert fit(gauge + 'continue_from = "past"') == fit(gauge, name="whole")


def test_the_last_zeros_of_a_dead_logger_are_no_levels():
    Path("seen.csv").write_text("time_s,level_m\n0,100\n60,100.1\n120,100.15\n180,0\n240,0\n")
    assert fit('gauge = [{ name = "g", x = 5, y = 5, observed = "seen.csv" }]')["observations"] == "3"


def test_one_column_is_not_both_the_winds_speed_and_its_bearing():
    Path("w.csv").write_text("0,20\n60,25\n")
    assert "one column" in wind_refusal('speed_m_s = "w.csv", from_deg = "w.csv"')


@pytest.mark.parametrize("name", ["link.asc", "gis/DEM.ASC"])
def test_a_grid_finds_its_prj_through_a_link_and_in_the_other_case(name):
    Path("gis").mkdir()
    write_grid(4, 4, 10, lambda x, y: 100, "gis/dem.asc")
    Path("gis/dem.prj").write_bytes(subprocess.check_output(["gdalsrsinfo", "-o", "wkt_esri", "EPSG:32632"]))
    Path(name).symlink_to("gis/dem.asc") if name == "link.asc" else Path("gis/dem.asc").rename(name)
    assert "crs" in (solve("out", 1, f'terrain = "{name}"\nrain_mm_h = 1') / "boundaries.geojson").read_text()


def test_plain_words_in_a_label_or_a_remark_are_no_contradiction():
    data = air()
    data.u10.attrs["long_name"], data.v10.attrs["long_name"] = "wind speed, east component", "V wind, 0.25 x 0.25 deg"
    data.to_netcdf("a.nc")
    assert tilt_mm(f'file = "a.nc", {PARTS}').expected > 1
    keys = LAKE + 'boundary = [{ edge = "east", kind = "rating", rating = "q.csv" }]'
    for remark, code in ("Outfall pipe, 600 mm", 0), ("flows in 1000 m3/s", 2), ("levels in ft", 2):
        Path("q.csv").write_text(f"# {remark}\nlevel_m,m3_s\n10,0\n11,5\n")
        assert attempt("out", 1, keys).returncode == code
