#!/usr/bin/env python3
"""Writes task lists of known shapes: `bench/shapes.py basin size=65536 seed=3 > basin.jsonl`.

Without arguments it lists the shapes and their settings. The same settings and seed give the same list.
"""

import inspect
import itertools
import json
import random
import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import TextIO

KIB = 1 << 10
MIB = 1 << 20


class ListWriter:
    """Writes the lines of one list. Every task gets a random argument, so no two seeds have the same answer."""

    def __init__(self, file: TextIO, seed: int, work: int, sleep_us: int) -> None:
        self.random = random.Random(seed)
        self._file = file
        self._load = {"work": work, "sleep_us": sleep_us}
        self._encode = json.JSONEncoder(separators=(",", ":")).encode

    def tile(self, name: str, size: int, group: int) -> str:
        self._file.write(self._encode({"tile": name, "bytes": size, "group": group}) + "\n")
        return name

    def task(
        self, read: Sequence[str] = (), update: Sequence[str] = (), write: Sequence[str] = (), weight: int = 1
    ) -> None:
        """Adds a task that costs `weight` times the list's `work` and `sleep_us`."""
        fields = {"task": "mix", "read": read, "update": update, "write": write, "arg": self.random.getrandbits(32)}
        fields.update((key, value * weight) for key, value in self._load.items())
        self._file.write(self._encode({key: value for key, value in fields.items() if value}) + "\n")

    def skewed(self, items: Sequence[str]) -> Callable[[int], list[str]]:
        """Returns a function that draws some of `items`, the k-th with a chance in proportion to 1/k."""
        totals = list(itertools.accumulate(1 / k for k in range(1, len(items) + 1)))
        return lambda count: self.random.choices(items, cum_weights=totals, k=count)


SHAPES: dict[str, Callable[..., None]] = {}


def shape(function: Callable[..., None]) -> Callable[..., None]:
    SHAPES[function.__name__] = function
    return function


@shape
def basin(
    out: ListWriter, cols: int = 40, rows: int = 20, sweeps: int = 36, size: int = 2 * MIB, rains: int = 8
) -> None:
    """A flood solve: blocks in patches of 4 x 4 swap rims, share rain fields, and agree on a step every 6 sweeps.

    Blocks near a meandering river cost 8 times as much as the others.
    """
    patch_of = {(y, x): y // 4 * ((cols + 3) // 4) + x // 4 for y in range(rows) for x in range(cols)}
    patches = defaultdict(list)
    for block, patch in patch_of.items():
        patches[patch].append(block)
    step = out.tile("step", 8, 0)
    rain = [out.tile(f"rain{k}", size, k) for k in range(rains)]
    rain_over = out.skewed(rain)(len(patches))
    speed = [out.tile(f"speed{patch}", 8, patch) for patch in patches]
    regions = {out.tile(f"region{first}", 8, first): speed[first : first + 64] for first in range(0, len(speed), 64)}
    depth, rim = {}, {}
    for (y, x), patch in patch_of.items():
        depth[y, x] = out.tile(f"depth{y},{x}", size, patch)
        rim[y, x] = [out.tile(f"{side}{y},{x}", max(8, size // KIB * 8), patch) for side in ("even", "odd")]
    river = [rows // 2]
    while len(river) < cols:
        river.append(river[-1] + out.random.randint(-1, 1))

    def agree_on_step(side: int) -> None:
        for field in rain:
            out.task(update=[field], weight=0)
        for patch, blocks in patches.items():
            out.task(read=[rim[block][side] for block in blocks], write=[speed[patch]], weight=0)
        for region, speeds in regions.items():
            out.task(read=speeds, write=[region], weight=0)
        out.task(read=list(regions), update=[step], weight=0)

    for sweep in range(sweeps):
        side = sweep % 2
        if sweep % 6 == 0:
            agree_on_step(side)
        for (y, x), patch in patch_of.items():
            beside = [(y + dy, x + dx) for dy, dx in ((-1, 0), (1, 0), (0, -1), (0, 1))]
            inputs = [step, rain_over[patch], *(rim[block][side] for block in beside if block in rim)]
            weight = 8 if abs(y - river[x]) <= rows // 10 else 1
            out.task(read=inputs, update=[depth[y, x]], write=[rim[y, x][1 - side]], weight=weight)


@shape
def fennmoor(out: ListWriter, size: int = 2 * MIB) -> None:
    """A basin of 80,000 blocks and 3 million tasks, for 600 nodes. Its tiles take 160 GiB at the default size."""
    basin(out, cols=400, rows=200, sweeps=37, size=size, rains=64)


@shape
def cholesky(out: ListWriter, n: int = 32, size: int = 2 * MIB, p: int = 2, q: int = 4) -> None:
    """The dependencies of a right-looking tiled Cholesky, block-cyclic over p x q groups."""
    a = [[out.tile(f"a{i},{j}", size, i % p * q + j % q) for j in range(i + 1)] for i in range(n)]
    for k in range(n):
        for i in range(k, n):
            out.task(read=[a[k][k]] if i > k else [], update=[a[i][k]])
        for j, i in itertools.combinations_with_replacement(range(k + 1, n), 2):
            out.task(read=[a[j][k], a[i][k]] if i > j else [a[j][k]], update=[a[i][j]])


@shape
def stencil(out: ListWriter, width: int = 8, steps: int = 2000, size: int = 16) -> None:
    """A three-point stencil with one column a group, in which every task waits for its neighbours."""
    old, new = ([out.tile(f"{side}{x}", size, x) for x in range(width)] for side in ("even", "odd"))
    for _ in range(steps):
        for x in range(width):
            out.task(read=old[max(x - 1, 0) : x + 2], write=[new[x]])
        old, new = new, old


@shape
def fanout(out: ListWriter, versions: int = 50, readers: int = 300, groups: int = 40, size: int = 2 * MIB) -> None:
    """One tile whose every version is read by many tasks in many other groups."""
    source = out.tile("source", size, 0)
    sinks = [out.tile(f"sink{k}", 64, k % groups + 1) for k in range(readers)]
    for _ in range(versions):
        out.task(update=[source], weight=0)
        for sink in sinks:
            out.task(read=[source], update=[sink])


@shape
def pair(out: ListWriter, tiles: int = 5000, rounds: int = 10, size: int = 4 * KIB) -> None:
    """Many equal tiles go from group 0 to group 1, which uses them in a shuffled order. Only the reader has `work`."""
    sent = [out.tile(f"sent{k}", size, 0) for k in range(tiles)]
    routes = [(tile, out.tile(f"sum{k}", 64, 1)) for k, tile in enumerate(sent)]
    for _ in range(rounds):
        for tile in sent:
            out.task(update=[tile], weight=0)
        out.random.shuffle(routes)
        for tile, total in routes:
            out.task(read=[tile], update=[total])


@shape
def zipf(out: ListWriter, tiles: int = 20_000, tasks: int = 500_000, size: int = 4 * KIB) -> None:
    """Random tasks with up to three inputs, a few tiles being read far more than the rest and sometimes rewritten."""
    names = [out.tile(f"t{k}", size, k) for k in range(tiles)]
    popular = out.skewed(names)
    for _ in range(tasks):
        inputs = popular(out.random.randrange(4))
        output = popular(1) if out.random.randrange(50) == 0 else [out.random.choice(names)]
        if out.random.randrange(3) == 0:
            out.task(read=inputs, write=output)
        else:
            out.task(read=inputs, update=output)


@shape
def skip(out: ListWriter, tiles: int = 80_000, tasks: int = 3_000_000, groups: int = 600) -> None:
    """Tiny tasks that read only their own group, so that a node's time goes to skipping the others."""
    names = [out.tile(f"t{k}", 8, k % groups) for k in range(tiles)]
    for k in itertools.islice(itertools.cycle(range(tiles)), tasks):
        previous = k if k < groups else k - groups
        out.task(read=[names[k % groups], names[previous]], update=[names[k]])


@shape
def ensemble(out: ListWriter, members: int = 64, blocks: int = 4, steps: int = 200, size: int = 256 * KIB) -> None:
    """Independent runs, listed one after another, so that nodes work on distant parts of the list; then their mean."""
    terrain = out.tile("terrain", size, 0)
    states = [[out.tile(f"member{m},{b}", size, m) for b in range(blocks)] for m in range(members)]
    for state in states:
        for b in list(range(blocks)) * steps:
            out.task(read=[terrain, state[b - 1]], update=[state[b]])
    for b in range(blocks):
        out.task(read=[state[b] for state in states], write=[out.tile(f"mean{b}", size, b)], weight=0)


@shape
def exchange(out: ListWriter, members: int = 16, cycles: int = 40, size: int = 2 * MIB, dearest: int = 1) -> None:
    """An ensemble filter: each member takes a step, and is then corrected from the forecasts of all the others.

    A member's step costs from 1 to `dearest` times as much as a correction.
    """
    weights = [out.random.randint(1, dearest) for _ in range(members)]
    states, forecasts = ([out.tile(f"{side}{m}", size, m) for m in range(members)] for side in ("state", "forecast"))
    for _ in range(cycles):
        for state, forecast, weight in zip(states, forecasts, weights, strict=True):
            out.task(read=[state], write=[forecast], weight=weight)
        for state in states:
            out.task(read=forecasts, update=[state])


@shape
def pipeline(out: ListWriter, stages: int = 16, items: int = 5000, size: int = 32 * KIB) -> None:
    """Items pass one way through stages, each of which has one output tile that it overwrites for every item."""
    slots = [out.tile(f"slot{s}", size, s) for s in range(stages)]
    for s in list(range(stages)) * items:
        out.task(read=slots[s - 1 : s] if s else [], write=[slots[s]])


@shape
def butterfly(out: ListWriter, levels: int = 9, rounds: int = 20, size: int = 8 * KIB) -> None:
    """The exchanges of a Fourier transform: at level l, tile k meets tile k xor 2^l."""
    old, new = ([out.tile(f"{side}{k}", size, k) for k in range(1 << levels)] for side in ("even", "odd"))
    for level in list(range(levels)) * rounds:
        for k, target in enumerate(new):
            out.task(read=[old[k], old[k ^ 1 << level]], write=[target])
        old, new = new, old


@shape
def wavefront(out: ListWriter, n: int = 64, sweeps: int = 24, size: int = KIB) -> None:
    """Gauss-Seidel sweeps in place over an n x n grid with a group for each row: little is ready at any time."""
    grid = {(y, x): out.tile(f"cell{y},{x}", size, y) for y in range(n) for x in range(n)}
    for y, x in list(grid) * sweeps:
        out.task(read=[grid[at] for at in ((y - 1, x), (y, x - 1), (y + 1, x)) if at in grid], update=[grid[y, x]])


@shape
def transpose(out: ListWriter, n: int = 32, rounds: int = 40, size: int = 64 * KIB) -> None:
    """All to all: an n x n matrix with a group for each row is transposed again and again."""
    cells = list(itertools.product(range(n), repeat=2))
    old, new = ({(y, x): out.tile(f"{side}{y},{x}", size, y) for y, x in cells} for side in ("even", "odd"))
    for _ in range(rounds):
        for y, x in cells:
            out.task(read=[old[x, y]], write=[new[y, x]])
        old, new = new, old


@shape
def ragged(out: ListWriter, tasks: int = 60_000, groups: int = 37, size: int = 256 * KIB) -> None:
    """Tiles of every size from 8 bytes up, declared as the list goes, and tasks that read many of the newest."""
    names: list[str] = []
    for number in range(tasks):
        if number % 20 == 0:
            words = int((size // 8) ** out.random.random())
            names.append(out.tile(f"t{len(names)}", 8 * words, out.random.randrange(groups)))
        output, *inputs = out.random.choices(names[-200:], k=1 + int(12 ** out.random.random()))
        out.task(read=inputs, update=[output], weight=out.random.choice((0, 1, 1, 10)))


def write_list(file: TextIO, words: Sequence[str]) -> None:
    """Writes the list that `words` describe: a shape's name, then any `setting=number`."""
    name, *pairs = words
    settings = {key: int(value) for key, _, value in (pair.partition("=") for pair in pairs)}
    out = ListWriter(file, settings.pop("seed", 0), settings.pop("work", 0), settings.pop("sleep_us", 0))
    SHAPES[name](out, **settings)


def defaults(name: str) -> dict[str, int]:
    """A shape's settings, with their defaults."""
    own = list(inspect.signature(SHAPES[name]).parameters.values())[1:]
    return {setting.name: setting.default for setting in own} | {"work": 0, "sleep_us": 0, "seed": 0}


def describe(name: str) -> str:
    settings = " ".join(f"{key}={value}" for key, value in defaults(name).items())
    return f"{name} {settings}\n    {(SHAPES[name].__doc__ or '').splitlines()[0]}"


def main(words: list[str]) -> None:
    if not words or words[0] not in SHAPES:
        sys.exit("\n".join([__doc__, *map(describe, SHAPES)]))
    for key, _, value in (pair.partition("=") for pair in words[1:]):
        if key not in defaults(words[0]) or not value.isdecimal():
            sys.exit(f"{key}={value} is not one of these settings with a whole number:\n{describe(words[0])}")
    write_list(sys.stdout, words)


if __name__ == "__main__":
    main(sys.argv[1:])
