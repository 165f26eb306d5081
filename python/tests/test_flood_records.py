"""Dated records that leave out a part of the run, and the zero of a rating."""

from datetime import datetime, timedelta
from pathlib import Path

import pytest
from floods import CLOSED, attempt, cells, solve, write_grid

DATED = CLOSED + "start = 2024-05-01T00:00:00Z\n"
RATES, TOTALS = 'rain_mm_h = "r.csv"', 'rain_mm_h = { file = "r.csv", totals = "ending" }'
TIDE = '[[level]]\nedge = "west"\nlevel_m = "r.csv"'


def attempt_a_day(heading, hours, keys):
    write_grid(4, 4, 1000, lambda x, y: 1.9)
    rows = [f"{datetime(2024, 5, 1) + timedelta(hours=hour)},2" for hour in hours]
    Path("r.csv").write_text("\n".join([f"time,{heading}", *rows]))
    return attempt("out", 86400, DATED + keys)


@pytest.mark.parametrize(
    ("heading", "hours", "keys"),
    [
        ("rain (mm)", range(1, 9), TOTALS),
        ("rain (mm)", range(-96, 19, 6), TOTALS),
        ("rain (mm/h)", range(15, 25), RATES),
        ("rain (mm/h)", range(6, 120, 6), RATES),
        ("level_m", [-300, *range(-200, -20, 4), *range(-20, 4)], TIDE),
        ("level_m", range(-96, 7, 6), TIDE),
        ("level_m", [0], TIDE),
    ],
)
def test_a_record_may_not_leave_out_hours_of_the_run(heading, hours, keys):
    assert "there is none from" in attempt_a_day(heading, hours, keys).stderr


@pytest.mark.parametrize(
    ("heading", "hours", "keys"),
    [("rain (mm)", range(6, 25, 6), TOTALS), ("rain (mm/h)", range(0, 19, 6), RATES), ("level_m", range(1, 24), TIDE)],
)
def test_a_records_outer_rows_count_for_one_step(heading, hours, keys):
    attempt_a_day(heading, hours, keys).check_returncode()


def test_a_continued_run_has_the_first_ones_start():
    write_grid(4, 4, 100, lambda x, y: 1)
    solve("first", 3600, DATED + "rain_mm_h = 1\nkeep_state = true")
    Path("r.csv").write_text("Time (hours since 2024-05-01 01:00 UTC),rain (mm/h)\n0,4\n1,20\n2,0")
    results = solve("out", 7200, CLOSED + 'continue_from = "first"\nrain_mm_h = { file = "r.csv", time_unit = "h" }')
    assert cells(results / "depth.tif") == pytest.approx(0.005, rel=0.01)


def test_a_rating_of_stages_needs_the_height_of_its_zero():
    write_grid(8, 8, 50, lambda x, y: 1.5 + (375 - x) / 5000)
    Path("r.csv").write_text("Stage (m),Discharge (m3/s)\n0,0\n1,30\n2,100\n3,220\n4,400")
    river = (
        CLOSED + '[[inflow]]\nline = [[25, 1], [25, 399]]\nm3_s = 220\n[[boundary]]\nedge = "east"\nkind = "rating"\n'
    )
    assert "offset_m" in attempt("out", 21600, river + 'rating = "r.csv"').stderr
    results = solve("out", 21600, river + 'rating = { file = "r.csv", offset_m = 1.5 }')
    assert cells(results / "depth.tif")[:, -1] == pytest.approx(3, abs=0.1)


@pytest.mark.parametrize(
    ("heading", "hours", "keys"),
    [("rain (mm/h)", [*range(13), 15, 18, 21], RATES), ("rain (mm)", [3, 6, 9, *range(12, 25)], TOTALS)],
)
def test_a_record_may_have_a_slower_pace_at_one_end(heading, hours, keys):
    attempt_a_day(heading, hours, keys).check_returncode()


def test_levels_in_hours_since_the_start_must_cover_the_run():
    write_grid(4, 4, 1000, lambda x, y: 1.9)
    Path("r.csv").write_text("Time (hours since 2024-05-01 00:00 UTC),level_m\n0,2\n1,2.1\n2,2.2\n3,2.3")
    assert "there is none from" in attempt("out", 86400, DATED + TIDE).stderr


def test_totals_in_hours_since_the_start_must_cover_the_run_or_end_dry():
    write_grid(4, 4, 1000, lambda x, y: 1.9)
    rain = 'rain_mm_h = { file = "r.csv", totals = "ending" }'
    rows = "Time (hours since 2024-05-01 00:00 UTC),rain (mm)\n1,2\n2,5\n3,9"
    Path("r.csv").write_text(rows)
    assert "there is none from" in attempt("out", 86400, DATED + rain).stderr
    solve("out", 3 * 3600, DATED + rain)
    Path("r.csv").write_text(rows + "\n4,0")
    solve("out", 86400, DATED + rain)


def test_a_continued_run_refuses_yesterdays_rain_record_though_it_ends_dry():
    write_grid(4, 4, 1000, lambda x, y: 1.9)
    rows = [f"{datetime(2024, 5, 1) + timedelta(hours=hour)},{int(hour == 3)}" for hour in range(26)]
    Path("r.csv").write_text("\n".join(["time,rain (mm/h)", *rows]))
    solve("first", 86400, DATED + RATES + "\nkeep_state = true")
    assert "there is none from" in attempt("out", 2 * 86400, DATED + RATES + '\ncontinue_from = "first"').stderr
    solve("first", 12600, DATED + RATES + "\nkeep_state = true")
    solve("out", 2 * 86400, DATED + RATES + '\ncontinue_from = "first"')


def test_a_continued_run_may_lie_within_the_period_of_the_last_row():
    write_grid(4, 4, 1000, lambda x, y: 1.9)
    Path("r.csv").write_text("time,rain (mm)\n2024-04-30 00:00,5\n2024-05-01 00:00,48")
    keys = DATED + TOTALS.replace("ending", "starting")
    solve("first", 21600, keys + "\nkeep_state = true")
    assert cells(solve("out", 43200, keys + '\ncontinue_from = "first"') / "depth.tif") == pytest.approx(
        0.024, rel=0.01
    )


def test_a_few_dated_frames_may_not_begin_wet_hours_into_the_run():
    write_grid(4, 4, 1000, lambda x, y: 1.9)
    frames = ", ".join(f'[2024-05-01T0{hour}:00:00Z, "dem.asc"]' for hour in range(3, 7))
    assert "there is none from 0 s" in attempt("out", 21600, f"{DATED}rain_mm_h = [{frames}]").stderr


def test_a_long_last_step_does_not_make_an_old_record_reach_the_run():
    assert "miss the run" in attempt_a_day("level_m", [-900, -360], TIDE).stderr


def test_a_run_may_be_continued_within_a_wet_period_of_half_a_day():
    write_grid(4, 4, 1000, lambda x, y: 1.9)
    rows = [f"{datetime(2024, 5, 1) + timedelta(hours=hour)},{int(hour < 132)}" for hour in range(0, 133, 12)]
    Path("r.csv").write_text("\n".join(["time,rain (mm/h)", *rows]))
    solve("first", 124 * 3600, DATED + RATES + "\nkeep_state = true")
    solve("out", 160 * 3600, DATED + RATES + '\ncontinue_from = "first"')
