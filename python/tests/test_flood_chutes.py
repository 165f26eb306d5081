"""A hydrograph that runs down a long, smooth chute as a thin film, against much shorter steps."""

import numpy as np
import pytest
from floods import centres, known_issue, on_array


def excess(cell_m, cols, slope, manning, rise_s, **solver):
    """The shares by which the greatest discharge and depth at the foot exceed those of short steps."""
    (x, _), width_m, foot = centres(8, cols + 50, cell_m), 8 * cell_m, cols + 10
    ground = 900 - 0.02 * x - slope * np.clip(x - 10 * cell_m, 0, cols * cell_m)
    m2_s = [[0, 0.2], [200, 0.2], [200 + rise_s, 0.6], [200 + 2 * rise_s, 0.2]]
    line = [[1.5 * cell_m, 0.01], [1.5 * cell_m, width_m - 0.01]]
    keys = {
        "manning": manning,
        "output_every_s": 1,
        "inflow": [{"line": line, "m3_s": [[time_s, flow * width_m] for time_s, flow in m2_s]}],
        "section": [{"name": "foot", "line": [[foot * cell_m, 0], [foot * cell_m, width_m]]}],
        "boundary": [{"edge": "east", "kind": "free", "slope": 0.02}],
    }
    floods = (on_array(ground, cell_m, 450, **keys, solver=it) for it in (solver, {"max_dt_s": cell_m / 150}))
    usual, short = ([it.readings["sections"]["foot"].max(), it.maps["max_depth"][4, foot]] for it in floods)
    return np.divide(usual, short) - 1


@pytest.mark.parametrize("chute", [(5, 60, 0.7, 0.014, 60), (2, 40, 0.7, 0.014, 10)])
def test_a_quick_rise_keeps_its_peak_on_a_spillway(chute):
    assert abs(excess(*chute)).max() < 0.01


STREET = (2, 250, 0.08, 0.015, 30)


def test_a_bore_on_a_long_street_has_its_height_in_half_steps():
    assert abs(excess(*STREET, alpha=0.45)).max() < 0.05


@known_issue
def test_known_issue_a_bore_on_a_long_street_is_too_high():
    assert abs(excess(*STREET)).max() < 0.05
