"""Which cells a `[[level]]` holds, on a terrain that is clipped."""

import numpy as np
import pytest
from floods import CLOSED, attempt, cells, known_issue, solve, write_grid

TIDE = "[[0, 0], [3600, 2]]"


def advised(keys, level_m, edge="east"):
    """The scenarios that a level's refusal advises: for ground that is inland, and for shore."""
    level = f"\n[[level]]\nlevel_m = {level_m}\n"
    refusal = attempt("out", 1800, f'{keys}{level}edge = "{edge}"').stderr
    assert "behind a bank" in refusal
    inland, *shores = (level + lines for lines in refusal.split("\n\n") if lines.startswith("edge ="))
    return keys + inland, keys + "".join(shores)


def write_polder(slant, dike_m):
    def bed(x, y):
        return np.where(600 - y < slant * (x - 400), -9999, np.where(x > 1010, -3, np.where(x > 980, dike_m, -1)))

    write_grid(60, 120, 10, bed)


@pytest.mark.parametrize(("slant", "dike_m"), [(0.05, 4), (0.2, 4), (0.2, -1)])
def test_a_level_pours_no_sea_in_behind_its_dike(slant, dike_m):
    write_polder(slant, dike_m)
    weir = "weir = [{ line = [[990, 0], [990, 600]], crest_m = 4 }]\n" * (dike_m < 0)
    keys = f'terrain = "dem.asc"\n{weir}'
    inland, shore = advised(keys, 1)
    deepest_m = cells(solve("inland", 1800, inland) / "max_depth.tif")
    assert deepest_m[45, 50] == 0
    assert deepest_m[45, 110] > 4
    assert cells(solve("shore", 9000, shore) / "depth.tif")[45, 50] == pytest.approx(2, abs=0.1)
    both = 'level = [{ edge = "east", level_m = 1 }, { edge = "north", from = 400, to = 980, level_m = 1 }]'
    assert cells(solve("both", 1800, keys + both) / "depth.tif")[45, 50] > 1.5


@pytest.mark.parametrize(("sea_m", "polder_m"), [(-3, -1), (-1, -3), (-9999, -1)])
def test_a_level_on_a_round_clip_holds_no_land_behind_its_dike(sea_m, polder_m):
    def bed(x, y):
        ground = np.where(x > 1580, sea_m, np.where(x > 1520, 4, polder_m))
        return np.where(np.hypot(x - 910, y - 890) < 800, ground, -9999)

    write_grid(90, 90, 20, bed)
    inland, _ = advised(CLOSED, "[[0, -3], [1800, 2]]")
    deepest_m = cells(solve("inland", 3600, inland) / "max_depth.tif")
    assert deepest_m[:, :76].max() == 0, "the dike is 2 m above the peak"
    assert sea_m == -9999 or deepest_m[45, 82] >= 1.99 - sea_m


@pytest.mark.parametrize("degrees", [-25, 20, 30])
def test_the_advice_for_a_slanting_dike_in_a_sea_of_nodata_holds_none_of_its_polder(degrees):
    def bed(x, y):
        out_m = (x - 600) * np.cos(np.radians(degrees)) + (y - 600) * np.sin(np.radians(degrees))
        land = np.where(out_m > 260, 4, 0.002 * x - 2)
        return np.where((np.hypot(x - 600, y - 600) < 580) & (out_m < 290), land, -9999)

    write_grid(120, 120, 10, bed)
    inland, _ = advised(CLOSED, 2)
    assert cells(solve("inland", 60, inland) / "max_depth.tif").max() == 0


def test_the_advice_for_a_short_dike_is_not_its_long_polder():
    def bed(x, y):
        out_m = 0.5 * (x - 600) + 0.87 * (y - 600)
        return np.where((np.hypot(x - 600, y - 600) < 580) & (out_m < 450), np.where(out_m > 420, 4, -1), -9999)

    write_grid(120, 120, 10, bed)
    inland, _ = advised(CLOSED, 2)
    assert cells(solve("inland", 60, inland) / "max_depth.tif").max() == 0


@pytest.mark.parametrize("hummock_m", [21, 39, 69])
def test_the_advice_for_a_rough_marsh_keeps_its_open_shore(hummock_m):
    def bed(x, y):
        marsh = 1 + 1.5 * np.sin(x / hummock_m) * np.sin(y / hummock_m) - np.maximum(x - 2490, 0) / 120
        return np.where(np.hypot(x - 1500, y - 1500) < 1410, marsh, -9999)

    write_grid(300, 300, 10, bed)
    inland, _ = advised(CLOSED, "[[0, 0], [1, 2]]")
    assert cells(solve("inland", 10, inland) / "depth.tif")[150, 290] > 2


@known_issue
def test_known_issue_a_level_holds_a_polder_through_a_notch_in_the_clip():
    def bed(x, y):
        return np.where((abs(y - 300) < 30) & (x > 900), -9999, np.where(x > 1010, -3, np.where(x > 980, 4, -1)))

    write_grid(60, 120, 10, bed)
    done = attempt("out", 1800, CLOSED + 'level = [{ edge = "east", level_m = 1 }]')
    assert "behind a bank" in done.stderr


def test_a_flank_behind_a_bank_that_the_tide_covers_is_dry_until_then():
    write_polder(0.2, 1)
    out = solve("inland", 9000, advised(CLOSED + "snapshots_s = [1500]", TIDE)[0])
    assert cells(out / "depth_001500s.tif")[45, 50] < 0.2, "only the sea's first wave has got over"
    assert cells(out / "depth.tif")[45, 50] == pytest.approx(3, abs=0.05)


def test_a_surge_after_the_run_covers_no_dike():
    write_polder(0.2, 3)
    inland, _ = advised(CLOSED, "[[0, 0], [90000, 0], [99000, 20]]")
    assert cells(solve("inland", 1800, inland) / "max_depth.tif")[45, 50] == 0


def write_slanting_valley(rise):
    def bed(x, y):
        across = abs(1150 - y - 0.4 * x) / np.hypot(1, 0.4)
        return np.where(across > 200, -9999, 10 - 0.002 * x + np.where(across < 50, -2, rise * (across - 50)))

    write_grid(140, 200, 10, bed)


def test_a_level_that_feeds_a_river_does_not_flood_its_flank():
    write_slanting_valley(0.01)
    inland, _ = advised(CLOSED + 'boundary = [{ edge = "east", kind = "free", from = 130, to = 560 }]', 10, "west")
    assert cells(solve("inland", 3600, inland) / "depth.tif")[65, 100] == pytest.approx(1.8, abs=0.2)


def test_a_level_at_a_rivers_end_does_not_drain_its_flank():
    write_slanting_valley(0.002)
    inland, _ = advised(CLOSED + "inflow = [{ line = [[15, 1250], [15, 1050]], m3_s = 1200 }]", 7)
    assert cells(solve("inland", 3600, inland) / "depth.tif")[48, 100] > 0.5


def test_no_flank_is_proposed_as_the_way_out_of_a_river_between_two_levels():
    write_grid(40, 200, 10, lambda x, y: 10 - 0.002 * x - 2 * (abs(y - 200) < 50))
    levels = 'level = [{ edge = "west", level_m = 11 }, { edge = "east", level_m = 7 }]'
    refusal = attempt("out", 60, f'terrain = "dem.asc"\n{levels}').stderr
    assert 'write edges = "closed"' in refusal and "[[boundary]]" not in refusal


def test_a_level_holds_a_flank_that_no_bank_parts_from_its_shore():
    write_grid(60, 120, 10, lambda x, y: np.where(600 - y < 0.2 * (x - 400), -9999, 3 - 0.005 * x))
    out = solve("out", 600, 'terrain = "dem.asc"\nlevel = [{ edge = "east", level_m = 1 }]\ninitial_level_m = 1')
    assert cells(out / "depth.tif")[45, 60] == pytest.approx(1.025, abs=0.001)


def test_a_level_does_not_jump_a_canal_of_nodata():
    def bed(x, y):
        land = np.where(x > 1010, -3, np.where(x > 980, 4, -1 + 0.08 * np.maximum(abs(y - 300) - 160, 0)))
        return np.where((abs(x - 515) < 15) | (abs(y - 300) > 300 - 0.1 * (x - 400)), -9999, land)

    write_grid(60, 120, 10, bed)
    out = solve("out", 1800, 'terrain = "dem.asc"\nlevel = [{ edge = "east", level_m = 1 }]')
    assert cells(out / "max_depth.tif")[30, :95].max() == 0


def test_a_level_does_not_run_inland_along_a_drain_of_nodata():
    def bed(x, y):
        return np.where(abs(500 - y - 0.15 * x) < 10, -9999, np.where(x > 1010, -3, np.where(x > 980, 4, -1)))

    write_grid(80, 120, 10, bed)
    out = solve("out", 1800, 'terrain = "dem.asc"\nlevel = [{ edge = "east", level_m = 1 }]')
    assert cells(out / "max_depth.tif")[[5, 75], 50].max() == 0


def bay_depth_m(is_in_front, river_m=0):
    """At high tide, behind some land in a sea of nodata. A river of nodata may run into the bay."""

    def bed(x, y):
        land = np.minimum(0.5 + 0.002 * (800 - x) + 0.03 * np.maximum(abs(y - 300) - 60, 0), 9)
        return np.where((x < 800) & (abs(y - 270) > river_m), land, np.where(is_in_front(x, y), 3, -9999))

    write_grid(60, 120, 10, bed)
    out = solve("out", 7200, f'terrain = "dem.asc"\nlevel = [{{ edge = "east", level_m = {TIDE} }}]')
    return cells(out / "depth.tif")[30, 70]


def test_a_tide_gets_behind_no_strip_of_land():
    assert bay_depth_m(lambda x, y: abs(x - 1050) < 80) == pytest.approx(0, abs=0.02)


@known_issue
@pytest.mark.parametrize(
    ("is_in_front", "river_m"),
    [
        (lambda x, y: (abs(x - 1050) < 50) & (y > 140), 0),
        (lambda x, y: (abs(x - 1050) < 50) & (y > 140) | (y > 540) & (x < 1100), 0),
        (lambda x, y: (abs(x - 1050) < 80) & (abs(y - 300) < 160), 0),
        (lambda x, y: (abs(x - 1050) < 80) & (abs(y - 300) < 160), 10),
    ],
    ids=["at the border", "spit", "island", "island off a river"],
)
def test_known_issue_a_bay_behind_an_island_gets_no_tide_from_a_sea_of_nodata(is_in_front, river_m):
    assert bay_depth_m(is_in_front, river_m) == pytest.approx(1.31, abs=0.02)
