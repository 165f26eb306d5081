"""A Python program that lasts a few saves, and branches on what it reads. Its argument is a seed."""

import select
import sys

import ledgerline as ll
import numpy as np


@ll.kernel
def drift(u: ll.Update, part: ll.Fill, rate: float) -> None:
    # Under libfaketime, `time.sleep` fails.
    select.select([], [], [], 0.004)
    inside = u[1:-1, 1:-1]
    inside += rate * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * inside)
    part[0] = inside.sum()


with ll.Flow() as flow:
    field = flow.grid("field", (192, 256), block=64, init=np.random.default_rng(int(sys.argv[1])).random((192, 256)))
    mass, total = flow.reduction("mass", field), 0.0
    for turn in range(25):
        # The last bits of a sum decide how long the list is, so one wrong value anywhere changes it.
        for _ in range(3 + int(total * 2**30) % 4):
            field.sweep(drift, mass.parts, 0.1 + turn / 200)
        total = flow.read(mass.sum()).item()
        print("turn", turn, total.hex(), "\nthe same line again")
    flow.report("mass", total)
    flow.export(field)
