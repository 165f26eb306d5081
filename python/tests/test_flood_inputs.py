"""Series and first depths that are easy to take for something else."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio
from floods import CLOSED, attempt, mended, solve, write_grid

DATED = CLOSED + "start = 2024-05-01T00:00:00Z\n"
INFLOW = "[[inflow]]\nx = 150\ny = 150\nm3_s = "
WET = 'terrain = "dem.asc"\ninitial_depth = "h.asc"\n'


def write_series(heading, rows):
    write_grid(4, 4, 100, lambda x, y: 1)
    Path("q.csv").write_text("\n".join([heading, *rows]))


def volume(results):
    return json.loads((results / "volume.json").read_text())


def test_minutes_beside_hours_that_repeat_are_not_dropped():
    write_series("hours,min,Rain (mm/h)", [f"{at // 2},{at % 2 * 30},{at % 3 * 20}" for at in range(9)])
    assert "time_column" in attempt("out", 14400, CLOSED + 'rain_mm_h = "q.csv"').stderr


def test_a_hole_beside_another_is_refused():
    rows = [f"2024-04-30 {12 + at // 4}:{at % 4 * 15:02},{1 + at % 3 / 10}" for at in range(48)]
    write_series("Date,Flow (m3/s)", [*rows, "2024-05-01 00:00,1.2", "2024-05-01 12:00,9.1", "2024-05-01 18:00,9"])
    assert "there is none" in attempt("out", 36000, DATED + INFLOW + '"q.csv"').stderr


def test_a_few_hourly_frames_may_follow_the_radars():
    write_grid(4, 4, 100, lambda x, y: 1)
    write_grid(4, 4, 100, lambda x, y: 10, "r.asc")
    frames = ", ".join(f'[{time_s}, "r.asc"]' for time_s in [*range(0, 3600, 300), *range(3600, 18000, 3600)])
    results = solve("out", 28800, f"{CLOSED}rain_mm_h = [{frames}, [18000, 0]]")
    assert volume(results)["rain_m3"] == pytest.approx(50 * 160, rel=1e-3)


def test_hydrographs_of_whole_numbers_are_not_stations_in_turn():
    flows = [10, 20, 30, 40, 50, 40, 30, 20, 10, 10]
    write_series("Time (h),North,South", [f"{at},{flow},{2 * flow}" for at, flow in enumerate(flows)])
    results = solve("out", 14400, CLOSED + INFLOW + '{ file = "q.csv", column = "South", unit = "m3/s" }')
    assert volume(results)["inflow_m3"] == pytest.approx(60 * 14400, rel=1e-3)


def test_another_columns_flag_leaves_good_values_alone():
    rows = [f"{at * 3600},{at}.5,Good,{',Missing' if at == 2 else '3.2,Good'}" for at in range(8)]
    write_series("time_s,Upper (m3/s),Upper quality,Lower (m3/s),Lower quality", rows)
    assert attempt("out", 14400, CLOSED + INFLOW + '{ file = "q.csv", column = "Upper (m3/s)" }').returncode == 0


def test_depths_near_their_beds_height_are_not_taken_for_levels():
    write_grid(14, 100, 10, lambda x, y: np.where(abs(y - 70) < 50, 2, 5) - x / 1000)
    write_grid(14, 100, 10, lambda x, y: 2 * (abs(y - 70) < 50), "h.asc")
    assert attempt("out", 60, WET + 'edges = "closed"').returncode == 0


def hollow(middle_m):
    def bed(x, y):
        return 10 + 2e-5 * ((x - 400) ** 2 + (y - middle_m) ** 2) + 0.03 * np.sin(x / 17) * np.cos(y / 23)

    write_grid(60, 80, 10, bed)
    return bed


@pytest.mark.parametrize(("depth_m", "step_m"), [(0.6, 0.1), (2, 0.5), (0.2, 0.03048)])
def test_a_shallow_lake_whose_depths_are_coarsely_rounded_stays(depth_m, step_m):
    bed = hollow(40)
    write_grid(60, 80, 10, lambda x, y: step_m * np.round(np.maximum(10 + depth_m - bed(x, y), 0) / step_m), "h.asc")
    got = volume(solve("out", 7200, mended(WET)))
    assert got["stored_m3"] > 0.97 * got["initial_m3"]


@pytest.mark.parametrize("name", ["terrain", "manning"])
def test_a_bad_cell_of_a_raster_too_large_to_check_beforehand_exits_with_2(name):
    place = rasterio.Affine(10, 0, 0, 0, -10, 21000)
    for key, value in ("terrain", 10), ("manning", 0.03):
        values = np.full((2100, 2100), value, "f4")
        values[100, 100] = 55555 if key == name else value
        with rasterio.open(f"{key}.tif", "w", "GTiff", 2100, 2100, 1, None, place, "float32", compress="lzw") as raster:
            raster.write(values, 1)
    failed = attempt("out", 1, 'terrain = "terrain.tif"\nmanning = "manning.tif"\nrain_mm_h = 10')
    assert (failed.returncode, f"{name}.tif" in failed.stderr, "55555" in failed.stderr) == (2, True, True)


@pytest.mark.parametrize("missing", [[2], [0], [1, 2, 3, 4, 5]])
@pytest.mark.parametrize("key", ["inflow", "rain"])
def test_a_continued_run_needs_no_value_of_its_past(key, missing):
    def write(values, missing=()):
        rows = [f"{at * 600},{'' if at in missing else value}" for at, value in enumerate(values)]
        write_series("time_s,Flow (m3/s)" if key == "inflow" else "time_s,Rain (mm/h)", rows)

    values, keys = (
        [1, 3, 7, 2, 5, 4, 6, 2, 8, 1, 3, 2, 0],
        CLOSED + (INFLOW if key == "inflow" else "rain_mm_h = ") + '"q.csv"',
    )
    write(values)
    solve("first", 3600, f"keep_state = true\n{keys}")
    whole = volume(solve("whole", 7200, keys))
    keys = f'continue_from = "first"\n{keys}'
    write(values, missing)
    assert volume(solve("second", 7200, keys))[f"{key}_m3"] == pytest.approx(whole[f"{key}_m3"], rel=1e-9)
    assert "differ from the run that was continued" not in Path("second/report.json").read_text()
    # The rows that are there still show a forecast whose times count from the first run's end.
    write(values[6:] + values[:6], missing)
    assert "other values before 3600 s" in attempt("mistimed", 7200, keys).stderr
    write(values, [6])
    assert "the cell is empty" in attempt("needed", 7200, keys).stderr


def inflow_m3_s(name, keys, start=DATED):
    """The mean of two hours, or the refusal."""
    done = attempt(name, 7200, f'{start}{INFLOW}{{ file = "q.csv"{keys} }}')
    return done.stderr if done.returncode else pytest.approx(volume(Path(name))["inflow_m3"] / 7200)


@pytest.mark.parametrize(
    ("zone", "spelt", "m3_s"),
    [
        (" AEST", " AEST", 11),
        (" AEST", " %Z", 11),
        ("Z", "Z", 1),
        (" Uhr", " Uhr", 1),
        (" IST", " IST", None),
        (" (AEST)", " (AEST)", None),
        ("+10:00", "+10:00", None),
    ],
)
def test_a_zone_that_a_time_format_spells_out_is_not_dropped(zone, spelt, m3_s):
    write_series("time,flow (m3/s)", [f"01/05/2024 {hour:02}:00{zone},{hour}" for hour in range(24)])
    keys = f', time_format = "%d/%m/%Y %H:%M{spelt}"'
    if m3_s is None:
        assert "zone is not certain" in inflow_m3_s("unsaid", keys)
        assert inflow_m3_s("said", keys + ', time_zone = "+10:00"') == 11
    else:
        assert inflow_m3_s("out", keys) == m3_s


@pytest.mark.parametrize(
    ("heading", "keys", "m3_s"),
    [
        ("time (hours since 2024-04-30 12:00)", "", 13),
        ("time (hours since 2024-04-30 12:00)", ', time_unit = "h"', 13),
        ("time (hours since 2024-04-30 12:00)", ', time_zone = "+02:00"', 15),
        ("time (hours since 2024-4-30 12:0:0 +02:00)", "", 15),
        ("Time since 2024-04-30T12:00Z", ', time_unit = "h"', 13),
        ("# time: hours since 2024-04-30 12:00\ntime", ', time_unit = "h"', 13),
        ("time (hours since 2024-05-01)", ', time_unit = "h"', 1),
        ("# gauged since 1950\ntime since start (h)", ', time_unit = "h"', 1),
        ("time (hours since 2024-04-30 12:00)", ', time_unit = "min"', "Give their unit"),
        ("# Logged every 15 minutes since 2024-04-30\ntime (h)", ', time_unit = "h"', 1),
        ("# Wettest hours since 1998\ntime (h)", ', time_unit = "h"', 1),
        ("# Times are in hours since 2024-04-30 12:00\ntime (h)", ', time_unit = "h"', 13),
        ("hours since 2024-04-30 12:00 (AEST)", ', time_unit = "h"', "zone is not certain"),
        ("time (hours since 2024-04-30 12:00) [+10:00]", "", "zone is not certain"),
        ("# Station 12; time in decimal hours since 2024-04-30 12:00\ntime (h)", "", "may count from"),
        ("# The time is given in decimal hours since 2024-04-30 12:00\ntime (h)", "", 13),
        ("# One reading per hour since 2024-04-30\ntime (h)", "", "says `# One reading per hour since 2024-04-30`"),
        ("# One reading per hour since 2024-04-30\ntime (h)", ', time_unit = "h"', 1),
        ("# Wettest day since 12th March 1998.\ntime (h)", "", "may count from"),
        ("# Time since 2024-04-30 12:00 (hours)\ntime (h)", "", "may count from"),
        ("# hours from 2024-04-30 12:00\ntime (h)", "", "may count from"),
        ("# hours after noon on 30 April 2024\ntime (h)", "", "may count from"),
        ("# hours since (2024-04-30 12:00)\ntime (h)", "", "Write that as in"),
        ("# hours since (2024-04-30 12:00)\ntime (h)", ', time_unit = "h"', "Write that as in"),
        ("# In use since 1998; time in hours since 2024-04-30 12:00\ntime (h)", "", "may count from"),
        ("# Time (+10:00) in hours since 2024-04-30 12:00\ntime (h)", "", "may count from"),
        ("# Time series from 2024-05-01 to 2024-05-02\ntime (h)", "", 1),
        ("# Data from 2024-04-30 to 2024-05-02\ntime (h)", "", 1),
        ("# Flow (m3/s) from 2024-04-30 to 2024-05-02\ntime (h)", "", 1),
        ("# hours since 20240430\ntime (h)", "", "Write that as in"),
        ("# hours from 20240430\ntime (h)", "", "may count from"),
        ("# Station 12; time in hours since 20240430T0600Z\ntime (h)", "", "may count from"),
        ("# Time after 202404300600\ntime (h)", "", "may count from"),
        ("# hours from 20240501 0600\ntime (h)", "", "may count from"),
        ("# Time series from 20240501 to 20240502\ntime (h)", "", 1),
        ("# Time series from station 20240430\ntime (h)", "", 1),
        ("# Time series from USGS 12010203\ntime (h)", "", 1),
        ("# Wettest day from 1998 to 2024\ntime (h)", "", 1),
        ("# hours since 2024-04-30 12:00 (Sydney time)\ntime (h)", "", "zone is not certain"),
        ("# hours since 2024-04-30 12:00 (UTC)\ntime (h)", "", 13),
        ("# Time zone: Pacific Standard Time\ntime (hours since 2024-04-30 12:00)", "", "zone is not certain"),
        ("# local times\ntime (hours since 2024-04-30 12:00)", "", "zone is not certain"),
        ("time (hours since 30/04/2024 12:00)", ', time_unit = "h"', 13),
        ("time (hours since 1 May 2024)", ', time_unit = "h"', 1),
        ("time (h from 00:00)", ', time_unit = "h"', 1),
        ("time (h from 09:00)", ', time_unit = "h"', "Write that as in"),
        ("time (hours since 04/05/2024 12:00)", ', time_unit = "h"', "Write that as in"),
    ],
)
def test_times_count_from_the_date_that_their_heading_gives(heading, keys, m3_s):
    write_series(f"{heading},flow (m3/s)", [f"{hour},{hour}" for hour in range(24)])
    got = inflow_m3_s("out", keys)
    assert m3_s in got if isinstance(m3_s, str) else got == m3_s


def test_a_continued_flood_is_told_to_leave_out_a_storm_that_is_over():
    write_series("time,rain (mm/h)", [f"2024-05-01 {hour:02}:00,{mm_h}" for hour, mm_h in enumerate([10, 5, 0])])
    rain, continued = 'rain_mm_h = "q.csv"\n', DATED + 'continue_from = "first"\n'
    first = solve("first", 10800, DATED + rain + "keep_state = true")
    assert "leave the series out if it is over" in attempt("second", 14400, continued + rain).stderr
    assert volume(solve("second", 14400, continued))["rain_m3"] == pytest.approx(volume(first)["rain_m3"])


def test_all_of_the_first_of_uneven_totals_falls():
    totals, keys = {5: 10, 15: 5, 30: 3, 60: 2, 120: 1}, DATED + 'rain_mm_h = { file = "q.csv", totals = "ending" }'
    write_series("time (min),rain (mm)", [f"{minute},{mm}" for minute, mm in totals.items()])
    assert volume(solve("elapsed", 7200, keys))["rain_m3"] == pytest.approx(21 * 160)
    rows = [f"2024-05-01 {minute // 60:02}:{minute % 60:02},{mm}" for minute, mm in totals.items()]
    write_series("time,rain (mm)", rows)
    assert "Add a row above it" in attempt("dated", 7200, keys).stderr
    write_series("time,rain (mm)", ["2024-05-01 00:00,0", *rows])
    assert volume(solve("begun", 7200, keys))["rain_m3"] == pytest.approx(21 * 160)


def test_a_steep_river_that_starts_from_its_own_depths_is_no_lake():
    def bed(x, y):
        across = abs(y - 295 + 50 * np.sin((x - 5) / 140 + 1.25))
        return 50 - 0.01 * (x - 5) - 2 * np.exp(-((across / 35) ** 4)) + 0.025 * np.maximum(abs(y - 295) - 105, 0)

    write_grid(60, 80, 10, bed)
    keys = CLOSED + 'manning = 0.035\nboundary = [{ edge = "east", kind = "free" }]\n'
    keys += "inflow = [{ line = [[5, 180], [5, 420]], m3_s = 316 }]\n"
    cold = volume(solve("cold", 1800, keys))
    hot = volume(solve("hot", 600, keys + 'initial_depth = "cold/depth.tif"'))
    assert hot["stored_m3"] == pytest.approx(cold["stored_m3"], rel=0.01)
