"""Gaps in walls that are thinner than a sub-grid cell."""

import numpy as np
import pytest
from floods import centres, known_issue, on_array

east, north = centres(64, 112, 1)


def passed(pixels, shift, degrees, width_m, noise_m=0.0, bend_m=None):
    """The flow through a gap under 2 m of water, over critical flow. The wall may turn a corner beside the gap."""
    cos, sin = np.cos(np.radians(degrees)), np.sin(np.radians(degrees))
    x, y = east - 48.13 - shift, north - 30 - int(0.7 * shift)
    beyond, aside = x * cos + y * sin, y * cos - x * sin
    is_wall = (beyond > 0) & (beyond <= max(cos, sin)) & ~((aside > 0) & (aside < width_m))
    if bend_m:
        is_wall |= (abs(aside + bend_m) < 0.6) & (beyond < 0) & (beyond > -20)
    ground = 10 - 0.02 * np.maximum(beyond - 1, 0) + noise_m * np.random.default_rng(shift).random(east.shape)
    keys = {
        "manning": 0.02,
        "output_every_s": 5,
        "level": [{"edge": "west", "level_m": [[0, 10], [150, 12], [400, 12]]}],
        "boundary": [{"edge": "east", "kind": "free", "slope": 0.02}],
        "section": [{"name": "town", "line": [[104, 0], [104, 64]]}],
    }
    m3_s = on_array(np.where(is_wall, 15, ground), 1, 400, pixels, **keys).readings["sections"]["town"][-20:]
    return abs(m3_s.mean()) / (1.705 * width_m * (2 - noise_m / 2) ** 1.5)


@pytest.mark.parametrize("pixels", [4, 8])
@pytest.mark.parametrize(("degrees", "width_m", "noise_m"), [(0, 4, 0), (0, 1, 0), (0, 4, 0.05), (20, 8, 0)])
def test_a_gap_passes_critical_flow_wherever_its_wall_lies_in_the_cells(pixels, degrees, width_m, noise_m):
    flows = [passed(pixels, shift, degrees, width_m, noise_m) for shift in range(pixels)]
    assert flows == pytest.approx([1] * pixels, abs=0.055)


def test_a_gap_beside_a_corner_of_its_wall_does_too():
    assert [passed(8, shift, 0, 4, bend_m=5.5) for shift in range(8)] == pytest.approx([1] * 8, abs=0.055)


@pytest.mark.parametrize(("degrees", "width_m"), [(30, 8), (45, 7.07)])
def test_a_gap_at_a_steep_slant_passes_no_more_than_critical_flow(degrees, width_m):
    assert all(0.9 < passed(8, shift, degrees, width_m, 0.05) < 1.05 for shift in range(8))


@known_issue
def test_known_issue_a_slanting_gap_in_a_thin_subgrid_wall_is_within_5_percent():
    assert passed(8, 4, 45, 8) == pytest.approx(1, abs=0.05)
