"""What holds for any flood, on seeded random towns and docks. Known answers miss the jets that walls can breed."""

from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
from floods import centres, on_array

SIDE = 72
X, Y = centres(SIDE, SIDE, 1)
#: Ritter's front from 4 m of water, after the highest fall that it can have: from a terrace of 1.5 m.
FASTEST_M_S = (4 * 9.81 * 4 + 2 * 9.81 * 1.5) ** 0.5


def shapes(random, count, heights_m):
    """Turned houses, terraces, kerbs and banks on flat ground."""
    ground = np.zeros(X.shape)
    for _ in range(count):
        place = (X - random.uniform(0, SIDE) + 1j * (Y - random.uniform(0, SIDE))) * 1j ** random.uniform(0, 2)
        inside = np.minimum(random.uniform(5, 25) - abs(place.real), random.choice([0.6, 1, 3, 6]) - abs(place.imag))
        rise = np.clip(inside * random.choice([100, 100, 1, 0.4]), 0, 1)
        ground = np.maximum(ground, random.choice(heights_m) * rise)
    return ground


def dam_break(seed, turn=lambda cells: cells, duration_s=40):
    """4 m of water are let go into a town."""
    ground = shapes(np.random.default_rng(seed), 12, [0.15, 0.6, 1, 1.5, 8]) * (X > 16) + 10
    first, times_s = ll.flood.Raster(turn(4.0 * (X < 16)).copy(), 1), list(range(10, duration_s + 1, 10))
    keys = {"initial_depth": first, "manning": 0.01, "snapshots_s": times_s, "snapshots": ["depth", "velocity"]}
    return ground, on_array(turn(ground).copy(), 1, duration_s, **keys)


def energies(ground, maps, level_m):
    """At each snapshot, that of the water's motion and of its height over a level."""
    for name in sorted(name[5:] for name in maps if name.startswith("depth_")):
        depth, east, north = (
            np.nan_to_num(maps[it + name]).astype(float) for it in ("depth", "velocity_x", "velocity_y")
        )
        raised = (ground + depth - level_m) ** 2 - np.maximum(ground - level_m, 0) ** 2
        yield (depth * (east**2 + north**2) + 9.81 * raised).sum() / 2


def assert_few_redone(report):
    assert report["steps_redone"] <= max(report["steps"] / 7, 300)


def dock(seed):
    """A dock with a slanting quay, piers, shoals and banks is open to a still sea. A creek stirs it for 300 s."""
    random, (x, y) = np.random.default_rng(seed), centres(24, SIDE, 1)
    from_quay = x - 4 - random.uniform(0.7, 2) * y
    is_pier = (abs(from_quay - random.uniform(10, 20)) < 4) & (y < random.uniform(0, 12))
    quay = np.maximum(np.clip(-from_quay * random.choice([100, 3]), 0, 10), 10 * is_pier)
    ground = 4 + np.maximum(quay, shapes(random, 6, [2, 4, 10])[-24:] * (from_quay > 10))
    ground = np.where((abs(y - 11) < 1.6) & (x > 2) & (from_quay < 0), np.minimum(ground, 9), ground)
    creek = {"x": 4, "y": 11, "m3_s": [[0, 0], [20, 8], [300, 8], [320, 0]]}
    keys = {"level": [{"edge": "south", "level_m": 10}], "initial_level_m": 10, "initial_fills": "all"}
    keys |= {"snapshots_s": [400, 500, 600, 700], "snapshots": ["depth", "velocity"]}
    return ground, on_array(ground, 1, 700, manning=0.015, inflow=[creek], **keys)


def storm(seed):
    """Paved yards with gutters drain down the banks of a canal that lies nearly along the grid, and fills."""
    random, (x, y) = np.random.default_rng(seed), centres(40, 160, 1)
    aside = abs(((x - 80 + 1j * (y - 20)) * np.exp(1j * random.uniform(-0.03, 0.03))).imag)
    ground = 10 + 0.002 * x + np.clip((aside - 4) / 2, 0, 2) + 0.01 * np.maximum(aside - 10, 0)
    ground -= 0.2 * ((x + random.uniform(-1, 1) * y) % 40 < 6)
    yards = [{"line": [[5, side], [155, side]], "m3_s": [[0, 0], [30, 1.7]]} for side in (2.5, 37.5)]
    level = {"edge": "west", "level_m": [[0, 10.6], [400, 11.9]]}
    return on_array(ground, 1, 400, manning=0.015, initial_level_m=10.6, level=[level], inflow=yards)


#: The last ones have slits and steps that breed jets.
@pytest.mark.parametrize("seed", [*range(12), 26, 45, 72, 87, 114, 136])
def test_a_dam_break_in_a_town_gains_no_energy_and_outruns_no_front(seed):
    ground, flood = dam_break(seed)
    assert (np.diff([9.81 * 16 * SIDE * 4**2 / 2, *energies(ground, flood.maps, 10)]) < 0).all()
    assert np.nanmax(flood.maps["max_speed"]) < FASTEST_M_S
    assert_few_redone(flood.report)


@pytest.mark.parametrize("seed", range(8))
def test_a_mirrored_or_turned_town_floods_alike(seed):
    depths = dam_break(seed)[1].maps["max_depth"]
    for turn in (np.fliplr, np.transpose, np.rot90):
        apart = abs(dam_break(seed, turn)[1].maps["max_depth"] - turn(depths))
        assert apart.mean() < 0.005 * 4 and apart.max() < 0.1 * 4


@pytest.mark.parametrize("seed", range(16))
def test_water_in_a_dock_only_loses_energy_at_a_still_level(seed):
    ground, flood = dock(seed)
    assert (np.diff(list(energies(ground, flood.maps, 10))) < 0).all()
    assert_few_redone(flood.report)


@pytest.mark.parametrize("seed", range(4))
def test_runoff_down_a_bank_takes_the_steps_that_its_speeds_need(seed):
    flood = storm(seed)
    m_s, depth_m = (np.nan_to_num(flood.maps[it]) for it in ("max_speed", "max_depth"))
    signal_m_s = np.maximum(1.125 * (np.sqrt(2 * 9.81 * depth_m) + m_s), 5 / 3 * m_s).max()
    assert flood.report["steps"] < 1.5 * 400 * signal_m_s / 0.9
    assert_few_redone(flood.report)


def test_a_surge_from_a_sewer_does_not_send_the_run_back_to_its_start():
    Path("net.inp").write_text(
        "[OPTIONS]\nFLOW_UNITS CMS\n[JUNCTIONS]\nA 8 2\n[OUTFALLS]\nO 7 FREE\n[CONDUITS]\nP A O 100 0.013 0 0\n"
        "[XSECTIONS]\nP CIRCULAR 0.3\n[COORDINATES]\nA 10.5 20.5\n[INFLOWS]\nA FLOW storm\n"
        "[TIMESERIES]\nstorm 0:00 0.2\nstorm 0:30 0.2\nstorm 0:31 2\nstorm 1:00 2\n"
    )
    keys = {
        "manning": 0.02,
        "sewer": {"swmm": "net.inp"},
        "boundary": [{"edge": "east", "kind": "free", "slope": 0.01}],
    }
    report = on_array(10 - 0.01 * centres(40, 40, 1)[0], 1, 1900, **keys).report
    assert_few_redone(report)
