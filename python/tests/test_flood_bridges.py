"""Bridges under pressure, against their laws."""

import numpy as np
import pytest
from floods import centres, known_issue, on_array


def over_its_law(turn, skew, opening_m, shift_m=0.0):
    """What a bridge passes over what its law gives, in a smooth channel of 20 cells that is turned by some degrees."""
    cos, sin, lean = np.cos(np.radians(turn)), np.sin(np.radians(turn)), np.tan(np.radians(skew))
    x, y = (it - 150 for it in centres(150, 150, 2))
    along, aside = x * cos + y * sin, y * cos - x * sin - shift_m

    def at(along, aside):
        return [150 + along * cos - (aside + shift_m) * sin, 150 + along * sin + (aside + shift_m) * cos]

    flood = on_array(
        np.where((abs(along) < 120) & (abs(aside) < 20), 10, np.nan),
        2,
        1200,
        # The rough end damps the seiche.
        manning=np.where(along < -70, 0.2, 0.005),
        initial_level_m=14,
        inflow=[{"line": [at(-114, -19), at(-114, 19)], "m3_s": [[0, 0], [400, 120]]}],
        level=[{"line": [at(120, -20), at(120, 20)], "level_m": 14}],
        bridge=[{"line": [at(-24 * lean, -24), at(24 * lean, 24)], "soffit_m": 10 + opening_m, "deck_m": 25}],
        gauge=[{"name": str(it), "x": at(it, 1)[0], "y": at(it, 1)[1]} for it in (-45, 45)],
        output_every_s=5,
    )
    up_m, down_m = (flood.readings["gauges"][name][-60:].mean() for name in ("-45", "45"))
    head_m = up_m + (3 / up_m) ** 2 / (2 * 9.81) - down_m
    return 3 / (0.8 * opening_m * np.hypot(1, lean) * np.sqrt(2 * 9.81 * head_m))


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


def test_a_bridge_keeps_its_opening_where_the_current_meets_some_faces_from_behind():
    assert over_its_law(17, 40, 2) > 0.865


@known_issue
def test_known_issue_a_skewed_bridge_in_a_turned_channel_passes_too_little():
    assert over_its_law(17, 40, 2) == pytest.approx(1, abs=0.03)


@known_issue
@pytest.mark.parametrize(
    ("middle", "turn", "lean", "width_m", "has_a_pool"),
    [((46.7, 47.6), -7.75, 0.4, 12, True), ((48.35, 49.3), -30.7, 0, 4, False)],
)
def test_known_issue_a_narrow_bridge_at_a_slant_passes_too_much(middle, turn, lean, width_m, has_a_pool):
    cos, sin = np.cos(np.radians(turn)), np.sin(np.radians(turn))
    x, y = (it - at for it, at in zip(centres(48, 48, 2), middle, strict=True))
    along, aside = x * cos + y * sin, y * cos - x * sin
    is_bank = (abs(aside) > width_m / 2 + 2 * (along > 3)) & (abs(along) < (16 if has_a_pool else 3))
    reach = (width_m / 2 + 4) * np.array([lean * cos - sin, lean * sin + cos])
    flood = on_array(
        np.where(is_bank, 14.0, 10.0),
        2,
        200,
        manning=0.015,
        initial_level_m=12,
        level=[{"edge": "west", "level_m": [[0, 12], [40, 12.5]]}, {"edge": "east", "level_m": 12}],
        bridge=[{"line": [(middle - reach).tolist(), (middle + reach).tolist()], "soffit_m": 11, "deck_m": 13.5}],
        output_every_s=10,
    )
    law_m3_s = 0.8 * width_m * np.hypot(1, lean) * np.sqrt(2 * 9.81 * 0.5)
    assert abs(flood.readings["structures"]["bridge 1"][-8:].mean()) / law_m3_s < 1.05


@known_issue
@pytest.mark.parametrize("tail_m", [0.5, 1.2])
def test_known_issue_a_bridge_under_a_great_fall_misses_the_published_laws(tail_m):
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
    coefficient, below_m = (0.8, tail_m) if tail_m > 1 else (0.5, 0.5)
    assert coefficient * np.sqrt(2 * 9.81 * (up_m - below_m) + (6 / up_m) ** 2) == pytest.approx(6, rel=0.05)
