"""Tiles, arrays, grids, reductions and results, on the sequential reference."""

import ledgerline as ll
import numpy as np
import pytest


@ll.kernel
def add(x: ll.Update, amount=1):
    x += amount


@ll.kernel
def add_up(x: ll.Read, part: ll.Fill):
    part[0] = x.sum()


@pytest.mark.parametrize("dtype", ["f4", "u1", "c16", ">i2", [("depth", "f4"), ("wet", "?")]])
def test_a_ragged_array_comes_back_as_it_went_in(dtype):
    values = np.arange(35).reshape(5, 7).astype(dtype)
    with ll.Flow() as flow:
        a = flow.array("a", (5, 7), dtype, tile=(2, 3), init=values)
        assert (a.grid, a[2, 2].shape, a[-1, 0].shape) == ((3, 3), (1, 1), (1, 3))
        np.testing.assert_array_equal(flow.read(a), values, strict=True)
        flow.export(a)
        flow.export(a[0, 1], "maps/corner")
    np.testing.assert_array_equal(ll.load()["a"], values, strict=True)
    np.testing.assert_array_equal(ll.load()["maps/corner"], values[:2, 3:6], strict=True)


def test_index_arrays_pick_as_numpy_does():
    numbers, some = np.arange(12).reshape(3, 4), np.array([2, 0, 1])
    with ll.Flow() as flow:
        a = flow.array("a", (3, 4), tile=1)
        for key in [(some, some + 1), (some, -some), (some, some[:1]), (1, some), np.s_[1:, ::2], numbers % 5 == 0]:
            assert [tile.id for tile in a[key]] == numbers[key].ravel().tolist()
        with pytest.raises(IndexError):
            a[some * 0, some + 2]


def test_reports_and_files_reach_the_results():
    with ll.Flow() as flow:
        flow.report("peak", {"depth": np.float32(1.5), "cell": np.array([1, 2])})
        flow.write_file("notes.txt", "naïve")
    assert ll.load().report["peak"] == {"depth": 1.5, "cell": [1, 2]}
    assert (ll.load().folder / "notes.txt").read_bytes() == "naïve".encode()


def test_a_failed_script_leaves_no_earlier_results_to_pass_for_its_own():
    with ll.Flow() as flow:
        flow.export(flow.tile("x", 1))
    with pytest.raises(ZeroDivisionError), ll.Flow() as flow:
        flow.export(flow.tile("x", 1, init=1 / 0))
    with pytest.raises(ll.Error):
        ll.load()


def test_map_makes_the_same_list_as_a_loop():
    rows, cols, amounts = np.array([0, 2, 2, -1]), np.array([1, 0, 0, 2]), np.array([0.5, 1, 2, 4])

    def outcome(fill):
        with ll.Flow() as flow:
            a = flow.array("a", (3, 3), tile=1)
            fill(a)
            flow.export(a)
        return ll.load().report["list_hash"], ll.load()["a"].tolist()

    def loop(given):
        return outcome(lambda a: [add(a[i, j], amount=x) for i, j, x in zip(rows, cols, given, strict=True)])

    # `ll.each` gives kernels Python's floats for such an array, and a loop over it gives NumPy's.
    looped = loop(amounts.tolist())
    assert outcome(lambda a: add.map(a[rows, cols], ll.each(list(amounts)))) == loop(amounts) != looped
    assert looped[1] == [[0, 0.5, 0], [0, 0, 0], [3, 0, 4]]
    assert outcome(lambda a: add.map(a[rows, cols], ll.each(amounts))) == looped
    assert outcome(lambda a: add.map(a[rows, cols], ll.each(amounts.tolist()))) == looped
    assert outcome(lambda a: add.map(a[rows, cols], ll.each(amounts + 1)))[0] != looped[0]


@pytest.mark.parametrize("dtype", ["M8[ns]", "M8[s]", "M8[D]", "m8[ns]", "m8[M]", "m8[h]"])
@pytest.mark.parametrize("in_records", [False, True])
def test_each_gives_times_as_times(dtype, in_records):
    times = np.array([3, 5]).astype(dtype)

    @ll.kernel
    def find(h: ll.Fill, given):
        when = given[0] if in_records else given
        h[:] = -1 if type(when) is int else np.flatnonzero(times == when) + 1

    with ll.Flow() as flow:
        a = flow.array("a", 2, tile=1)
        find.map(a, ll.each(np.rec.fromarrays([times, [0, 0]]) if in_records else times))
        assert [flow.read(tile) for tile in a] == [1, 2]


@pytest.mark.parametrize("shape", [(7, 11), (3, 7, 11)])
@pytest.mark.parametrize("dtype", ["f8", "i2"])
def test_a_grid_matches_a_padded_array(shape, dtype):
    @ll.kernel
    def shift(u: ll.Update, part: ll.Fill, block):
        u[..., 2:-2, 2:-2] = u[..., :-4, 4:] + u[..., 3:-1, 1:-3]
        part[0] = u[..., 2:-2, 2:-2].sum() + block[0].start

    first = np.arange(np.prod(shape), dtype=dtype).reshape(shape)
    padded = np.pad(first, [(0, 0)] * (len(shape) - 2) + [(2, 2)] * 2, constant_values=-3)
    with ll.Flow() as flow:
        grid = flow.grid("grid", shape, dtype, block=(3, 4), halo=2, init=first, boundary=-3)
        total = flow.reduction("total", grid)
        for _ in range(3):
            grid.sweep(shift, total.parts, ll.each(grid.blocks))
            padded[..., 2:-2, 2:-2] = padded[..., :-4, 4:] + padded[..., 3:-1, 1:-3]
        expected = padded[..., 2:-2, 2:-2]
        assert flow.read(total.sum()) == expected.sum() + 3 * (0 + 3 + 6)
        np.testing.assert_array_equal(flow.read(grid), expected, strict=True)
        flow.export(grid)
    np.testing.assert_array_equal(ll.load()["grid"], expected, strict=True)


@ll.kernel
def pull(u: ll.Update, other: ll.Read, bed: ll.Read):
    u[1:-1, 1:-1] += other[:-2, 2:] - other[2:, 1:-1] + bed[1, :-4, 2:-2]


def test_a_sweep_reads_other_grids_with_their_present_halos():
    first = np.arange(70).reshape(7, 10) ** 2
    bed = np.stack([first, first % 7]).astype("i2")
    plain = [np.pad(first, 1), np.pad(-3 * first, 1)]
    with ll.Flow() as flow:
        fixed = flow.grid("bed", bed.shape, "i2", block=(3, 4), halo=2, init=bed)
        grids = [flow.grid(f"u{i}", first.shape, "i8", block=(3, 4), init=first * (1 - 4 * i)) for i in range(2)]
        for swept, read in [(0, 1), (1, 0), (1, 0), (0, 1), (0, 0), (0, 0), (1, 0)]:
            grids[swept].sweep(pull, grids[read], fixed)
            pull.__wrapped__(plain[swept], plain[read], np.pad(bed, [(0, 0), (2, 2), (2, 2)]))
        for grid, expected in zip(grids, plain, strict=True):
            np.testing.assert_array_equal(flow.read(grid), expected[1:-1, 1:-1], strict=True)


def test_a_grid_that_a_sweep_can_not_take_is_refused():
    @ll.kernel
    def both(u: ll.Update, v: ll.Write):
        pass

    with ll.Flow() as flow:
        u, v = flow.grid("u", (8, 8), block=(2, 4)), flow.grid("v", (8, 8), block=(4, 2))
        with pytest.raises(ValueError, match="cut alike"):
            u.sweep(pull, u, v)
        with pytest.raises(TypeError, match="as a `Read` or an `Update`"):
            u.sweep(both, v)
        with pytest.raises(TypeError, match="only a sweep"):
            pull(flow.tile("t", 1), u, u)


@pytest.mark.parametrize("dtype", ["f8", "f4", "i8"])
def test_reductions(dtype):
    values = np.arange(40) % 7 - 2

    def keep_last(total, part):
        total[:] = part

    with ll.Flow() as flow:
        x = flow.array("x", 40, dtype, tile=1, init=values)
        parts = flow.reduction("parts", x, dtype=dtype)
        add_up.map(x, parts.parts)
        found = [flow.read(way()).item() for way in (parts.sum, parts.min, parts.max, lambda: parts.combine(keep_last))]
    assert found == [values.sum(), -2, 4, values[-1]]


@pytest.mark.parametrize(
    ("misuse", "kind", "message"),
    [
        (lambda flow, a: add(a[4]), IndexError, "out of bounds"),
        (lambda flow, a: add(a), TypeError, r"Use `\.map`"),
        (lambda flow, a: add(np.zeros(2)), TypeError, "`x` takes a tile"),
        (lambda flow, a: add(a[0], a[1]), TypeError, "annotate it"),
        (lambda flow, a: add(a[0], 1, 2), TypeError, "add: too many"),
        (lambda flow, a: add_up.map(a[:2], a), ValueError, r"lengths \[2, 4\]"),
        (lambda flow, a: add([a[0], a[0]]), ll.Error, r"task 1 \(add\) is refused.*output twice"),
        (lambda flow, a: flow.array("b", 4, object, tile=2), TypeError, "plain items"),
        (lambda flow, a: flow.array("b", 4, tile=0), ValueError, "at least 1"),
        (lambda flow, a: flow.array("b", 4, tile=2, init=[1, 2]), ValueError, "has the shape"),
        (lambda flow, a: flow.array("b", 4, int, tile=2, init=0.5), TypeError, "cast"),
        (lambda flow, a: flow.array("b", 4, "u1", tile=2, init=-1), ValueError, "fit"),
        (lambda flow, a: flow.array("b", 4, tile=2, placement=ll.Placement.by_hand([0])), ll.Error, "1 groups for 2"),
        (lambda flow, a: flow.grid("g", (8, 8), block=2, halo=3), ll.Error, "halo"),
        (lambda flow, a: flow.read(flow.tile("big", 1 << 27)), ll.Error, "at most 1,023 MiB"),
        (lambda flow, a: flow.export(a, "../a"), ll.Error, "inside the output folder"),
    ],
)
def test_misuse_is_refused(misuse, kind, message):
    with pytest.raises(kind, match=message), ll.Flow() as flow:
        misuse(flow, flow.array("a", 8, tile=2))


def test_tiles_serve_only_their_own_open_flow():
    with ll.Flow() as flow:
        old = flow.tile("x", 1)
    with pytest.raises(ll.Error, match="has ended"):
        add(old)
    with ll.Flow() as flow:
        with pytest.raises(ValueError, match="one flow"):
            add_up(old, flow.tile("y", 1))
        with pytest.raises(ValueError, match="another flow"):
            flow.read(old)
