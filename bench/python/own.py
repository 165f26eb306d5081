"""Small Python tasks in a ring, each of which concerns its node. `run_seconds` in the report is the figure."""

import sys

import ledgerline as ll

TILES = 64
items, rounds = int(sys.argv[1]), int(sys.argv[2])


@ll.kernel
def blend(other: ll.Read, x: ll.Update) -> None:
    x += 0.5 * other


with ll.Flow() as flow:
    x, y = (flow.array(name, TILES * items, tile=items) for name in "xy")
    for _ in range(rounds):
        for i in range(TILES):
            blend(x[(i + 1) % TILES], y[i])
        x, y = y, x
