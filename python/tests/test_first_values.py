"""First values reach their tiles and halos unchanged, or the run fails."""

import dask.array
import ledgerline as ll
import numpy as np
import pytest
import xarray
from test_program_order import both_ways, kernel, program

SEEDED = """
def draw(tile, block):
    tile[...] = np.random.default_rng([block[0].start, block[1].start]).random(tile.shape)
"""


@both_ways
@pytest.mark.parametrize("shape", [(7, 8), (2, 7, 8)])
def test_a_halo_has_its_neighbours_first_values_when_each_block_has_a_seed(scene, shape, way):
    inside, corners = "[..., 2:-2, 2:-2]", "k[..., :-4, :-4] + k[..., 4:, 4:] + k[..., :-4, 4:] + k[..., 4:, :-4]"
    before = SEEDED + kernel(f"h{inside} = {corners}", parameters="h: ll.Update, k: ll.Read")
    before += kernel(f"k{inside} = {corners}", "spread", "k: ll.Update")
    block = f"""
        y, z, k = (flow.grid(name, {shape}, block=(4, 3), halo=2, init=draw, boundary=9) for name in "yzk")
        y.sweep(step, k)
        z.sweep(spread)
        flow.export(z)
        flow.export(k)
    """
    results = scene.run(*way.split(), program(scene, before, block))
    k = np.pad(results["k"], [(0, 0)] * (len(shape) - 2) + [(2, 2)] * 2, constant_values=9)
    assert (k[..., 2:6, 5:8] == np.random.default_rng([0, 3]).random((*shape[:-2], 4, 3))).all()
    for name in "yz":
        np.testing.assert_array_equal(results[name], eval(corners))


GRID, TILE = "flow.grid('z', (2, 2), {}, boundary={})", "flow.tile('z', 1, {}, init={})"
COUNT = "np.array([({},)], [('n', 'i8')])"
# The declaration, the type, a value that doesn't fit, and one that does.
VALUES = [
    (GRID, "'u1'", "-9999", "99"),
    (GRID, "'i2'", "np.nan", "-9999.0"),
    (GRID, "'f4'", "1e300", "0.1"),
    (GRID, "'f8'", "1j", "np.nan"),
    (GRID, "bool", "0.5", "1"),
    (GRID, "[('a', 'u1'), ('b', 'f4', 3), ('c', 'u1', 3)]", "300", "0"),
    (
        GRID,
        "'u2'",
        "lambda row, col: np.where(row < 0, -1, 0)",
        "lambda row, col: np.where((row == 1) & (col == 1), -1, 7)",
    ),
    (TILE, "'U3'", "['Thames']", "np.array(['Dee'], 'U9')"),
    (TILE, "'S2'", "123", "12"),
    (TILE, "[('n', 'i1')]", COUNT.format(300), COUNT.format(30)),
    (TILE, "'M8[ns]'", "np.datetime64('2300-01-01')", "np.datetime64('NaT', 'D')"),
    (TILE, "'M8[D]'", "np.datetime64('2020-01-01T12')", "np.datetime64('2020-01-01T00')"),
]


@pytest.mark.parametrize(("declare", "dtype", "unfit", "fit"), VALUES)
def test_a_value_that_does_not_fit_its_type_is_refused(scene, declare, dtype, unfit, fit):
    scene.run("--sequential", program(scene, block=declare.format(dtype, fit)))
    assert "of `z` has values that don't fit" in scene.fail(
        "--sequential", program(scene, block=declare.format(dtype, unfit))
    )


def test_a_seeded_draw_of_dasks_is_the_same_however_often_its_chunks_are_read():
    def drawn():
        return dask.array.random.default_rng(7).choice(np.arange(100.0), size=(32, 32), chunks=16)

    with ll.Flow() as flow:
        read = flow.read(flow.array("n", (32, 32), tile=8, init=drawn()))
        labelled = flow.read(flow.grid("m", (32, 32), block=12, init=xarray.DataArray(drawn())))
    assert np.array_equal(read, drawn().compute()) and np.array_equal(labelled, read)


def test_each_read_hands_dask_only_the_tasks_that_it_needs():
    def optimize(graph, keys, **options):
        sizes.append(len(graph))
        return dask.array.optimize(graph, keys, **options)

    sizes, values = [], np.where(np.eye(40), np.nan, 1)
    holed = xarray.DataArray(dask.array.from_array(values, 4))
    with dask.config.set(array_optimize=optimize), ll.Flow() as flow:
        read = flow.read(flow.array("depth", (40, 40), tile=4, init=holed.fillna(0)))
    assert np.array_equal(read, 1 - np.eye(40)) and 0 < max(sizes) < 100
