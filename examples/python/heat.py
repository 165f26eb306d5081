"""Heat spreads into a cold square plate from its top edge. The result is `heat.npy`."""

import argparse

import ledgerline as ll
import numpy as np


@ll.kernel
def diffuse(u: ll.Update) -> None:
    """`u` is a block with one cell of halo on each side."""
    inside = u[1:-1, 1:-1]
    inside += 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4.0 * inside)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--size", type=int, default=1024, help="cells along each side of the plate")
parser.add_argument("--block", type=int, default=256, help="cells along each side of a block")
parser.add_argument("--steps", type=int, default=500)
args = parser.parse_args()

with ll.Flow() as flow:
    shape = (args.size, args.size)
    heat = flow.grid("heat", shape, block=args.block, boundary=lambda row, col: np.where(row < 0, 100.0, 0.0))
    for step in range(args.steps):
        heat.sweep(diffuse)
        flow.progress(step / args.steps)
    flow.export(heat)
