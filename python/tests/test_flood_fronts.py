"""Sudden fronts, wherever they lie among the patches of 4 by 4 cells, against short steps."""

import ledgerline as ll
import numpy as np
import pytest
from floods import on_array

everywhere = pytest.mark.parametrize(("turns", "shift"), [(turns, shift) for turns in range(4) for shift in range(4)])


def excess(ground, first, cell_m, duration_s, **keys):
    """How far the greatest speed, and any cell's greatest depth, are over those of short steps."""
    usual, short = (
        on_array(ground, cell_m, duration_s, initial_depth=ll.flood.Raster(first, cell_m), **keys, **more).maps
        for more in ({}, {"solver": {"max_dt_s": 0.02}})
    )
    depths = np.nan_to_num(usual["max_depth"]) - np.nan_to_num(short["max_depth"])
    return np.nanmax(usual["max_speed"]) - np.nanmax(short["max_speed"]), depths.max()


def ledge(turns, shift, run_up=0):
    """A pond of 2 m lies some cells behind the brink."""
    ground = np.full((16, 48), 10.0)
    ground[4:8, 16 + shift] += 5
    ground[:, 17 + shift :] += 8
    first = 2.0 * (np.indices(ground.shape)[1] >= 17 + shift + run_up)
    return excess(*(np.rot90(it, turns).copy() for it in (ground, first)), 10, 10 + 4 * run_up, manning=0.012)


def levee(turns, shift):
    down, right = np.mgrid[:32, :64] + 0.5
    first = np.rot90(1.0 * (right >= 40 + shift + 3 * (16 - down) / 16), turns).copy()

    def place(x, y):
        turned = (x - 160 + 1j * (y - 80)) * 1j**turns + 2.5 * (first.shape[1] + 1j * first.shape[0])
        return [turned.real, turned.imag]

    x, y = place(5 * (40 + shift), 80)
    line = [place(5 * (37 + shift), 0), place(5 * (43 + shift), 160)]
    weir = {"line": line, "crest_m": 12, "breach": {"time_s": 100, "x": x, "y": y, "width_m": 30}}
    return excess(np.full(first.shape, 10.0), first, 5, 130, manning=0.03, weir=[weir])


@everywhere
def test_a_pond_that_spills_over_a_ledge_is_mapped_as_with_short_steps(turns, shift):
    m_s, depth_m = ledge(turns, shift)
    assert m_s < 0.5 and depth_m < 0.5


@everywhere
def test_the_front_from_a_levee_that_fails_is_mapped_as_with_short_steps(turns, shift):
    m_s, depth_m = levee(turns, shift)
    assert m_s < 0.5 and depth_m < 0.5


@everywhere
def test_a_front_that_has_run_for_a_while_falls_down_stairs_as_with_short_steps(turns, shift):
    m_s, depth_m = ledge(turns, shift, 9)
    assert m_s < 1.7 and depth_m < 0.5
