"""Crests that vary along a levee, and culverts whose inverts are under the terrain."""

from itertools import pairwise

import numpy as np
import pytest
from floods import CLOSED, attempt, cells, solve, write_grid
from test_flood_studies import column, notes

WIDTH_M = 200


def over(name, weirs, slant=0.0):
    """The steady discharge from a deep pool at 1.8 m, over weirs that cross the terrain near x = 100."""
    write_grid(20, 30, 10, lambda x, y: -5)
    write_grid(20, 30, 10, lambda x, y: np.where(x < 101 + slant * y, 6.8, 2), "pool.asc")
    keys = f"""{CLOSED}initial_depth = "pool.asc"
        output_every_s = 5
        level = [{{ edge = "west", level_m = 1.8 }}, {{ edge = "east", level_m = -3 }}]
        section = [{{ name = "over", line = [[101, 0], [{101 + slant * WIDTH_M}, {WIDTH_M}]] }}]\n"""
    return abs(np.mean(column(solve(name, 1200, keys + weirs) / "sections.csv", "over")[-120:]))


def pieces(marks, crest_m, slant=0.0):
    """A table between each two marks, out of order, and with every other one drawn backward."""
    tables = []
    for at, ends in enumerate(pairwise(marks)):
        line = [[101 + slant * float(y), float(y)] for y in ends][:: 1 if at % 2 else -1]
        tables.append(f"[[weir]]\nline = {line}\ncrest_m = {crest_m(np.mean(ends))}\n")
    return "".join(tables[1::2] + tables[::2])


@pytest.mark.parametrize("slant", [0, 0.25])
def test_a_sloping_crest_follows_the_weir_law_as_one_line_and_in_pieces_of_any_length(slant):
    line = f'[[weir]]\nline = [[101, 0, 1], [{101 + slant * WIDTH_M}, {WIDTH_M}, 2]]\ncrest_m = "line"\n'
    whole = over("whole", line, slant)
    assert whole == pytest.approx(1.705 * 0.4 * WIDTH_M * np.hypot(1, slant) * 0.8**2.5, rel=0.04)
    for piece_m in 0.5, 2, 5, 8:
        weirs = pieces(np.arange(0, WIDTH_M + 0.1, piece_m), lambda y: 1 + y / WIDTH_M, slant)
        assert over("pieces", weirs, slant) == pytest.approx(whole, rel=0.01)


@pytest.mark.parametrize("south", [101, 104, 109])
def test_a_low_piece_that_is_shorter_than_a_cell_spills_over_its_own_length(south):
    weirs = pieces([0, south, south + 2, WIDTH_M], lambda y: 0.8 if y == south + 1 else 3)
    assert over("out", weirs) == pytest.approx(1.705 * 2, rel=0.04)


def test_each_breach_of_a_levee_in_short_pieces_opens_its_own_width():
    weirs = pieces(np.arange(0, WIDTH_M + 1, 2), lambda y: 3.0001 if y == 51 else 3.0002 if y == 151 else 3)
    weirs = weirs.replace("3.0001", "3\nbreach = { time_s = 0, x = 101, y = 51, width_m = 15, crest_m = 0.8 }")
    weirs = weirs.replace("3.0002", "3\nbreach = { time_s = 0, crest_m = 0.8 }")
    assert over("out", weirs) == pytest.approx(1.705 * 17, rel=0.04)


def test_a_short_piece_between_two_spurs_holds():
    spurs = "".join(f"[[weir]]\nline = [[101, {y}], [{x}, {y}]]\ncrest_m = 3\n" for x, y in [(150, 101), (50, 103)])
    assert over("out", pieces([0, 101, 103, WIDTH_M], lambda y: 3) + spurs) == 0


def test_pieces_may_run_into_a_hill_but_a_height_above_the_ground_is_refused():
    write_grid(20, 30, 10, lambda x, y: 20 + np.maximum(y - 150, 0) / 10)
    marks = np.arange(0, WIDTH_M + 1, 25)
    solve("hill", 1, CLOSED + pieces(marks, lambda y: 22))
    refused = attempt("slip", 1, CLOSED + pieces(marks, lambda y: 2 if 50 < y < 75 else 22))
    assert "weir 6 is nowhere above the ground" in refused.stderr


def test_a_crest_from_a_line_with_no_heights_is_refused():
    write_grid(20, 30, 10, lambda x, y: 0)
    refused = attempt("out", 1, CLOSED + '[[weir]]\nline = [[101, 0, 1], [101, 200]]\ncrest_m = "line"')
    assert "weir 1 has no height at x = 101, y = 200" in refused.stderr


def test_the_cell_of_a_culverts_end_is_lowered_to_its_invert_with_a_note():
    def ground(x, y):
        return np.where(abs(x - 100) < 10, 14, np.where(x < 100, 10, 9))

    keys = f"""{CLOSED}level = [{{ edge = "west", level_m = 12 }}, {{ edge = "east", level_m = 9.1 }}]
        culvert = [{{ name = "road", line = [[85, 25], [115, 25]], diameter_m = 1, invert_m = [9.6, 8.95] }}]"""
    write_grid(5, 20, 10, ground)
    averaged = solve("averaged", 900, keys)
    assert notes(averaged)[0] == (
        'the terrain was lowered to the inverts of culverts: by 0.40 m at x = 85, y = 25 for "road"'
    )
    write_grid(5, 20, 10, lambda x, y: np.where((x == 85) & (y == 25), 9.6, ground(x, y)))
    dug = solve("dug", 900, keys)
    assert notes(dug) == notes(averaged)[1:]
    assert column(dug / "culverts.csv", "road")[-1] > 2
    assert np.array_equal(cells(averaged / "max_depth.tif"), cells(dug / "max_depth.tif"))


def test_no_bank_is_cut_through_for_a_culverts_end():
    write_grid(5, 20, 10, lambda x, y: 10 + 0.7 * (x == 95))
    keys = "culvert = [{ line = [[95, 25], [115, 25]], diameter_m = 0.5, invert_m = [10, 10] }]"
    assert "ends on the top of a bank at x = 95, y = 25" in attempt("out", 1, CLOSED + keys).stderr
