"""Task lists, and their right answers by the rules in the READMEs of crates/tasks and crates/results."""

import json
import random
import struct
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

G = 0x9E3779B97F4A7C15
MASK = 2**64 - 1


def ring(groups: int, rounds: int, size: int = 65536, sleep_us: int = 0) -> list[Json]:
    """Tile `tn` is in group n, and takes in its neighbour once a round."""
    lines: list[Json] = [{"tile": f"t{n}", "bytes": size, "group": n} for n in range(groups)]
    for turn in range(groups * rounds):
        reads, updates = [f"t{(turn + 1) % groups}"], [f"t{turn % groups}"]
        lines.append({"task": "mix", "read": reads, "update": updates, "arg": turn, "sleep_us": sleep_us})
    return lines


def tangle(seed: int, least: int = 8, first: int = 8) -> list[Json]:
    """A few seconds of random reads, updates and overwrites, with some tiles declared late.

    It begins with `first` tiles. Each has from `least` bytes to 128 KiB more.
    """
    dice = random.Random(seed)
    lines: list[Json] = []
    names: list[str] = []
    for number in range(dice.randrange(200, 1200)):
        while len(names) < first or dice.random() < 0.03:
            names.append(f"t{len(names)}")
            size = least + 8 * (dice.randrange(16384) >> dice.randrange(10))
            lines.append({"tile": names[-1], "bytes": size, "group": dice.randrange(12), "seed": dice.getrandbits(64)})
        output = dice.choice(["update", "update", "update", "write"])
        reads = dice.choices(names, k=dice.randrange(4))
        lines.append({"task": "mix", "read": reads, output: [dice.choice(names)], "arg": number, "sleep_us": 8000})
    return lines


def text(lines: list[Json]) -> str:
    return "".join(json.dumps(line) + "\n" for line in lines)


def scramble(x: int) -> int:
    x = (x + G) & MASK
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & MASK
    x = (x ^ x >> 27) * 0x94D049BB133111EB & MASK
    return x ^ x >> 31


@dataclass
class Tile:
    """A tile's bytes are always a ramp, so their first word stands for them all."""

    words: int
    group: int
    first: int
    stamp: int
    version: int = 0

    def fold(self) -> int:
        n = self.words
        return (self.first * n * n + G * (n * (n - 1) * (4 * n + 1) // 6)) & MASK

    def content(self) -> bytes:
        return struct.pack(f"<{self.words}Q", *((self.first + i * G) & MASK for i in range(self.words)))


def final_tiles(lines: list[Json]) -> dict[str, Tile]:
    tiles: dict[str, Tile] = {}
    number = 0
    for line in lines:
        if "tile" in line:
            n = len(tiles)
            first, stamp = scramble(line.get("seed", n)), scramble(~n & MASK)
            tiles[line["tile"]] = Tile(line["bytes"] // 8, line["group"], first, stamp)
            continue
        number += 1
        read, update, write = ([tiles[name] for name in line.get(key, [])] for key in ("read", "update", "write"))
        word, stamp = scramble(line["arg"]), scramble(number)
        for tile in read + update:
            word = scramble(scramble(word ^ tile.first) ^ tile.fold())
        for tile in read + update + write:
            stamp = scramble(stamp ^ tile.stamp)
        for tile in update + write:
            word, stamp = scramble(word), scramble(stamp)
            tile.first, tile.stamp, tile.version = word, stamp, number
    return tiles
