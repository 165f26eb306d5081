"""Lines as registers and surveys give them: longer than the terrain, and with points that have no height."""

import numpy as np
import pytest
from floods import centres, is_refused, on_array

east, north = centres(30, 30, 5)
FLAT = 10 + 0 * east
TIDE = [{"edge": "west", "from": 60, "to": 90, "level_m": [[0, 10], [30, 12]]}]
NO_HEIGHT = "seems to have no height"


def through_the_middle(degrees, alongs_m):
    cos, sin = np.cos(np.radians(degrees)), np.sin(np.radians(degrees))
    return [[76 - along * sin, 74 + along * cos] for along in alongs_m], (east - 76) * cos + (north - 74) * sin


def surveyed(degrees, heights_m):
    points = through_the_middle(degrees, [-70, -30, -24, 20, 70])[0]
    return [{"line": [[*point, m] for point, m in zip(points, heights_m, strict=True)], "crest_m": "line"}]


@pytest.mark.parametrize("pixels", [1, 2])
@pytest.mark.parametrize("degrees", [0, 23, 45, 110])
@pytest.mark.parametrize(("ground_m", "none_m"), [(10, 0), (10, -999), (10, -1), (10, 999), (-2, 0), (-2, -99)])
def test_a_point_with_no_height_is_refused_by_its_place(ground_m, none_m, degrees, pixels):
    for places in [0], [2], [4], [1, 2], [2, 3, 4]:
        weir = surveyed(degrees, [none_m if at in places else ground_m + 4 for at in range(5)])
        with pytest.raises(ValueError, match=NO_HEIGHT) as refused:
            on_array(ground_m + 0 * east, 5, 1, pixels, weir=weir)
        x, y, _ = weir[0]["line"][places[0]]
        assert f"x = {x:.17g}"[:10] in str(refused.value) and f"y = {y:.17g}"[:10] in str(refused.value)


def test_a_line_that_has_only_zeros_has_no_heights():
    assert is_refused(NO_HEIGHT, FLAT - 12, 5, weir=surveyed(0, [0] * 5))


@pytest.mark.parametrize(
    ("ground", "heights_m"),
    [
        (FLAT, [13, 13, 10, 13, 13]),
        (FLAT, [13, 12, 11, 10.5, 9.9]),
        (FLAT - 12, [3, 3, 0.001, 3, 3]),
        (FLAT - 12, [1, 0.5, 0, 0, -0.5]),
        (FLAT + 986, [998, 998.5, 999, 999, 1001]),
        (FLAT + 6 * (north > 135), [15, 15, 15, 15, 12]),
    ],
    ids=["a gate", "a ramp", "a sill as advised", "through 0", "through 999", "into a knoll"],
)
def test_a_crest_that_truly_falls_needs_nothing(ground, heights_m):
    assert not is_refused(NO_HEIGHT, ground, 5, weir=surveyed(0, heights_m))


@pytest.mark.parametrize("pixels", [1, 2])
@pytest.mark.parametrize("degrees", [0, 17, -33, 45])
@pytest.mark.parametrize("alongs_m", [[-120, 120], [-3000, -400, 3, 900], [-110, -108, 0, 108, 110]])
def test_a_levee_may_run_on_past_the_terrain(alongs_m, degrees, pixels):
    line, behind = through_the_middle(degrees, alongs_m)
    depths = on_array(FLAT, 5, 120, pixels, level=TIDE, weir=[{"line": line, "crest_m": 13}]).maps["max_depth"]
    assert depths[behind > 10].max() == 0 and depths[behind < -10].min() > 0.1


def test_a_crest_keeps_its_slope_where_its_line_is_cut():
    def topped(south, north):
        line = [[76, y, 11.5 + 0.01 * (y - 75)] for y in (south, north)]
        return on_array(FLAT, 5, 120, level=TIDE, weir=[{"line": line, "crest_m": "line"}]).maps["depth"]

    assert topped(0, 150)[:, 20:].max() > 0.1
    assert topped(-100, 400) == pytest.approx(topped(0, 150), abs=1e-3)


def test_a_ring_that_leaves_the_terrain_twice_has_its_breach_once():
    ring = [[50, 80], [50, 200], [100, 200], [100, -50], [50, -50], [50, 80]]
    weir = {"line": ring, "crest_m": 13, "breach": {"time_s": 9, "x": 50, "y": 40, "width_m": 20}}
    depths = on_array(FLAT, 5, 300, level=TIDE, weir=[weir]).maps["max_depth"]
    assert depths[:, 10:20].min() > 0.1 and depths[:, 20:].max() == 0


@pytest.mark.parametrize("corner_m", [np.nan, 20])
def test_a_levee_may_come_back_over_nodata_or_a_hill(corner_m):
    ground = np.where((east > 100) & (north > 100), corner_m, FLAT)
    weir = {"line": [[76, -20], [76, 170], [120, 170], [120, 120], [170, 120]], "crest_m": 13}
    depths = on_array(ground, 5, 120, level=TIDE, weir=[weir]).maps["max_depth"]
    assert np.nanmax(depths[:, 16:]) == 0 < depths[:, :15].min()


def test_a_section_may_run_on_past_the_terrain():
    sections = [{"name": f"to {end}", "line": [[76, 150 - end], [76, end]]} for end in (150, 400)]
    flows = on_array(FLAT, 5, 40, level=TIDE, section=sections).readings["sections"]
    assert flows["to 400"][-1] == flows["to 150"][-1] > 1


@pytest.mark.parametrize("line", [[[200, 0], [200, 150]], [[76, 0], [76, 70], [76, 750_000], [76, 80], [76, 150]]])
def test_a_line_that_misses_the_terrain_or_has_a_slip_is_refused(line):
    assert is_refused("is outside the terrain", FLAT, 5, weir=[{"line": line, "crest_m": 13}])
