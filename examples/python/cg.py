"""Conjugate gradients, until converged, for A x = 1. A has 2 + shift on its diagonal and -1 beside it."""

import argparse

import ledgerline as ll

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--size", type=int, default=100_000, help="unknowns")
parser.add_argument("--tile", type=int, default=10_000, help="unknowns in a tile")
parser.add_argument("--shift", type=float, default=0.001, help="the smaller it is, the more iterations are needed")
args = parser.parse_args()


@ll.kernel
def direction(r: ll.Read, p: ll.Update, ends: ll.Fill, beta: float) -> None:
    p[:] = r + beta * p
    ends[:] = p[0], p[-1]


@ll.kernel
def multiply(before: ll.Read | None, after: ll.Read | None, p: ll.Read, q: ll.Fill, pq: ll.Fill) -> None:
    q[:] = (2 + args.shift) * p
    q[1:] -= p[:-1]
    q[:-1] -= p[1:]
    q[0] -= 0 if before is None else before[1]
    q[-1] -= 0 if after is None else after[0]
    # NumPy's own sum has a fixed order. `p @ q` calls BLAS, whose order depends on the processor.
    pq[0] = (p * q).sum()


@ll.kernel
def step(pq: ll.Read, p: ll.Read, q: ll.Read, x: ll.Update, r: ll.Update, new_rr: ll.Fill, rr: float) -> None:
    x += rr / pq[0] * p
    r -= rr / pq[0] * q
    new_rr[0] = (r * r).sum()


with ll.Flow() as flow:
    x, p, q = (flow.array(name, args.size, tile=args.tile) for name in "xpq")
    r = flow.array("r", args.size, tile=args.tile, init=1.0)
    n = len(x)
    # Each tile's first and last item of p, so that neighbours fetch 16 bytes and not the tile.
    ends = flow.array("ends", 2 * n, tile=2)
    dot = flow.reduction("dot", x)

    rr, beta, iterations = float(args.size), 0.0, 0
    while not rr <= 1e-20 * args.size:
        if iterations > 10 * args.size:
            raise ArithmeticError("the iteration does not converge; the shift must be 0 or more")
        direction.map(r, p, ends, beta)
        for i in range(n):
            multiply(ends[i - 1] if i > 0 else None, ends[i + 1] if i + 1 < n else None, p[i], q[i], dot[i])
        step.map(dot.sum(), p, q, x, r, dot.parts, rr)
        new_rr = flow.read(dot.sum()).item()
        beta, rr, iterations = new_rr / rr, new_rr, iterations + 1
    flow.report("iterations", iterations)
    flow.export(x)
