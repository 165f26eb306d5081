"""Bridges under pressure, against their laws."""

import re

import ledgerline as ll
import numpy as np
import pytest
from floods import centres, on_array


def in_a_channel(turn, skew, shift_m=0.0, cell_m=2.0, pixels=1, has_banks=False, tail_m=4, **bridge):
    """What a bridge passes for each of a smooth channel's 40 m, and the depths above and below it."""
    cos, sin, lean = np.cos(np.radians(turn)), np.sin(np.radians(turn)), np.tan(np.radians(skew))
    pixel_m, count = cell_m / pixels, round(304 / cell_m) * pixels
    x, y = (it - 152 for it in centres(count, count, pixel_m))
    along, aside = x * cos + y * sin, y * cos - x * sin - shift_m
    half_m, bed = (28, 10 + np.maximum(abs(aside) - 12, 0) / 2) if has_banks else (20, 10)

    def across(along, half_m, lean=0):
        ends = [(along + it * lean, it + shift_m) for it in (-half_m, half_m)]
        return [[152 + along * cos - aside * sin, 152 + along * sin + aside * cos] for along, aside in ends]

    flood = on_array(
        np.where((abs(along) < 120) & (abs(aside) < half_m), bed, np.nan),
        pixel_m,
        1200,
        pixels,
        # The rough end damps the seiche.
        manning=ll.flood.Raster(np.where(along < -70, 0.2, 0.005), pixel_m),
        initial_level_m=10 + tail_m,
        inflow=[{"line": across(-114, 19), "m3_s": [[0, 0], [400, 120]]}],
        level=[{"line": across(120, half_m), "level_m": 10 + tail_m}],
        bridge=[{"line": across(0, 24, lean), "deck_m": 25, **bridge}],
        gauge=[{"name": str(it), **dict(zip("xy", across(it, 1)[1], strict=True))} for it in (-45, 45)],
        output_every_s=5,
    )
    m2_s = abs(flood.readings["structures"]["bridge 1"][-60:].mean()) / 40
    assert m2_s == pytest.approx(3, rel=0.1)
    return m2_s, *(flood.readings["levels"][name][-60:].mean() - 10 for name in ("-45", "45"))


def head_m(m_s):
    return m_s**2 / (2 * 9.81)


def law_m2_s(opening_m, energy_m, tail_m):
    speeds = [(0.8, tail_m), (0.5, opening_m / 2)]
    return opening_m * min(share * np.sqrt(2 * 9.81 * (energy_m - below_m)) for share, below_m in speeds)


def over_its_law(turn, skew, opening_m, shift_m=0.0, **keys):
    """What such a bridge passes over what its law gives."""
    m2_s, up_m, down_m = in_a_channel(turn, skew, shift_m, soffit_m=10 + opening_m, **keys)
    return m2_s * np.cos(np.radians(skew)) / law_m2_s(opening_m, up_m + head_m(m2_s / up_m), down_m)


@pytest.mark.parametrize(("skew", "opening_m"), [(45, 1), (45, 3), (-35, 2.5)])
def test_a_skewed_bridge_passes_its_law(skew, opening_m):
    assert over_its_law(0, skew, opening_m) == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize(("turn", "shift_m"), [(17, 0), (8, 1), (30, 0), (45, 0.35), (45, 1.05), (63, 0.6)])
def test_a_bridge_in_a_turned_channel_has_all_of_its_width(turn, shift_m):
    assert over_its_law(turn, 0, 1, shift_m) == pytest.approx(1, abs=0.02)


def test_a_bridge_does_not_take_the_width_of_the_reach_below_it():
    x, y = centres(10, 60, 2)
    ground = np.where(abs(y - 10) < 4 + 2 * ((x > 64) & (y > 10)), 10, np.nan)
    flood = on_array(
        ground,
        2,
        300,
        manning=0.005,
        level=[{"line": [[0, 6], [0, 14]], "level_m": 14}, {"line": [[120, 6], [120, 16]], "level_m": 13}],
        initial_level_m=13,
        bridge=[{"line": [[60, 2], [60, 18]], "soffit_m": 11, "deck_m": 25}],
        output_every_s=5,
    )
    law_m3_s = 0.8 * 8 * np.sqrt(2 * 9.81)
    assert abs(flood.readings["structures"]["bridge 1"][30:].mean()) == pytest.approx(law_m3_s, rel=0.04)


@pytest.mark.parametrize(
    ("turn", "skew", "shift_m"),
    [(17, 40, 0), (10, 25, 0.7), (30, -30, 1.3), (130, 55, 0.4), (248, -20, 1), (315, 45, 0)],
)
def test_a_skewed_bridge_in_a_turned_channel_passes_its_law(turn, skew, shift_m):
    assert over_its_law(turn, skew, 2, shift_m) == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize(("turn", "skew", "pixels"), [(17, 40, 2), (120, -30, 4), (220, 55, 8)])
def test_a_skewed_bridge_among_subgrid_cells_passes_its_law(turn, skew, pixels):
    assert over_its_law(turn, skew, 2, cell_m=4, pixels=pixels) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize(("turn", "skew"), [(25, 39), (109, -41), (212, 43), (0, 35)])
@pytest.mark.parametrize("shift_m", [0, 1.4, 2.8])
def test_a_skewed_bridge_that_is_not_drowned_passes_its_law(turn, skew, shift_m):
    assert over_its_law(turn, skew, 0.5, shift_m, cell_m=4, tail_m=1.7) == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize(("turn", "skew"), [(30, -30), (40, 55), (135, 0)])
def test_a_bridge_between_sloping_banks_has_their_true_area(turn, skew):
    m2_s, up_m, down_m = in_a_channel(turn, skew, has_banks=True, soffit_m=12)
    energy_m = up_m + head_m(40 * m2_s / (up_m * (24 + 2 * up_m)))
    assert 28 / np.cos(np.radians(skew)) * law_m2_s(2, energy_m, down_m) == pytest.approx(40 * m2_s, rel=0.03)


@pytest.mark.parametrize(("turn", "skew"), [(0, 35), (120, 0), (17, 40)])
def test_a_drowned_deck_adds_its_own_opening_at_any_angle(turn, skew):
    m2_s, up_m, down_m = in_a_channel(turn, skew, cell_m=4, soffit_m=11, deck_m=13)
    law = (0.8 + down_m - 3) * np.sqrt(2 * 9.81 * (up_m + head_m(m2_s / up_m) - down_m))
    assert law / np.cos(np.radians(skew)) == pytest.approx(m2_s, rel=0.05)


@pytest.mark.parametrize(("turn", "skew"), [(17, 40), (120, 0), (210, -30)])
def test_piers_take_their_velocity_heads_at_any_angle(turn, skew):
    m2_s, up_m, down_m = in_a_channel(turn, skew, soffit_m=19, form_loss=5)
    assert up_m + head_m(m2_s / up_m) - down_m - head_m(m2_s / down_m) == pytest.approx(
        5 * head_m(m2_s / up_m), rel=0.05
    )


def test_piers_beside_slanting_walls_have_the_same_bits_in_any_blocks_of_subgrid_cells():
    x, y = (it - 80 for it in centres(80, 80, 2))
    along, aside = 0.92 * x + 0.39 * y, 0.92 * y - 0.39 * x
    keys = {
        "manning": 0.02,
        "initial_level_m": 12,
        "inflow": [{"x": 25, "y": 57, "m3_s": 40}],
        "bridge": [{"line": [[80, 60], [80, 100]], "soffit_m": 14, "deck_m": 14.5, "form_loss": 0.5}],
    }
    ground = np.where((abs(along) < 70) & (abs(aside) < 11), 10.0, 15.0)
    small, whole = (on_array(ground, 2, 60, 2, solver={"block": it}, **keys).maps["depth"] for it in (16, 64))
    assert np.array_equal(small, whole)


def test_piers_that_all_but_shut_a_skewed_bridge_leave_its_flow_steady():
    m2_s, up_m, down_m = in_a_channel(17, 40, soffit_m=19, form_loss=100)
    assert up_m - down_m == pytest.approx(100 * head_m(m2_s / up_m), rel=0.3)


def in_a_road(middle, turn, lean, width_m, has_a_pool, stated_m=None):
    """What passes a gap in a bank between two lakes, in cells of 2 m, over what its law gives."""
    cos, sin = np.cos(np.radians(turn)), np.sin(np.radians(turn))
    x, y = (it - at for it, at in zip(centres(48, 48, 2), middle, strict=True))
    along, aside = x * cos + y * sin, y * cos - x * sin
    is_bank = (abs(aside) > width_m / 2 + 2 * (along > 3)) & (abs(along) < (16 if has_a_pool else 3))
    reach = (width_m / 2 + 4) * np.array([lean * cos - sin, lean * sin + cos])
    line = [(middle - reach).tolist(), (middle + reach).tolist()]
    flood = on_array(
        np.where(is_bank, 14.0, 10.0),
        2,
        200,
        manning=0.015,
        initial_level_m=12,
        level=[{"edge": "west", "level_m": [[0, 12], [40, 12.5]]}, {"edge": "east", "level_m": 12}],
        bridge=[{"line": line, "soffit_m": 11, "deck_m": 13.5, **({"width_m": stated_m} if stated_m else {})}],
        output_every_s=10,
    )
    m3_s = abs(flood.readings["structures"]["bridge 1"][-8:].mean())
    return m3_s / (width_m * np.hypot(1, lean) * law_m2_s(1, 2.5, 2))


@pytest.mark.parametrize(
    ("middle", "turn", "lean", "width_m", "has_a_pool"),
    [
        ((46.7, 47.6), -7.75, 0.4, 12, True),
        ((48.35, 49.3), -30.7, 0, 4, False),
        ((47.2, 48.9), 15, -0.3, 7, False),
        ((48.8, 47.1), 36, 0.2, 9, True),
        ((47.5, 47.5), -21, -0.1, 14, False),
    ],
)
def test_a_narrow_bridge_at_a_slant_is_asked_for_its_width_and_then_passes_its_law(
    middle, turn, lean, width_m, has_a_pool
):
    gap = (middle, turn, lean, width_m, has_a_pool)
    with pytest.raises(ValueError, match=r"bridge 1 ends on walls at a slant") as refusal:
        in_a_road(*gap)
    least_m, most_m, pasted_m = (float(it) for it in re.findall(r"(?:from|to|width_m =) ([\d.]+)", str(refusal.value)))
    true_m = width_m * np.hypot(1, lean)
    assert least_m < true_m < most_m
    assert in_a_road(*gap, stated_m=true_m) == pytest.approx(1, abs=0.05)
    assert in_a_road(*gap, stated_m=pasted_m) == pytest.approx(pasted_m / true_m, rel=0.06)


def test_a_river_whose_banks_fall_within_a_coarse_cell_is_not_asked_for_its_width():
    x, y = centres(30, 30, 20)
    ground = np.where(abs(y - 300 - 40 * np.sin((x - 300) / 80)) < 30, 10.0, 13.0)
    bridge = {"line": [[320, 240], [280, 360]], "soffit_m": 12, "deck_m": 13}
    flood = on_array(ground, 20, 60, initial_level_m=11, level=[{"edge": "west", "level_m": 12.5}], bridge=[bridge])
    assert abs(flood.readings["structures"]["bridge 1"][-1]) > 1


def test_a_width_that_the_terrain_has_no_room_for_is_refused():
    with pytest.raises(ValueError, match=r"`width_m` of 39, but the terrain leaves only 12\.0 m open"):
        in_a_road((48, 48), 0, 0, 12, False, stated_m=39)


def test_a_stated_width_leaves_out_the_piers():
    assert in_a_road((48, 48), 0, 0, 12, False, stated_m=9) == pytest.approx(9 / 12, rel=0.05)


@pytest.mark.parametrize(("tail_m", "coefficient", "below_m"), [(0.5, 0.5, 0.5), (1.2, 0.5, 0.5), (5.5, 0.8, 5.5)])
def test_a_bridge_under_a_great_fall_is_a_sluice_until_its_tailwater_holds_it_back(tail_m, coefficient, below_m):
    """A tailwater of 1.2 m is over the soffit. But it is under the critical depth of 1.54 m, so it drowns nothing."""
    x, _ = centres(4, 60, 2)
    flood = on_array(
        10 + 0 * x,
        2,
        1500,
        manning=np.where(x < 30, 0.2, 0.005),
        inflow=[{"line": [[1, 0], [1, 8]], "m3_s": [[0, 0], [300, 48]]}],
        level=[{"edge": "east", "level_m": 10 + tail_m}],
        bridge=[{"line": [[118, 0], [118, 8]], "soffit_m": 11, "deck_m": 25}],
        gauge=[{"name": "up", "x": 81, "y": 3}],
        output_every_s=5,
    )
    up_m = flood.readings["gauges"]["up"][-60:].mean()
    assert coefficient * np.sqrt(2 * 9.81 * (up_m - below_m) + (6 / up_m) ** 2) == pytest.approx(6, rel=0.05)
