"""Breaches, culverts and continued floods."""

import csv
import json
from pathlib import Path

import numpy as np
import pytest
from floods import CLOSED, attempt, cells, mended, solve, write_grid

DRAINS_EAST = CLOSED + 'boundary = [{ edge = "east", kind = "free" }]\n'
WAVE = "inflow = [{ x = 100, y = 50, m3_s = [[0, 0], [900, 50], [1800, 5]] }]\n"
BROOK = "inflow = [{ line = [[2, 0], [2, 100]], m3_s = 8 }]\n"
KEEPS, CONTINUES = "keep_state = true\n", 'continue_from = "first"\n'


def slope(x, y):
    return 10 + 0.002 * (500 - x)


def road(x, y):
    return slope(x, y) + 5 * (abs(x - 250) < 12)


def column(file, heading):
    with file.open() as rows:
        return [float(row[heading]) if row[heading] else None for row in csv.DictReader(rows)]


def notes(results):
    return json.loads((results / "report.json").read_text()).get("notes", [])


@pytest.mark.parametrize("diameter_m", [0.5, 1, 1.8])
def test_a_culvert_that_a_continued_run_narrows_passes_no_more_than_before(diameter_m):
    write_grid(20, 100, 5, road)
    keys = DRAINS_EAST + BROOK + 'output_every_s = 1\n[[culvert]]\nname = "c"\nline = [[222, 52], [278, 52]]\n'
    solve("first", 9000, KEEPS + keys + "diameter_m = 2")
    m3_s = column(solve("second", 9100, CONTINUES + keys + f"diameter_m = {diameter_m}") / "culverts.csv", "c")
    assert max(map(abs, m3_s[9001:])) < 1.05 * max(m3_s[:9001])
    assert m3_s[-1] == pytest.approx(m3_s[9000] * (diameter_m / 2) ** 2, rel=0.5)


@pytest.mark.parametrize("new_y", [82, 42, 32])
def test_an_unnamed_culvert_keeps_its_past_when_another_is_listed_before_it(new_y):
    write_grid(20, 100, 5, road)
    old, new = (f"[[culvert]]\nline = [[232, {y}], [268, {y}]]\ndiameter_m = {m}\n" for y, m in [(32, 6), (new_y, 0.6)])
    first = solve("first", 3600, KEEPS + DRAINS_EAST + BROOK + old) / "culverts.csv"
    second = solve("second", 4000, CONTINUES + DRAINS_EAST + BROOK + new + old) / "culverts.csv"
    assert column(second, "culvert 1")[:6] == [None] * 6
    assert column(second, "culvert 2")[:6] == column(first, "culvert 1")[:6]


@pytest.mark.parametrize(("name", "half_m", "width_m"), [("c", 28, 2), ("c", 28, 8), ("", 28, 2), ("", 8, 2)])
def test_a_culvert_whose_ends_a_continued_run_swaps_reads_the_other_way_throughout(name, half_m, width_m):
    write_grid(20, 100, 5, lambda x, y: slope(x, y) + 5 * (abs(x - 250) < half_m - 4))
    keys = f"{DRAINS_EAST}{BROOK}output_every_s = 1\n[[culvert]]\nwidth_m = {width_m}\nheight_m = 2\n"
    keys += f'name = "{name}"\n' if name else ""
    ends, heading = [[250 - half_m, 52], [250 + half_m, 52]], name or "culvert 1"
    solve("first", 3600, f"{KEEPS}{keys}line = {ends}")
    same_m3_s = column(solve("same", 3800, f"{CONTINUES}{keys}line = {ends}") / "culverts.csv", heading)
    m3_s = column(solve("swapped", 3800, f"{CONTINUES}{keys}line = {ends[::-1]}") / "culverts.csv", heading)
    assert same_m3_s[3600] > 3
    assert m3_s == pytest.approx([-value for value in same_m3_s], abs=0.05)


def test_a_continued_run_with_another_period_of_readings_keeps_the_past_rows():
    write_grid(20, 100, 5, slope)
    keys = DRAINS_EAST + WAVE + 'gauge = [{ name = "g", x = 300, y = 50 }]\n'
    first = solve("first", 1800, KEEPS + keys + "output_every_s = 60") / "gauges.csv"
    second = solve("second", 2400, CONTINUES + keys + "output_every_s = 100") / "gauges.csv"
    assert None not in column(second, "g")
    assert second.read_text().splitlines()[:22] == first.read_text().splitlines()[:22]
    assert column(second, "time_s")[-7:] == list(range(1800, 2401, 100))


def test_a_continued_run_notes_other_past_snapshots():
    write_grid(20, 100, 5, slope)
    keys = DRAINS_EAST + WAVE + "snapshot_every_s = 500"
    solve("first", 3600, KEEPS + keys)
    for name, snapshots, is_other in [("same", "500", False), ("other", "600", True)]:
        second = solve(name, 4000, CONTINUES + keys.replace("500", snapshots))
        assert any("other snapshots" in note for note in notes(second)) == is_other


def test_a_continued_run_sees_another_past_in_a_large_raster_of_rain():
    write_grid(110, 100, 100, lambda x, y: 0, "dry.asc")
    write_grid(110, 100, 100, lambda x, y: 60 * ((abs(y - 10690) < 250) & (abs(x - 5000) < 1000)), "storm.asc")
    keys = 'terrain = { seed = 7, rows = 1100, cols = 1000, cell_m = 10 }\nedges = "closed"\n'
    solve("first", 60, KEEPS + keys + 'rain_mm_h = [[0, "dry.asc"]]')
    assert not notes(solve("same", 120, CONTINUES + keys + 'rain_mm_h = [[0, "dry.asc"]]'))
    revised = solve("revised", 120, CONTINUES + keys + 'rain_mm_h = [[0, "storm.asc"]]')
    assert any("rain_mm_h" in note for note in notes(revised))
    assert json.loads((revised / "volume.json").read_text())["rain_m3"] == pytest.approx(1000, rel=1e-4)
    assert attempt("mistimed", 120, CONTINUES + keys + 'rain_mm_h = [[0, "storm.asc"], [90, 0]]').returncode == 2


def test_a_dated_inflow_may_be_revised_beside_one_without_dates():
    write_grid(20, 100, 5, slope)
    keys = f"""{CLOSED}start = 2024-05-01T00:00:00Z
        [[inflow]]
        x = 300
        y = 50
        m3_s = [[0, 0], [600, 1]]
        [[inflow]]
        x = 100
        y = 50
        m3_s = [[2024-05-01T00:00:00Z, 1], [2024-05-01T00:30:00Z, PEAK], [2024-05-01T03:00:00Z, 1]]"""
    solve("first", 3600, KEEPS + keys.replace("PEAK", "5"))
    assert attempt("second", 4000, CONTINUES + keys.replace("PEAK", "5.2")).returncode == 0
    assert (
        "number 1 has other"
        in attempt("third", 4000, CONTINUES + keys.replace("PEAK", "5").replace("600", "700")).stderr
    )


def test_a_continued_run_refuses_a_map_of_levels_that_its_first_run_did_not_write():
    write_grid(20, 100, 5, slope)
    solve("first", 600, KEEPS + DRAINS_EAST + WAVE)
    Path("first/max_level.tif").write_bytes((solve("other", 900, DRAINS_EAST + WAVE) / "max_level.tif").read_bytes())
    done = attempt("second", 1200, CONTINUES + DRAINS_EAST + WAVE)
    assert done.returncode == 2 and "max_level.tif" in done.stderr


def test_a_continued_run_refuses_a_new_gradual_breach_from_time_0():
    write_grid(20, 100, 5, lambda x, y: 10)
    keys = f"""{CLOSED}level = [{{ edge = "west", level_m = 12 }}]
        [[weir]]
        line = [[250, 0], [250, 100]]
        crest_m = 13\n"""
    breach = "breach = { time_s = 0, duration_s = 1800, x = 250, y = 50, width_m = 20 }"
    solve("first", 300, KEEPS + keys)
    assert "no breach at 0 s" in attempt("second", 400, CONTINUES + keys + breach).stderr
    solve("opening", 400, CONTINUES + keys + breach.replace("duration_s = 1800, ", ""))
    solve("first", 300, KEEPS + keys + breach)
    solve("second", 400, CONTINUES + keys + breach)


def test_raised_cells_keep_their_arrival_through_a_second_continuation():
    keys = f"""{KEEPS}edges = "closed"
        level = [{{ edge = "west", level_m = [[0, 10], [1800, 11.6], [3600, 10], [9000, 10], [11000, 13]] }}]\n"""
    write_grid(10, 40, 10, lambda x, y: 10 + 0.01 * x)
    write_grid(10, 40, 10, lambda x, y: 10 + 0.01 * x + 0.2 * ((abs(x - 120) < 20) & (abs(y - 50) < 20)), "new.asc")
    solve("one", 8000, keys + 'terrain = "dem.asc"')
    for name, duration_s, earlier in ("two", 12000, "one"), ("three", 14000, "two"), ("longer", 14000, "one"):
        solve(name, duration_s, f'{keys}terrain = "new.asc"\ncontinue_from = "{earlier}"')
    assert (cells("three/arrival_s.tif") == cells("longer/arrival_s.tif")).all()
    assert cells("three/arrival_s.tif")[5, 12] == cells("one/arrival_s.tif")[5, 12] < 1800


@pytest.mark.parametrize("head_m", [0.005, 0.02])
def test_a_long_culvert_under_a_small_head_follows_its_losses(head_m):
    write_grid(5, 100, 10, lambda x, y: 10 + 10 * (abs(x - 500) < 390))
    keys = f"""culvert = [{{ name = "c", line = [[95, 25], [905, 25]], diameter_m = 1, manning = 0.013 }}]
        level = [
            {{ edge = "west", level_m = [[0, 10], [600, {12 + head_m}]] }},
            {{ edge = "east", level_m = [[0, 10], [600, 12]] }},
        ]"""
    m3_s = np.mean(column(solve("out", 14400, CLOSED + keys) / "culverts.csv", "c")[-6:])
    losses = 1.5 + 2 * 9.81 * 0.013**2 * 810 / 0.25 ** (4 / 3)
    assert m3_s == pytest.approx(np.pi / 4 * (2 * 9.81 * head_m / losses) ** 0.5, rel=0.02)


@pytest.mark.parametrize("cell_m", [2, 5, 10])
def test_a_pit_behind_a_culvert_surges_as_a_surge_tank_does(cell_m):
    pit_x, middle = 9.5 * cell_m + 40, 10.5 * cell_m

    def bed(x, y):
        return 10 + 10 * ((x > 10 * cell_m) & (np.hypot(x - pit_x, y - middle) > cell_m / 2))

    write_grid(21, 32, cell_m, bed)
    write_grid(21, 32, cell_m, lambda x, y: (bed(x, y) == 10) * np.where(x < 10 * cell_m, 3, 1.5), "water.asc")
    keys = f"""initial_depth = "water.asc"
        level = [{{ edge = "west", level_m = 13 }}]
        culvert = [{{ line = [[{pit_x - 40}, {middle}], [{pit_x}, {middle}]], diameter_m = 1 }}]"""
    surge_m = cells(solve("out", 300, CLOSED + keys) / "max_depth.tif")[10, int(pit_x / cell_m)] - 3

    # The water in the pipe as a rigid column.
    losses, level_m, m_s, dt_s = 1.5 + 2 * 9.81 * 0.013**2 * 40 / 0.25 ** (4 / 3), -1.5, 0, 0.002
    while m_s >= 0:
        m_s -= dt_s * (9.81 * level_m + losses * m_s**2 / 2) / 40
        level_m += dt_s * m_s * np.pi / 4 / cell_m**2
    assert surge_m == pytest.approx(level_m, rel=0.06)


@pytest.mark.parametrize(
    ("slope", "mm_h", "soak_mm_h", "for_s"), [(0.2, 200, 100, 39.6), (0.02, 100, 50, 74.9), (0.2, 200, 50, 24.7)]
)
def test_a_burst_that_only_just_wets_soaking_ground_peaks_as_in_short_steps(slope, mm_h, soak_mm_h, for_s):
    write_grid(31, 40, 30, lambda x, y: 250 + 2 * slope * abs(y - 465) - slope * x)
    # The flow falls by a tenth in half a second, so rarer readings would miss the short steps' peak.
    keys = f"""terrain = "dem.asc"
        manning = 0.03
        rain_mm_h = [[0, {mm_h}], [{for_s}, 0]]
        infiltration_mm_h = {soak_mm_h}
        output_every_s = 0.1
        section = [{{ name = "s", line = [[1050, 0], [1050, 930]] }}]\n"""
    runs = solve("usual", 100, keys), solve("short", 100, keys + "[solver]\nmax_dt_s = 0.1")
    usual_m3_s, short_m3_s = (max(map(abs, column(out / "sections.csv", "s"))) for out in runs)
    assert usual_m3_s == pytest.approx(short_m3_s, rel=0.02)


@pytest.mark.parametrize("noise_m", [0, 0.03])
def test_the_lines_for_a_winding_river_in_a_ragged_clip_let_it_out_at_its_end_alone(noise_m):
    def bed(x, y):
        across, noise = abs(y - 450 - 100 * np.sin(x / 250)), noise_m * np.sin(x * y)
        return np.where(across > 250 + 100 * np.sin(x / 70), -9999, 10 - 0.003 * x + 0.012 * across + noise)

    write_grid(90, 120, 10, bed)
    out = solve("out", 1800, mended('terrain = "dem.asc"\ninflow = [{ x = 15, y = 445, m3_s = 300 }]'))
    volume = json.loads((out / "volume.json").read_text())
    assert volume["outflow_by_edge_m3"]["east"] == volume["outflow_m3"] > 0.3 * volume["inflow_m3"]


def test_a_forecasts_cycles_do_not_pile_up_their_notes():
    write_grid(10, 10, 10, slope)
    for hour in range(5):
        rows = [f"2024-06-01T0{hour}:{15 * row:02}Z,{3 + hour + row}\n" for row in range(4)]
        Path("rain.csv").write_text("time,rain (mm/h)\n" + "".join(rows))
        rain = 'rain_mm_h = "rain.csv"\n'
        before = f'continue_from = "h{hour - 1}"\n' if hour else ""
        last = solve(f"h{hour}", 3600 * (hour + 1), f"{CLOSED}{KEEPS}start = 2024-06-01T00:00:00Z\n{rain}{before}")
    assert [note.split("minutes before ")[1].split()[0] for note in notes(last)] == ["3600", "14400"]
