"""No key of a scenario is accepted and ignored: a change to any of them changes the results, or is refused."""

import re
from pathlib import Path

import pytest
from conftest import open_bug
from floods import attempt, write_grid
from test_flood_layers import box, write_layer

SITE = """
terrain = "dem.asc"
edges = "closed"
output_every_s = 50
"""
TIDE = SITE + 'level = [{ edge = "west", level_m = [[0, 100], [60, 102]] }]\n'
WAVE = SITE + 'level = [{ edge = "west", level_m = [[0, 100], [150, 101.5], [300, 100]] }]\n'
RAIN = SITE + "rain_mm_h = 900\n"
WALL = "weir = [{ line = [[200, -10], [200, 410]], crest_m = 109 }]\n"
# In each pair, every number and flag of the second text is changed in turn.
CASES = [
    (SITE, "rain_mm_h = 90\nmanning = 0.1\narrival_depth_m = 0.004\ninfiltration_mm_h = 9\nexact_maps = false"),
    (SITE, "initial_level_m = 101\nmaxima_from_s = 20\nsnapshots_s = [70]\nsnapshot_every_s = 110"),
    (SITE, "initial_level_m = 101\nwind = { speed_m_s = 20, from_deg = 70, drag = 0.002 }"),
    (SITE, 'rain_mm_h = { file = "q.csv", column = 2, unit = "mm/h", time_unit = "s", period_s = 30 }'),
    (SITE, "inflow = [{ x = 55, y = 55, m3_s = [[10, 1], [200, 5]] }, { line = [[9, 99], [80, 130]], m3_s = 2 }]"),
    (
        SITE,
        'level = [{ edge = "west", from = 100, to = 300, '
        'level_m = { file = "q.csv", column = 2, unit = "m", time_unit = "s", offset_m = 92 } }]',
    ),
    (
        SITE,
        'level = [{ edge = "west", points = [{ x = 9, y = 50, level_m = 101 }, { x = 30, y = 300, level_m = 102 }] }]',
    ),
    (RAIN, 'boundary = [{ edge = "west", from = 100, to = 300, kind = "free", slope = 0.01 }]'),
    (RAIN, 'boundary = [{ edge = "west", kind = "rating", rating = [[100.05, 0], [101, 50]] }]'),
    (RAIN, 'buildings = { file = "a.geojson", height_m = 5 }'),
    (RAIN, 'manning = { classes = "a.geojson", property = "use", n = { road = 0.02 }, default = 0.04 }'),
    (
        RAIN,
        "edit = [{ shape = [[50, 60], [200, 300]], width_m = 60, raise_m = 1 }, { shape = 'a.geojson', set_m = 99 }]",
    ),
    (RAIN, "infiltration_mm_h = { model = 'horton', initial_mm_h = 75, final_mm_h = 9, decay_per_h = 4 }"),
    (RAIN, "infiltration_mm_h = { model = 'green-ampt', conductivity_mm_h = 6, suction_mm = 99, deficit = 0.3 }"),
    (RAIN, "infiltration_mm_h = { model = 'initial-continuing', initial_mm = 15, continuing_mm_h = 2 }"),
    (
        SITE + "rain_mm_h = [[0, 900], [90, 0], [200, 900]]\n",
        "infiltration_mm_h = { model = 'curve-number', cn = 75, recovery_h = 1.5 }",
    ),
    (
        TIDE,
        "gauge = [{ name = 'g', x = 55, y = 75, observed = 101 }]\n"
        "section = [{ name = 's', line = [[55, 90], [95, 300]], observed = 9 }]",
    ),
    (
        TIDE + "[[weir]]\nline = [[200, -10], [200, 410]]\n",
        "crest_m = 101\nbreach = { time_s = 99, duration_s = 60, x = 200, y = 150, width_m = 25, crest_m = 100.5 }",
    ),
    (WAVE + "[[weir]]\nline = [[20, -10], [20, 410]]\ncrest_m = 109\n", "breach = { level_m = 101 }"),
    (
        TIDE + WALL,
        "[[culvert]]\nline = [[175, 95], [225, 115]]\ndiameter_m = 1\nbarrels = 2\n"
        "invert_m = [100.3, 100.3]\nmanning = 0.02\nentry_loss = 0.9\nopening = 0.5",
    ),
    (TIDE + WALL, "[[culvert]]\nline = [[225, 115], [175, 95]]\nwidth_m = 1\nheight_m = 0.5\nflap = false"),
    (WAVE + WALL, "pump = [{ line = [[19, 95], [225, 115]], m3_s = 2, on_m = 101, off_m = 100.5 }]"),
    (
        TIDE + "[[bridge]]\nline = [[100, 0], [100, 400]]\n",
        "soffit_m = 100.6\ndeck_m = 101\nform_loss = 0.2\nwidth_m = 300",
    ),
]
# Keys that mean nothing where they stand.
MISPLACED = [
    (RAIN + 'boundary = [{ edge = "west", kind = "closed", X }]', "slope = 0.01"),
    (RAIN + 'boundary = [{ edge = "west", kind = "free", X }]', "rating = [[100, 0], [101, 50]]"),
    (RAIN + 'boundary = [{ edge = "west", kind = "rating", rating = [[100, 0], [101, 50]], X }]', "slope = 0.01"),
    (RAIN + 'boundary = [{ line = [[0, 0], [0, 400]], kind = "free", X }]', "from = 100"),
    (RAIN + 'manning = { classes = "classes.asc", n = { 1 = 0.02 }, X }', 'property = "use"'),
    (RAIN + 'manning = { classes = "classes.asc", n = { 1 = 0.02 }, X }', 'layer = "use"'),
    (RAIN + 'manning = { file = "n.asc", X }', 'unit = "ft"'),
    (RAIN + 'edit = [{ raster = "dem.asc", X }]', "width_m = 5"),
    (RAIN + 'edit = [{ shape = { file = "a.geojson", X }, raise_m = 1 }]', 'unit = "ft"'),
    (RAIN + 'section = [{ name = "s", line = { file = "a.geojson", X } }]', 'unit = "ft"'),
    (RAIN + 'receptors = { file = "a.geojson", X }', 'unit = "ft"'),
    (RAIN + "weir = [{ line = [[200, -10], [200, 410]], crest_m = 109, breach = { time_s = 9, X } }]", "width_m = 5"),
    (RAIN + "weir = [{ line = [[200, -10X], [200, 410X]], crest_m = 109 }]", ", 101"),
    (RAIN + "culvert = [{ line = [[175, 95], [225, 115]], diameter_m = 1, X }]", "width_m = 5"),
    (SITE + 'inflow = [{ x = 5, y = 5, m3_s = { file = "q.csv", X } }]', "offset_m = 5"),
    (SITE + 'inflow = [{ x = 5, y = 5, m3_s = { file = "q.csv", X } }]', "period_s = 5"),
    (SITE + 'inflow = [{ x = 5, y = 5, m3_s = { file = "q.csv", X } }]', 'totals = "ending"'),
    ('terrain = { file = "dem.asc", unit = "m" }\nrain_mm_h = 9\nX', 'vertical_unit = "ft"'),
    ("terrain = { seed = 1, rows = 20, cols = 20, cell_m = 10 }\nrain_mm_h = 9\nX", 'vertical_unit = "ft"'),
]


@pytest.fixture(autouse=True)
def files(scene):
    write_grid(40, 40, 10, lambda x, y: 100 + 0.001 * x)
    write_grid(40, 40, 10, lambda x, y: 1, "classes.asc")
    write_grid(40, 40, 10, lambda x, y: 0.03, "n.asc")
    write_layer((*box(100, 100, 200, 200), {"use": "road"}))
    Path("q.csv").write_text("0,9\n100,10\n200,9\n300,0\n")


def results(keys):
    """The bytes of all files, or None if the scenario is refused."""
    done = attempt("out", 300, keys)
    assert done.returncode in (0, 2), done.stderr
    files = (file for ending in ("tif", "csv", "geojson") for file in Path("out").glob(f"*.{ending}"))
    return None if done.returncode else {file.name: file.read_bytes() for file in files}


@pytest.mark.parametrize(("site", "keys"), CASES, ids=range(len(CASES)))
def test_each_number_and_flag_counts(site, keys):
    right, ignored = results(site + keys), []
    assert right
    for found in re.finditer(r"(?<![\w.])(\d+\.?\d*|false)(?![\w.])", keys):
        value = found[0]
        # A height moves a little, so that it is seldom refused.
        other = (
            "true"
            if value == "false"
            else float(value) + 0.2
            if 100 <= float(value) < 103 and "_m" in keys[: found.start()][-25:]
            else 1.25 * float(value) + 0.001
        )
        if results(f"{site}{keys[: found.start()]}{other}{keys[found.end() :]}") == right:
            ignored.append(keys[: found.end()][-30:])
    assert ignored == []


@pytest.mark.parametrize(("keys", "more"), MISPLACED, ids=range(len(MISPLACED)))
def test_a_key_that_means_nothing_in_its_place_is_refused(keys, more):
    assert results(keys.replace(", X", "").replace("X", ""))
    assert not results(keys.replace("X", more))


@open_bug
def test_known_issue_a_time_zone_is_ignored_for_a_series_with_no_dates():
    Path("rain.csv").write_text("time_s,rain_mm_h\n0,90\n60,0\n300,0\n")
    keys = SITE + 'rain_mm_h = { file = "rain.csv", X }'
    right = results(keys.replace(", X", ""))
    assert right
    assert results(keys.replace("X", 'time_zone = "+10:00"')) != right, "known issue"
