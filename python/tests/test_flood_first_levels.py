"""Which ground a first level fills, beside a `[[level]]`."""

import tomllib

import numpy as np
import pytest
from floods import CLOSED, attempt, cells, centres, is_refused, on_array, solve, write_grid
from ledgerline.flood import Raster, run

SEA = {"level": [{"edge": "west", "level_m": 0.2}], "initial_level_m": 0.2}
DOUBT = "not joined to any [[level]]"


def coast(degrees, at_m, size=64):
    """How far each cell of 2 m is behind a line across the terrain, and that line."""
    (x, y), (cos, sin) = centres(size, size, 2), (np.cos(np.radians(degrees)), np.sin(np.radians(degrees)))
    return (x - at_m) * cos + (y - size) * sin, [[at_m + way * size * sin / cos, size - way * size] for way in (1, -1)]


def printed_ways(ground, pixels=1, **keys):
    """The first depths under each line that the refusal prints."""
    with pytest.raises(ValueError, match="such as a polder behind a dike") as refused:
        on_array(ground, 2, 1, pixels, **SEA, **keys)
    lines = str(refused.value).split("\n\n")[1].splitlines()
    return [on_array(ground, 2, 1, pixels, **SEA, **keys, **tomllib.loads(line)).maps["max_depth"] for line in lines]


@pytest.mark.parametrize("pixels", [1, 4])
@pytest.mark.parametrize("is_a_weir", [False, True])
@pytest.mark.parametrize(("degrees", "at_m"), [(0, 50), (0, 63.3), (11, 70), (-27, 61), (38, 66)])
def test_a_polder_is_in_doubt_and_both_printed_lines_settle_it(degrees, at_m, is_a_weir, pixels):
    behind, line = coast(degrees, at_m)
    ground = np.where((abs(behind) < 2) & (not is_a_weir), 4, -1.5)
    joined, whole = printed_ways(ground, pixels, weir=[{"line": line, "crest_m": 4}] * is_a_weir)
    assert joined[behind > 8].max() == 0
    assert joined[behind < -12] == pytest.approx(1.7, abs=1e-5)
    assert whole[abs(behind) > 12] == pytest.approx(1.7, abs=1e-5)


@pytest.mark.parametrize("turns", range(4))
def test_a_winding_creek_is_joined_and_a_pond_at_its_corner_is_not(turns):
    ground = np.full((530, 530), 3.0)
    ground[255, :520] = ground[10:256, 519] = ground[10, 256:520] = ground[10:200, 256] = ground[199, 40:257] = -1
    creek = ground < 0
    ground[200:210, 30:40] = -1
    sea = [{"edge": ["west", "south", "east", "north"][turns], "level_m": 0}]
    keys = {"level": sea, "initial_level_m": 0, "initial_fills": "joined", "solver": {"block": 100}}
    assert (np.rot90(on_array(np.rot90(ground, turns), 2, 0.1, **keys).maps["depth"], -turns) == creek).all()


def test_a_rough_shore_and_a_lake_with_no_level_need_nothing():
    shore = np.linspace(-5, 2, 100) + np.random.default_rng(1).normal(0, 0.08, (50, 100))
    assert not is_refused(DOUBT, shore, 20, **SEA)
    assert not is_refused(DOUBT, np.where(abs(coast(0, 50)[0]) < 2, 4, -1.5), 2, initial_level_m=0.2)


@pytest.mark.parametrize(
    ("weir", "is_open"),
    [
        ({"crest_m": 0.1}, True),
        ({"crest_m": 4, "breach": {"time_s": 0, "x": 50, "y": 60, "width_m": 1}}, True),
        ({"crest_m": 4, "breach": {"time_s": 0, "x": 50, "y": 60, "width_m": 9, "crest_m": 1}}, False),
        ({"crest_m": 4, "breach": {"time_s": 5, "x": 50, "y": 60, "width_m": 9}}, False),
    ],
)
def test_a_weir_parts_the_water_as_it_stands_at_the_start(weir, is_open):
    weirs = [{"line": coast(0, 50)[1], **weir}]
    assert is_refused(DOUBT, np.full((64, 64), -1.5), 2, **SEA, weir=weirs) != is_open


@pytest.mark.parametrize(("more", "depth_m"), [({}, 1.7), ({"flap": True}, 0), ({"opening": 0}, 0)])
def test_only_an_open_culvert_joins_a_polder(more, depth_m):
    ground = np.where(abs(coast(0, 50)[0]) < 2, 4, -1.5)
    culvert = {"line": [[57, 61], [43, 61]], "diameter_m": 1, **more}
    depths = on_array(ground, 2, 1, **SEA, culvert=[culvert], initial_fills="joined").maps["max_depth"]
    assert depths[:, 40:] == pytest.approx(depth_m, abs=1e-5)


@pytest.mark.parametrize("more", [{"opening": 0}, {"invert_m": [1, 1]}])
def test_a_culvert_that_is_shut_or_above_the_level_leaves_a_polder_in_doubt(more):
    ground = np.where(abs(coast(0, 50)[0]) < 2, 4, -1.5)
    assert is_refused(DOUBT, ground, 2, **SEA, culvert=[{"line": [[57, 61], [43, 61]], "diameter_m": 1, **more}])


def behind_a_flap(ebb_m, land_m=-1.5, **keys):
    """A polder whose far half is at `land_m`, behind a sea that falls to `ebb_m`."""
    behind, sea = coast(0, 50)[0], [{"edge": "west", "level_m": [[0, 0.2], [600, ebb_m], [1200, 2]]}]
    ground = np.where(abs(behind) < 2, 4, np.where(behind > 40, land_m, -1.5))
    culvert = {"line": [[57, 61], [43, 61]], "diameter_m": 1, "flap": True}
    return on_array(ground, 2, 1, **{**SEA, "level": sea}, culvert=[culvert], **keys)


@pytest.mark.parametrize(
    "keys",
    [
        {"ebb_m": 0.2},
        {"ebb_m": -2},
        {"ebb_m": -1, "land_m": -0.5},
        {"ebb_m": -1, "pump": [{"x": 99, "y": 61, "m3_s": 1}]},
    ],
    ids=["no ebb", "the ebb empties it", "the ebb bares its land", "a pump empties it"],
)
def test_a_polder_behind_a_flap_is_in_doubt_and_both_printed_lines_settle_it(keys):
    with pytest.raises(ValueError, match="such as a polder behind a dike") as refused:
        behind_a_flap(**keys)
    lines = str(refused.value).split("\n\n")[1].splitlines()
    joined, whole = (behind_a_flap(**keys, **tomllib.loads(line)).maps["max_depth"][:, 40:] for line in lines)
    assert joined.max() == 0 and whole.min() > 0.6


def test_a_tidal_basin_that_nothing_can_bare_is_filled_and_named():
    assert "behind a culvert's flap, which no ebb can empty: 1.70 m deep" in "".join(behind_a_flap(-1).notes)
    assert "flap" not in "".join(behind_a_flap(-1, initial_fills="all").notes)


def test_members_and_a_continued_run_keep_their_own_polders():
    write_grid(10, 40, 10, lambda x, y: np.where(abs(x - 100) < 10, 4, -1.5))
    keys = CLOSED + 'level = [{ edge = "west", level_m = 0.2 }]\nboundary = [{ edge = "east", kind = "free" }]\n'
    solve("first", 10, keys + 'initial_level_m = 0.2\ninitial_fills = "joined"\nkeep_state = true')
    assert cells(solve("next", 20, keys + 'continue_from = "first"') / "max_depth.tif")[:, 12:].max() == 0
    assert "goes only with" in attempt("out", 1, keys + 'initial_fills = "all"').stderr
    members = [{"name": it, "initial_fills": it} for it in ("joined", "all")]
    terrain = Raster(np.where(abs(coast(0, 50)[0]) < 2, 4, -1.5), 2)
    flood = run({"terrain": terrain, "edges": "closed", "duration_s": 1, **SEA, "member": members})
    assert [flood.members[it].maps["depth"][9, 60] > 0 for it in ("joined", "all")] == [False, True]
