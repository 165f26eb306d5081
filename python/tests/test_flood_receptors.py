"""Levels at houses: each keeps to its side of a wall and to its own place, and unknown is not dry."""

import itertools

import numpy as np
import pytest
from floods import CLOSED, cells, solve, write_grid
from test_flood_layers import box, notes, rows, write_layer

HOUSES = 'receptors = { file = "a.geojson", floor = "ffl" }\n'
ROOFS = 'buildings = { file = "roofs.geojson", height_m = 5 }\n'


def levels(out):
    """With minus infinity for dry, and NaN for unknown."""
    return [float(row["level_m"] or ("-inf" if row["over_floor_m"] else "nan")) for row in rows(out / "receptors.csv")]


@pytest.mark.parametrize("subgrid", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_houses_keep_to_their_own_side_of_a_wall(seed, subgrid):
    random = np.random.default_rng(seed)
    write_grid(*([160, 160, 2.5] if subgrid else [40, 40, 10]), lambda x, y: 100)
    slope, middle = random.uniform(-0.5, 0.5), random.uniform(180, 220)

    def at(behind, y):
        return [middle + slope * (y - 200) + behind, y]

    shapes = []
    for side, y in zip(itertools.cycle([1, -1]), random.uniform(30, 350, 60), strict=False):
        near, far = side * np.cumsum(random.uniform(0.2, [6, 20]))
        ring = [at(near, y), at(far, y), at(far, y + 15), at(near, y + 15), at(near, y)]
        shapes.append([("Point", ring[0]), ("LineString", ring[:3]), ("Polygon", [ring])][len(shapes) % 3])
    write_layer(*[(*shape, {"ffl": 100.3}) for shape in shapes])
    write_layer(
        ("Polygon", [[at(*it) for it in [(1, 90), (45, 90), (45, 190), (1, 190), (1, 90)]]], {}), name="roofs.geojson"
    )
    site = CLOSED.replace('"dem.asc"', '{ file = "dem.asc", cell_m = 10, subgrid = true }') if subgrid else CLOSED
    wall = f"weir = [{{ line = {[at(0, -10), at(0, 410)]}, crest_m = 109 }}]\n".replace("np.float64", "")
    tide = 'level = [{ edge = "west", level_m = [[0, 100], [300, 101]] }]\n'
    found = levels(solve("out", 900, site + HOUSES + ROOFS + wall.replace("(", "").replace(")", "") + tide))
    assert found[::2] == [-np.inf] * 30 and min(found[1::2]) > 100.9


def test_a_house_with_no_open_ground_near_it_is_neither_dry_nor_wet():
    write_grid(400, 1200, 0.25, lambda x, y: 100 + 2 * (x > 190))
    write_layer((*box(0, 0, 240, 100), {}), name="domain.geojson")
    write_layer((*box(10, 0, 130, 100), {}), name="roofs.geojson")
    write_layer(*[("Point", [x, 50], {"ffl": 100.5}) for x in (45, 70, 200, 280, 299)])
    out = solve("out", 0.1, f'{CLOSED}{HOUSES}{ROOFS}domain = "domain.geojson"\ninitial_level_m = 101')
    np.testing.assert_equal(levels(out), [101, np.nan, -np.inf, -np.inf, np.nan])
    assert "receptors.csv are empty: 2" in notes(out)


def is_inside(ring, x, y):
    crossings = [
        ((y0 <= y) != (y1 <= y)) & (x > x0 + (y - y0) * (x1 - x0) / (y1 - y0))
        for (x0, y0), (x1, y1) in itertools.pairwise(ring)
    ]
    return np.sum(crossings, 0) % 2 == 1


def passes(line, x, y):
    """Whether a line passes through each cell of 10 m, by its centre."""
    found = np.zeros(x.shape, bool)
    for (x0, y0), (x1, y1) in itertools.pairwise(line):
        across, down = (
            np.sort([(at - 5 - a) / (b - a), (at + 5 - a) / (b - a)], 0) for at, a, b in [(x, x0, x1), (y, y0, y1)]
        )
        found |= np.maximum(across[0], down[0]).clip(0) < np.minimum(across[1], down[1]).clip(None, 1)
    return found


@pytest.mark.parametrize("seed", range(2))
def test_random_shapes_get_the_levels_of_a_plain_recomputation(seed):
    random, (height, width) = np.random.default_rng(seed), (40, 600)
    x, y = np.meshgrid(10 * np.arange(width) + 5.0, 10 * np.arange(height)[::-1] + 5.0)
    is_open = np.kron(random.random((height // 10, width // 10)) < 0.5, np.ones((10, 10), bool))
    write_grid(height, width, 10, lambda x, y: np.where(is_open, 100, -9999))
    depths = random.uniform(0.1, 3, x.shape) * (random.random(x.shape) < 0.03) * (x < 4000)
    write_grid(height, width, 10, lambda x, y: depths, "depths.asc")
    shapes = []
    for place in random.uniform([0, 0], [10 * width, 10 * height], (300, 2)):
        points = (place + random.normal(0, random.choice([3, 30, 200], 2), (3, 2)) * [[0], [1], [1]]).tolist()
        shapes.append(
            [("Point", points[0]), ("LineString", points), ("Polygon", [points + points[:1]])][len(shapes) % 3]
        )
    write_layer(*[(*shape, {"ffl": 100}) for shape in shapes])
    out = solve("out", 0.001, f'{CLOSED}{HOUSES}initial_depth = "depths.asc"\nexact_maps = true')
    own = np.where(
        is_open, np.where(cells(out / "max_depth.tif") >= 0.05, cells(out / "max_level.tif"), -np.inf), np.nan
    )

    def level(row, col, least):
        squares = (own[max(row - by, 0) : row + by + 1, max(col - by, 0) : col + by + 1] for by in range(least, 6))
        return next((np.nanmax(square) for square in squares if not np.isnan(square).all()), np.nan)

    def expected(kind, points):
        if kind == "Point":
            return level(height - 1 - int(points[1] // 10), int(points[0] // 10), 0)
        under = passes(points, x, y) if kind == "LineString" else passes(points[0], x, y) | is_inside(points[0], x, y)
        return np.fmax.reduce([level(row, col, 1) for row, col in np.argwhere(under)])

    right = np.array([expected(*shape) for shape in shapes])
    assert all(kind(right).sum() > 10 for kind in (np.isnan, np.isinf, np.isfinite))
    np.testing.assert_allclose(levels(out), right, atol=1e-4)
