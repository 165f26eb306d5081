"""Which cells a `[[level]]` holds, on a terrain that is clipped."""

import re
import tomllib

import numpy as np
import pytest
from floods import CLOSED, attempt, cells, is_refused, mended, on_array, solve, write_grid


def advised(keys, level_m, edge="east"):
    """A scenario with a level on a whole edge, as its refusal advises to write it."""
    level = f"\n[[level]]\nlevel_m = {level_m}\n"
    why, stretch = attempt("out", 1800, f'{keys}{level}edge = "{edge}"').stderr.split("\n\n")
    assert "of a terrain that is clipped" in why
    return keys + level + stretch


@pytest.mark.parametrize(
    "is_out",
    [lambda x, y: 600 - y < 0.05 * (x - 400), lambda x, y: (abs(y - 300) < 30) & (x > 900)],
    ids=["slant", "notch"],
)
def test_a_level_pours_no_sea_in_behind_its_dike(is_out):
    write_grid(
        60, 120, 10, lambda x, y: np.where(is_out(x, y), -9999, np.where(x > 1010, -3, np.where(x > 980, 4, -1)))
    )
    deepest_m = cells(solve("out", 1800, advised(CLOSED, 1)) / "max_depth.tif")
    assert deepest_m[:, :98].max() == 0
    assert deepest_m[45, 110] > 4


@pytest.mark.parametrize(("sea_m", "polder_m"), [(-3, -1), (-1, -3)])
def test_a_level_on_a_round_clip_holds_no_land_behind_its_dike(sea_m, polder_m):
    def bed(x, y):
        ground = np.where(x > 1580, sea_m, np.where(x > 1520, 4, polder_m))
        return np.where(np.hypot(x - 910, y - 890) < 800, ground, -9999)

    write_grid(90, 90, 20, bed)
    inland = advised(CLOSED, "[[0, -3], [1800, 2]]")
    deepest_m = cells(solve("inland", 3600, inland) / "max_depth.tif")
    assert deepest_m[:, :76].max() == 0, "the dike is 2 m above the peak"
    assert deepest_m[45, 82] >= 1.99 - sea_m


@pytest.mark.parametrize("hummock_m", [21, 39, 69])
def test_the_advice_for_a_rough_marsh_keeps_its_open_shore(hummock_m):
    def bed(x, y):
        marsh = 1 + 1.5 * np.sin(x / hummock_m) * np.sin(y / hummock_m) - np.maximum(x - 2490, 0) / 120
        return np.where(np.hypot(x - 1500, y - 1500) < 1410, marsh, -9999)

    write_grid(300, 300, 10, bed)
    inland = advised(CLOSED, "[[0, 0], [1, 2]]")
    assert cells(solve("inland", 10, inland) / "depth.tif")[150, 290] > 2


def write_slanting_valley(rise):
    def bed(x, y):
        across = abs(1150 - y - 0.4 * x) / np.hypot(1, 0.4)
        return np.where(across > 200, -9999, 10 - 0.002 * x + np.where(across < 50, -2, rise * (across - 50)))

    write_grid(140, 200, 10, bed)


def test_a_level_that_feeds_a_river_does_not_flood_its_flank():
    write_slanting_valley(0.01)
    inland = advised(CLOSED + 'boundary = [{ edge = "east", kind = "free", from = 130, to = 560 }]', 10, "west")
    assert cells(solve("inland", 3600, inland) / "depth.tif")[65, 100] == pytest.approx(1.8, abs=0.2)


def test_a_level_at_a_rivers_end_does_not_drain_its_flank():
    write_slanting_valley(0.002)
    inland = advised(CLOSED + "inflow = [{ line = [[15, 1250], [15, 1050]], m3_s = 1200 }]", 7)
    assert cells(solve("inland", 3600, inland) / "depth.tif")[48, 100] > 0.5


def test_no_flank_is_proposed_as_the_way_out_of_a_river_between_two_levels():
    write_grid(40, 200, 10, lambda x, y: 10 - 0.002 * x - 2 * (abs(y - 200) < 50))
    levels = 'level = [{ edge = "west", level_m = 11 }, { edge = "east", level_m = 7 }]'
    assert mended(f'terrain = "dem.asc"\n{levels}') == f'edges = "closed"\nterrain = "dem.asc"\n{levels}'


def under_a_tide(ground, turns, spans=((0, 300),), level_m=2, **more):
    """The depths under a tide from the west, which is solved after some quarter turns of the terrain."""
    tide = {"level_m": [[0, 0], [600, level_m]]}
    edge = ["west", "south", "east", "north"][turns]
    levels = [{"edge": edge, "from": start, "to": end, **tide} for start, end in spans]
    levels += [{"line": line, **tide} for line in more.pop("lines", [])]
    return np.rot90(on_array(np.rot90(ground, turns), 5, 2400, level=levels, **more).maps["depth"], -turns)


def refusal(why, ground, turns, **keys):
    """What a refusal says, and the line that it ends with."""
    with pytest.raises(ValueError, match=why) as refused:
        under_a_tide(ground, turns, **keys)
    words, line = str(refused.value).split("\n\n")
    return words, tomllib.loads(line)["line"]


def coast_with_two_bays():
    ground = np.full((60, 60), 5.0)
    ground[:, :30], ground[5:15, 30:50], ground[35:45, 30:50] = np.nan, 1, 1
    return ground


@pytest.mark.parametrize("turns", range(4))
@pytest.mark.parametrize("has_a_spit", [False, True])
def test_a_bay_that_a_level_cannot_see_has_to_be_named(turns, has_a_spit):
    ground = coast_with_two_bays()
    ground[30:50, 10:16] = 5
    if has_a_spit:
        ground[50:54, 10:30] = 5
    _, line = refusal("which other land hides", ground, turns)
    assert under_a_tide(ground, turns, lines=[line])[40, 40] > 0.9
    assert under_a_tide(ground, turns, boundary=[{"line": line, "kind": "closed"}])[40, 40] == 0


def test_a_bay_that_is_partly_seen_or_fills_from_another_needs_no_name():
    ground = coast_with_two_bays()
    ground[38:50, 10:16] = 5
    assert under_a_tide(ground, 0)[40, 40] > 0.9
    ground[30:50, 10:16], ground[5:45, 45:50] = 5, 1
    assert under_a_tide(ground, 0)[40, 40] > 0.9


def test_one_refusal_names_every_bay_and_one_that_joins_another_only_at_the_peak():
    ground = coast_with_two_bays()
    ground[20:58, 10:16], ground[15:35, 45:50], ground[48:56, 30:50] = 5, 1.95, 1
    with pytest.raises(ValueError, match="which other land hides") as refused:
        under_a_tide(ground, 0)
    lines = [tomllib.loads(line)["line"] for line in str(refused.value).split("\n\n")[1].splitlines()]
    assert (under_a_tide(ground, 0, lines=lines)[[40, 52], 40] > 0.9).all()


def printed_bays(ground, turns):
    with pytest.raises(ValueError, match="which other land hides") as refused:
        under_a_tide(ground, turns)
    return [tomllib.loads(line)["line"] for line in str(refused.value).split("\n\n")[1].splitlines()]


@pytest.mark.parametrize("turns", range(4))
@pytest.mark.parametrize(("row", "width"), [(29, 1), (29, 2), (26, 3)])
def test_the_printed_lines_of_two_bays_on_a_narrow_inlet_each_take_their_own(row, width, turns):
    ground = np.full((60, 60), 5.0)
    ground[18:42, 24:34] = 1
    ground[:, :24] = ground[row : row + width, 24:38] = np.nan
    ground[10:, 10:16] = 5
    one, other = printed_bays(ground, turns)
    assert (under_a_tide(ground, turns, lines=[one, other])[[20, 40], 30] > 0.9).all()
    depths = under_a_tide(ground, turns, lines=[one], boundary=[{"line": other, "kind": "closed"}])[[20, 40], 30]
    assert depths.min() == 0 and depths.max() > 0.9


def test_a_line_that_is_given_twice_overlaps():
    line, beside = ([[x, 0], [x, 300]] for x in (150, 155))
    for other in line, beside:
        assert is_refused(
            "overlaps", coast_with_two_bays(), 5, level=[{"line": it, "level_m": 2} for it in (line, other)]
        )


@pytest.mark.parametrize("turns", range(4))
@pytest.mark.parametrize("is_mirrored", [False, True])
def test_a_hidden_bay_whose_shore_faces_away_from_the_edge_has_to_be_named(is_mirrored, turns):
    ground = np.full((60, 60), 5.0)
    ground[20:40, 15:30] = 1
    ground[:, :10] = ground[3:9, 10:38] = ground[9:46, 30:38] = np.nan
    ground = ground[::-1] if is_mirrored else ground
    assert under_a_tide(ground, turns, lines=printed_bays(ground, turns))[30, 25] > 0.9


def notched_dike():
    ground = np.ones((60, 60))
    ground[:, :10], ground[:, 13:15], ground[28:33, 10:19] = np.nan, 5, np.nan
    return ground


@pytest.mark.parametrize("turns", range(4))
def test_a_level_floods_no_polder_through_a_notch_in_the_clip_unless_told_to(turns):
    words, line = refusal("leads through a bank", notched_dike(), turns)
    start, end = map(float, re.search(r"leave out . = (\S+) to (\S+)\. ", words).groups())
    spans = [(0, start), (end, 300)]
    depths = under_a_tide(notched_dike(), turns, spans)
    assert depths[:, 15:][np.isfinite(depths[:, 15:])].max() == 0 and depths[20, 11] > 0.9
    assert under_a_tide(notched_dike(), turns, spans, lines=[line])[20, 20] > 0.9


def test_a_notch_is_in_doubt_if_the_tide_tops_its_dike_later_or_it_has_a_twin():
    ground = notched_dike()
    refusal("leads through a bank", ground, 0, level_m=6)
    ground[36:38, 10:19] = np.nan
    refusal("leads through a bank", ground, 0)


def test_a_cove_between_cliffs_is_no_notch():
    ground = np.full((60, 60), 5.0)
    ground[:, :10], ground[24:37, 17:30], ground[28:33, 10:19] = np.nan, 1, np.nan
    assert under_a_tide(ground, 0)[30, 25] > 0.9
