"""Arguments that are hashed and copied without pickle behave as if they were pickled. `ll.Block` takes none."""

import argparse
import collections
import dataclasses
import datetime
import decimal
import enum
import fractions
import pathlib
import pickle
import subprocess
import sys
import types
from typing import NamedTuple

import ledgerline as ll
import numpy as np
import pytest
from ledgerline import _arguments
from test_program_order import both_ways, kernel, program


@dataclasses.dataclass
class Plain:
    a: object


@dataclasses.dataclass(frozen=True)
class Frozen:
    a: object


@dataclasses.dataclass(slots=True)
class Slots:
    a: object


@dataclasses.dataclass(slots=True, frozen=True)
class FrozenSlots:
    a: object


class Named(NamedTuple):
    a: object


class Colour(enum.Enum):
    RED = 1
    BLUE = 2


class Sides(enum.IntFlag):
    LEFT = 1
    RIGHT = 2


class Forgetful:
    def __init__(self, a):
        self.a, self.cache = a, "not pickled"

    def __getstate__(self):
        return {"a": self.a}


class Mixed(Slots):
    def __init__(self, a, b):
        self.a, self.b = a, b


class Noted(Named):
    def note(self, text):
        self.text = text
        return self


def read_only(array):
    array.flags.writeable = False
    return array


TABLE, SHARED = np.arange(6.0).reshape(2, 3), [1]
NOON = datetime.datetime(2024, 5, 1, 12)
# No two of these, or of `RARE`, are alike.
USUAL = [
    *(kind(a) for kind in (Plain, Frozen, Slots, FrozenSlots, Named) for a in (1, 2, [1], TABLE)),
    *(kind(**{key: 1}) for kind in (dict, types.SimpleNamespace, argparse.Namespace) for key in "ab"),
    *([a] for a in (1, True, 1.0, 0.0, -0.0, "1", b"1", None, ..., 1j, 2**64 + 1, -1, 2**64 - 1, "", b"", (), [], {})),
    *([kind(1)] for kind in (np.int8, np.int64, np.uint64, np.float32, np.float64, np.bool_, np.complex64)),
    *([[1], 2], [[1, 2]], [1, [2]], ([1], [1]), ((1,), 2), {"a": 1, "b": 2}, {"b": 2, "a": 1}, {1}, frozenset({1})),
    *(np.s_[1:], np.s_[:1], np.s_[::1], np.s_[1:, ...], range(1), range(2), np.float32(2), np.float32(3)),
    *(TABLE, TABLE + 1, TABLE.T, TABLE.T.copy(), TABLE.reshape(3, 2), TABLE.view(int), TABLE[:, 1], TABLE[::-1]),
    *(read_only(TABLE.copy()), np.broadcast_to(1, (2, 2)), np.array(1), np.zeros(0), np.zeros((0, 1))),
    *(np.datetime64(1, "s"), np.datetime64(1, "D"), np.ones(1, "m8[s]"), np.ones(1, "m8[h]"), np.dtype("f4")),
    *(Colour.RED, Colour.BLUE, Sides.LEFT, Sides.LEFT | Sides.RIGHT, Colour, Plain, np.float32, np.sqrt, read_only),
    *(NOON, NOON.date(), NOON.replace(fold=1), NOON.replace(tzinfo=datetime.UTC), datetime.timedelta(1)),
    *(pathlib.Path("a"), pathlib.Path("b"), decimal.Decimal("1.0"), decimal.Decimal(1), fractions.Fraction(1, 3)),
]
RARE = [
    *(Forgetful(1), Forgetful(2), Mixed(1, 2), Mixed(1, 3), Mixed(2, 2), Noted(1).note("a"), Noted(1).note("b")),
    *((SHARED, SHARED), [*([n] for n in range(20)), SHARED, SHARED], slice([1]), collections.OrderedDict(a=1)),
    *(np.ma.masked_equal(TABLE, 1), np.ma.masked_equal(TABLE, 2), TABLE.astype(object), np.zeros(1, "f4,i4"), [2**200]),
    *(np.dtype("f4", metadata={"unit": "m"}), np.arange(24).reshape(2, 3, 4).swapaxes(0, 1)),
]


def shown(value):
    """All that a kernel can tell about it, with the parts that are one object."""
    strides = value.strides if isinstance(value, np.ndarray) and value.size else None
    return _arguments._pickler_of(value).data + repr(strides).encode()


@ll.kernel
def compare(same: ll.Write, value, expected):
    same[0] = shown(value).hex() == expected


@ll.kernel
def ignore(h: ll.Update, value):
    pass


def list_hash(value):
    with ll.Flow() as flow:
        ignore(tile := flow.tile("h", 1), value)
        flow.export(tile)
    return ll.load().report["list_hash"]


def test_a_kernel_gets_what_unpickling_would_give():
    with ll.Flow() as flow:
        same = flow.tile("same", 1, bool)
        for value in USUAL + RARE:
            compare(same, value, shown(pickle.loads(pickle.dumps(value, 5))).hex())
            assert flow.read(same)[0], value


def test_arguments_that_differ_in_any_way_have_different_hashes():
    seen = {}
    for value in USUAL + RARE:
        assert seen.setdefault(list_hash(value), value) is value
    assert [list_hash(value) for value in USUAL + RARE] == list(seen)


def test_the_usual_ones_are_not_pickled(monkeypatch):
    monkeypatch.delattr(_arguments, "_pickler_of")
    for value in USUAL:
        list_hash(value)
    with pytest.raises(TypeError, match="_pickler_of"):
        list_hash(RARE[0])


RATES = "import dataclasses\n@dataclasses.dataclass\nclass Rates:\n    all: list\n"


@both_ways
@pytest.mark.parametrize("pure", [False, True])
def test_neither_the_script_nor_another_task_changes_a_tasks_copy(scene, way, pure):
    step = kernel("rates.all[0] += 1\nh += rates.all.pop()", parameters="h: ll.Update, rates")
    block = """
        rates = Rates([np.zeros(1)])
        each = ll.each([rates] * 6)
        for _ in range(4):
            step.map(y, rates)
            rates.all[0] += 10
        step.map(y, each)
    """
    script = program(scene, RATES + step.replace("ll.kernel", f"ll.kernel(pure={pure})"), block)
    assert (scene.run(*way.split(), script)["y"] == 65).all()


@pytest.mark.parametrize("value", ["Rates([np.random.rand(2)])", "np.s_[:, os.getpid() :]", "{'a': [time.time()]}"])
def test_an_argument_that_differs_between_nodes_in_one_late_call_is_refused(scene, value):
    block = f"for t in range(100):\n    step(y[0], given={value} if t == 77 else Rates([]))"
    script = program(scene, RATES + kernel("pass", parameters="h: ll.Update, given"), block)
    assert "different lists" in scene.fail("--nodes", 2, script)


def test_results_of_earlier_releases_are_verified_with_their_own_hash(scene, monkeypatch):
    script = scene.script("""
        import dataclasses, types

        @dataclasses.dataclass
        class Soil:
            depths: object

        @ll.kernel
        def step(h: ll.Update, given):
            h += 1

        with ll.Flow() as flow:
            h = flow.grid("h", (4, 4), block=2)
            h.sweep(step, ll.each(h.blocks))
            h.sweep(step, {"rates": [types.SimpleNamespace(a=1.5)]})
            h.sweep(step, Soil(np.arange(3.0)))
            flow.export(h)
    """)
    # `verify` sets this for such results. The hash is the one that 0.5.0 reports with NumPy 2.
    monkeypatch.setenv("LEDGERLINE_EDITION", "0")
    subprocess.run([sys.executable, script], check=True)
    assert ll.load().report["list_hash"] == "2308a7575327ee7a"


def test_results_of_0_6_1_are_verified_with_their_own_hash(scene, monkeypatch):
    script = scene.script("""
        early = ll.each([1, "a", (2.0, None), np.float64(3)])

        @ll.kernel
        def step(h: ll.Update, given):
            h += 1

        with ll.Flow() as flow:
            h = flow.array("h", 4, tile=1)
            for given in [1, 2.0, True, "", None, (1, "a"), np.uint8(200), np.float32(0.1), [1], early]:
                step.map(h, given)
            step.map(h, ll.each(np.arange(4)))
            flow.export(h)
    """)
    monkeypatch.setenv("LEDGERLINE_EDITION", "2")
    subprocess.run([sys.executable, script], check=True)
    assert ll.load().report["list_hash"] == "7be880d19ada5f17"


def test_unlike_arguments_have_unlike_hashes():
    class Length(float):
        def __new__(cls, value, unit):
            length = super().__new__(cls, value)
            length.unit = unit
            return length

    @ll.kernel
    def step(h: ll.Update, given):
        h += 1

    def hash_with(given):
        with ll.Flow() as flow:
            h = flow.array("h", 1, tile=1)
            step.map(h, given)
            flow.export(h)
        return ll.load().report["list_hash"]

    numbers = [*range(7), 0.0, -0.0, 1.0, 2.0, True, False, np.float64(2), np.float32(2), np.int64(2), np.uint8(2)]
    others = [None, "", b"", (), [], (1,), (2.0,), (np.int64(1),), ((),)]
    others += [Length(2, "m"), Length(2, "ft"), Length(2, lambda: "beyond pickle")]
    assert len({hash_with(given) for given in numbers + others}) == len(numbers + others)
    for number in (3, 2.5):
        assert hash_with(ll.each(np.array([number]))) == hash_with(ll.each([number])) == hash_with(number)


def test_keywords_and_defaults_are_bound_as_in_python():
    @ll.kernel
    def digits(h: ll.Write, a, /, b=2, *, c=3):
        h[0] = 100 * a + 10 * b + c

    with ll.Flow() as flow:
        h = flow.tile("h", 1)
        for args, keywords, expected in [((1,), {}, 123), ((1, 5), {}, 153), ((1,), {"c": 7, "b": 6}, 167)]:
            digits(h, *args, **keywords)
            assert flow.read(h)[0] == expected
        for args, keywords in [((), {}), ((), {"a": 1}), ((1, 2), {"b": 2}), ((1,), {"d": 1}), ((1, 2, 3, 4), {})]:
            with pytest.raises(TypeError, match="digits: "):
                digits(h, *args, **keywords)


@both_ways
def test_a_block_parameter_says_where_the_first_tile_lies(scene, way):
    script = scene.script("""
        whole = np.arange(35.0).reshape(5, 7)

        @ll.kernel
        def in_grid(h: ll.Update, where: ll.Block, by=1):
            h[..., 1:-1, 1:-1] += by * whole[where]

        @ll.kernel
        def gather(h: ll.Read, part: ll.Update, where: "ll.Block"):
            part += h[0, 1:-1, 1:-1] + whole[where]

        @ll.kernel(pure=True)
        def in_array(where: ll.Block, a: ll.Update):
            a += whole[where]

        with ll.Flow() as flow:
            h, a = flow.grid("h", (2, 5, 7), block=(2, 3)), flow.array("a", (5, 7), tile=(2, 3))
            h.sweep(in_grid)
            h.sweep(in_grid, 2)
            h.cell(4, 6).visit(in_grid, by=10)
            h.sweep(gather, a)
            in_array.map(a)
            in_array.map(a[1:, 0])
            in_array(a[0, -2])
            flow.export(a)
    """)
    times = np.full((5, 7), 5)
    times[4, 6], times[2:, :3], times[:2, 3:6] = 15, 6, 6
    assert np.array_equal(scene.run(*way.split(), script)["a"], times * np.arange(35).reshape(5, 7))


def test_a_block_parameter_takes_no_argument_and_needs_an_array_or_a_grid():
    @ll.kernel
    def placed(h: ll.Update, where: ll.Block):
        pass

    with ll.Flow() as flow:
        with pytest.raises(TypeError, match="`where` is a `Block`, and takes no argument"):
            placed(flow.array("a", 4, tile=2)[0], np.s_[:2])
        with pytest.raises(TypeError, match="put a tile of an array first"):
            placed(flow.tile("alone", 1))
