"""A dike holds unless the scenario opens it. These faults show at few places on the grid, so each test tries many."""

from itertools import product

import numpy as np
import pytest
from floods import centres, is_refused, on_array

SHIFTS = np.arange(0.05, 1, 0.2)
east, north = centres(24, 30, 5)


def tide(level_m, **stretch):
    return [{**(stretch or {"edge": "west"}), "level_m": [[0, 5], [20, level_m]]}]


@pytest.mark.parametrize(("cell_m", "height_m"), [(1, 1), (2, 4), (5, 2)])
@pytest.mark.parametrize("slant", [0, 0.4])
def test_a_breach_leaves_the_next_dike_alone(cell_m, height_m, slant):
    x, y = centres(60 // cell_m, 120 // cell_m, cell_m)
    behind = x - 30 - slant * y
    ground = 5 - 0.002 * behind + height_m * np.clip(2 - abs(behind - 25) / 4, 0, 1) - (behind > 40)
    ground = np.where(behind < -10, 4, ground)

    def flood(crest_m):
        breach = {"time_s": 10, "x": 30 + 30 * slant, "y": 30, "width_m": 20, "crest_m": crest_m}
        wall = {"line": [[30, 0], [30 + 60 * slant, 60]], "crest_m": 8, "breach": breach}
        return on_array(ground, cell_m, 80, level=tide(5.4), weir=[wall]).maps["max_depth"]

    depths = flood(4.95)
    assert depths[abs(behind - 8) < 3].max() > 0.1
    assert depths[behind > 25].max() == 0
    with pytest.raises(ValueError, match="can't fall to 4 m"):
        flood(4)


def test_a_breach_that_is_drawn_on_a_berm_cuts_all_of_its_dike():
    x, _ = centres(30, 70, 2)
    breach = {"time_s": 0, "x": 54, "y": 30, "width_m": 20, "crest_m": 5}
    weir = {"line": [[54, 0], [54, 60]], "crest_m": 9, "breach": breach}
    ground = np.interp(abs(x - 70), [2, 7, 20, 26], [9, 7, 7, 5])
    assert on_array(ground, 2, 1, initial_level_m=6, weir=[weir]).maps["depth"][10:20].min() == 1


def test_a_breach_on_a_berm_is_refused_if_only_part_of_its_dike_has_the_weirs_height():
    x, y = centres(30, 70, 2)
    ground = np.minimum(np.interp(abs(x - 70), [2, 7, 20, 26], [9, 7, 7, 5]), np.where(y < 26, 8.6, 9))

    def weir(at):
        breach = {"time_s": 0, "x": at, "y": 30, "width_m": 20, "crest_m": 5}
        return [{"line": [[at, 0], [at, 60]], "crest_m": 9, "breach": breach}]

    assert is_refused("draw it on that bank", ground, 2, weir=weir(54))
    assert on_array(ground, 2, 1, initial_level_m=6, weir=weir(70)).maps["depth"][10:20].min() == 1


def test_a_breach_leaves_a_house_at_its_dikes_foot_alone():
    ground = np.select([east < 45, east < 50, east < 55, (east < 65) & (abs(north - 60) < 5)], [5, 7, 5.5, 15], 5)
    breach = {"time_s": 0, "x": 50, "y": 60, "width_m": 40, "crest_m": 5}
    weir = {"line": [[50, 0], [50, 120]], "crest_m": 7.1, "breach": breach}
    depths = on_array(ground, 5, 60, level=tide(6.5), weir=[weir]).maps["max_depth"]
    assert depths[ground == 15].max() == 0 < depths[east > 70].max()


@pytest.mark.parametrize("form", ["line", "edge", "clipped", "outlet"])
def test_a_stretch_from_levee_to_levee_keeps_between_them(form):
    x, y = centres(40, 16, 5)
    ground = np.where((x < 5) & (form == "clipped"), np.nan, 5)
    for shift, slant in product(SHIFTS, [-3, -1, 0.4, 2]):
        ends = 80 + 5 * shift, 117 + 5 * shift
        weirs = [{"line": [[0, it], [20, it + 20 * slant], [80, it + 20 * slant]], "crest_m": 10} for it in ends]
        aside = y - slant * np.minimum(x, 20)
        is_land = (aside < ends[0] - 0.01) | (aside > ends[1] + 0.01)
        stretch = {"edge": "west", "from": ends[0], "to": ends[1]}
        stretch = stretch if form == "edge" else {"line": [[0, it] for it in ends]}
        if form == "outlet":
            keys = {"boundary": [{**stretch, "kind": "free", "slope": 0.01}]}
        else:
            keys = {"level": [{**stretch, "level_m": 7}]}
        change = abs(
            on_array(ground, 5, 10, initial_level_m=6, initial_fills="all", weir=weirs, **keys).maps["depth"] - 1
        )
        assert np.nanmax(change[is_land]) == 0 < np.nanmax(change), (shift, slant)


def test_a_stretch_that_is_all_behind_a_levee_is_refused():
    wall = {"line": [[5, 0], [5, 100], [60, 110]], "crest_m": 9}
    with pytest.raises(ValueError, match="has no cell on its own side of the weir"):
        on_array(np.where(east < 20, np.nan, 5), 5, 1, weir=[wall], level=tide(7, line=[[0, 20], [0, 80]]))


def through(span_m, shift, degrees=0, gap_m=0.0, is_breach=False, soffit_m=6, spans=1):
    """What passes a bridge in a road under 2 m of water, and what passes the road as a whole."""
    way = np.array([np.sin(np.radians(degrees)), np.cos(np.radians(degrees))])
    middle = np.array([76, 60 + 5 * shift])
    south, north = ([76 + (y - middle[1]) * way[0] / way[1], y] for y in (0, 120))

    def at(along_m):
        return list(middle + along_m * way)

    if is_breach:
        breach = {"time_s": 0, "x": middle[0], "y": middle[1], "width_m": span_m}
        road = [{"line": [south, north], "breach": breach}]
    else:
        road = [{"line": [south, at(-span_m / 2 - gap_m)]}, {"line": [north, at(span_m / 2 + gap_m)]}]
    marks = np.linspace(-span_m / 2, span_m / 2 + gap_m, spans + 1)
    lines = [[at(marks[it]), at(marks[it + 1] - gap_m)] for it in range(spans)]
    flood = on_array(
        5 + 0 * east,
        5,
        400,
        level=[{"edge": "west", "level_m": [[0, 5], [150, 7]]}],
        boundary=[{"edge": "east", "kind": "free", "slope": 0.01}],
        weir=[{**weir, "crest_m": 9} for weir in road],
        bridge=[{"line": line, "soffit_m": soffit_m, "deck_m": 9} for line in lines],
        section=[{"name": "all", "line": [south, north]}],
        output_every_s=2,
    )
    under = sum(flood.readings["structures"][f"bridge {it + 1}"] for it in range(spans))
    return under[-50:].mean(), flood.readings["sections"]["all"][-50:].mean()


@pytest.mark.parametrize("spans", [1, 2])
def test_no_water_passes_a_hair_beside_a_bridge(spans):
    for span_m in 19.98, 25:
        under, past = through(span_m, 0.5, gap_m=0.02, spans=spans)
        assert under == pytest.approx(past, rel=1e-4)


def test_a_slit_beside_a_bridge_is_refused():
    with pytest.raises(ValueError, match=r"bridge 1 ends at .* 3\.0 m short of weir 1"):
        through(20, 0, gap_m=3)


@pytest.mark.parametrize("degrees", [0, 20, -45])
@pytest.mark.parametrize(("span_m", "is_breach"), [(3, False), (9.8, False), (10.2, False), (9.8, True)])
def test_a_bridge_has_its_own_width_anywhere_on_the_grid(span_m, is_breach, degrees):
    for shift in SHIFTS:
        under, past = through(span_m, shift + 0.05, degrees, is_breach=is_breach, soffit_m=5.5)
        assert under == pytest.approx(past, rel=1e-4)
        assert under == pytest.approx(0.5 * 0.5 * span_m * np.sqrt(2 * 9.81 * 1.75), rel=0.05)


def test_a_clear_span_that_is_narrower_than_a_cell_passes_what_a_gap_does():
    assert through(3, 0.5, soffit_m=8)[0] == pytest.approx(1.705 * 3 * 2**1.5, rel=0.05)


@pytest.mark.parametrize("slant", [0, 0.3, 1])
def test_no_culverts_end_opens_a_dike(slant):
    accepted = 0
    for shift, half_m, reach in product(SHIFTS, [4, 5, 7, 12], [0.9, 1.8]):
        behind = (east - 75 - 5 * shift - slant * (north - 61)) / np.hypot(1, slant)
        ends = [way * reach * half_m / np.hypot(1, slant) for way in (1, -1)]
        line = [[75 + 5 * shift + it, 61 - slant * it] for it in ends]
        culvert = {"line": line, "diameter_m": 1.5, "invert_m": [5, 5], "flap": True}
        try:
            flood = on_array(5 + 1.4 * (abs(behind) < half_m), 5, 150, level=tide(5.6), culvert=[culvert])
        except ValueError as refusal:
            if "cut through the bank" not in str(refusal):
                raise
            continue
        accepted += 1
        assert flood.maps["max_depth"][behind > half_m].max() == 0, (shift, half_m, reach)
    assert accepted >= 25


@pytest.mark.parametrize("slant", [0.1, 0.4, 1])
def test_a_culvert_may_end_beside_a_ditch_of_cells_that_touch_at_corners(slant):
    x, y = centres(40, 40, 2)
    ground = np.select([abs(x - 50) < 6, abs(y - 11.1 - slant * x) < 1], [12, 9], 9.5)
    for at, aside in product(range(21, 42, 2), [-2, 0, 2]):
        line = [[at, 11.1 + slant * at + aside], [63, 11.1 + slant * 63]]
        on_array(ground, 2, 1, culvert=[{"line": line, "diameter_m": 1, "invert_m": [9, 9]}])


@pytest.mark.parametrize("end", [37, 71])
@pytest.mark.parametrize("fall", [-0.001, 0, 0.001])
def test_no_culverts_end_opens_the_dam_in_its_ditch(end, fall):
    x, y = centres(20, 40, 2)
    culvert = {"line": [[31, 19], [end, 21]], "diameter_m": 1, "invert_m": [9, 9], "flap": True}
    ground = 9.5 - fall * (x - 30) - 0.5 * (y == np.where(x < 30, 19, 21))
    assert is_refused("cut through the bank", ground, 2, culvert=[culvert])


@pytest.mark.parametrize("cell_m", [1, 2, 5])
@pytest.mark.parametrize("slant", [0, 0.4])
def test_land_behind_a_low_wall_is_no_berm_of_the_next_dike(cell_m, slant):
    x, y = centres(60 // cell_m, 120 // cell_m, cell_m)
    behind = (x - 30 - slant * y) / np.hypot(1, slant)
    breach = {"time_s": 0, "x": 30 + 30 * slant, "y": 30, "width_m": 20, "crest_m": 4}
    for foot_m, crest_m in [(9, 6.5), *product([17, 30], [5.8, 6, 6.5, 8])]:
        dike = np.clip(2 - abs(behind - foot_m - 8) / 4, 0, 1) - (behind > foot_m + 20)
        wall = {"line": [[30, 0], [30 + 60 * slant, 60]], "crest_m": crest_m, "breach": breach}
        ground = np.where(behind < -10, 4, 5 - 0.002 * behind + dike)
        assert is_refused("can't fall to 4 m", ground, cell_m, weir=[wall]), (foot_m, crest_m)


def between_two_levees(seed, cell_m):
    """How far each cell is east of a levee that leans, and the line of a dam to another, which is 40 m east of that."""
    random = np.random.default_rng(seed)
    (x, y), (west, lean, south, north) = centres(160 // cell_m, 160 // cell_m, cell_m), random.uniform(-1, 1, 4)

    def on_levee(side, y):
        return [60 + 2 * west + 40 * side + 0.25 * lean * (y - 80), y]

    return x - on_levee(0, y)[0], on_levee, [on_levee(0, 80 + 5 * south), on_levee(1, 80 + 5 * north)]


@pytest.mark.parametrize(("are_banks", "is_embankment"), [(False, False), (True, False), (True, True)])
def test_a_breach_of_a_cross_dam_leaves_the_levees_at_its_ends_alone(are_banks, is_embankment):
    cell_m = 2 if are_banks else 4
    for seed in range(16):
        east, on_levee, line = between_two_levees(seed, cell_m)
        ground = 10 + 3.0 * (are_banks & (abs(abs(east - 20) - 20) < 4))
        north = centres(*east.shape, cell_m)[1] - np.interp(east, [0, 40], [line[0][1], line[1][1]])
        ground = np.maximum(ground, 12 * (is_embankment & (abs(north) < 3) & (abs(east - 20) < 20)))
        levees = [{"line": [on_levee(side, 0), on_levee(side, 160)], "crest_m": 13} for side in (0, 1) if not are_banks]
        dam = {"line": line, "crest_m": 12, "breach": {"time_s": 100, "duration_s": 20, "crest_m": 10}}
        inflow = [{"x": on_levee(0.5, 20)[0], "y": 20, "m3_s": 20}]
        depths = on_array(ground, cell_m, 200, weir=[*levees, dam], inflow=inflow).maps["max_depth"]
        assert depths[abs(east - 20) > 25].max() == 0, seed
        assert depths[0].max() > 0.1, seed


def test_a_breach_that_ends_short_of_a_cross_dike_floods_only_its_own_compartment():
    (x, y), random = centres(24, 24, 4), np.random.default_rng(0)
    for x0, y0, lean, skew in random.uniform([38, 46, -0.4, -0.6], [42, 50, 0.4, 0.6], (60, 4)):
        levee = [[x0 + lean * (north - y0), north] for north in (0, 96, y0 + 5 / np.hypot(1, lean))]
        breach = {"time_s": 10, "x": levee[2][0], "y": levee[2][1], "width_m": 9}
        weirs = [
            {"line": levee[:2], "crest_m": 13, "breach": breach},
            {"line": [[x0, y0], [96, y0 + skew * (96 - x0)]], "crest_m": 13},
        ]
        sea = [{"edge": "west", "level_m": [[0, 10], [30, 11.3]]}]
        depths = on_array(10 + 0 * x, 4, 100, weir=weirs, level=sea).maps["max_depth"]
        assert depths[(x > x0 + lean * (y - y0) + 4) & (y < y0 + skew * (x - x0) - 4)].max() == 0
        assert depths[0, -1] > 0.1


def beyond_a_cross_bank(skew, apart_m, width_m, pixels=4):
    """The greatest depth beyond a bank that leaves a levee some way south of its breach, in cells of some pixels."""
    x, y = centres(96, 96, 1)
    north = (y - 48.3 - skew * (x - 40.3)) / np.hypot(1, skew)
    ground = 10 + 3.0 * ((abs(x - 40.3) < 2.5) | (x > 40.3) & (abs(north) < 2.5))
    breach = {"time_s": 10, "x": 40.3, "y": 50.8 + apart_m + width_m / 2, "width_m": width_m, "crest_m": 10}
    levee = {"line": [[40.3, 0], [40.3, 96]], "crest_m": 13.05, "breach": breach}
    sea = [{"edge": "west", "level_m": [[0, 10], [30, 11.3]]}]
    depths = on_array(ground, 1, 100, pixels, weir=[levee], level=sea).maps["max_depth"]
    if depths[2, 60] == 0:
        pytest.fail("the breach is shut")
    return depths[(x > 50) & (north < -9)].max()


@pytest.mark.parametrize(("skew", "apart_m"), [(0, 1), (0.2, 1), (0.4, 1), (0.55, 3), (0.55, 5), (0.7, 3)])
def test_a_notch_in_subgrid_cells_does_not_run_on_along_a_bank_that_passes_near(skew, apart_m):
    assert beyond_a_cross_bank(skew, apart_m, 9) == 0


@pytest.mark.parametrize("pixels", [1, 2, 4])
@pytest.mark.parametrize("skew", [-0.7, 0.55, 0.7, 1, 1.5])
def test_a_notch_leaves_a_slanting_cross_bank_standing(skew, pixels):
    for apart_m in 2, 3, 4.5, 6:
        assert beyond_a_cross_bank(skew, apart_m + 2.5 * (np.hypot(1, skew) - 1), 9, pixels) == 0, apart_m


@pytest.mark.parametrize("pixels", [1, 4])
def test_a_breach_across_the_end_of_a_cross_bank_opens_both_its_sides(pixels):
    assert beyond_a_cross_bank(0.3, -14, 24, pixels) > 0.1


def test_a_gap_keeps_its_width_in_a_bank_that_is_partly_above_its_weir():
    x, y = centres(60, 40, 2)
    breach = {"time_s": 0, "x": 40, "y": 50, "width_m": 60, "crest_m": 10}
    keys = {
        "weir": [{"line": [[40, 0], [40, 120]], "crest_m": 13.05, "breach": breach}],
        "level": [{"edge": "west", "level_m": 11}],
    }
    banks = [10 + (abs(x - 40) < 5) * (3 + raised_m * (y < 56)) for raised_m in (0, 0.5)]
    even, uneven = (on_array(bank, 2, 20, **keys).maps["depth"][:, 23:].sum() for bank in banks)
    assert uneven == pytest.approx(even, rel=0.01)
