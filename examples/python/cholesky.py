"""A tiled Cholesky factorisation, A = U'U, with a check of the residual. The result is `u.npy`.

The kernels subtract one outer product at a time, so each item gets its terms in a fixed order. That gives the same
bits on every processor. `a.T @ b` is many times faster, and gives the same bits only on processors of one kind.
"""

import argparse

import ledgerline as ll
import numpy as np


@ll.kernel
def potrf(a: ll.Update) -> None:
    for k in range(len(a)):
        a[k, :k] = 0
        a[k, k:] /= np.sqrt(a[k, k])
        a[k + 1 :] -= np.outer(a[k, k + 1 :], a[k])


@ll.kernel
def trsm(u: ll.Read, b: ll.Update) -> None:
    for k in range(len(u)):
        b[k] /= u[k, k]
        b[k + 1 :] -= np.outer(u[k, k + 1 :], b[k])


@ll.kernel
def gemm(a: ll.Read, b: ll.Read, c: ll.Update) -> None:
    for k in range(len(a)):
        c -= np.outer(a[k], b[k])


@ll.kernel
def largest(a: ll.Read, part: ll.Fill) -> None:
    part[0] = np.abs(a).max()


def matrix(tile: ll.Write, block: tuple[slice, ...]) -> None:
    """A positive definite matrix. Tiles below the diagonal stay zero."""
    if block[0].start <= block[1].start:
        row, col = np.ogrid[block]
        tile[:] = 1 / (1 + abs(row - col))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--tiles", type=int, default=8, help="tiles along each side of the matrix")
parser.add_argument("--tile", type=int, default=128, help="items along each side of a tile")
args = parser.parse_args()
n, size = args.tiles, args.tiles * args.tile

with ll.Flow() as flow:
    cyclic = ll.Placement.block_cyclic()
    u = flow.array("u", (size, size), tile=args.tile, placement=cyclic, init=matrix)
    for k in range(n):
        potrf(u[k, k])
        for j in range(k + 1, n):
            trsm(u[k, k], u[k, j])
        for i in range(k + 1, n):
            for j in range(i, n):
                gemm(u[k, i], u[k, j], u[i, j])

    # The residual takes the same kind of loop, here with index arrays.
    rest = flow.array("residual", (size, size), tile=args.tile, placement=cyclic, init=matrix)
    for k in range(n):
        rows, cols = np.add(np.triu_indices(n - k), k)
        gemm.map(u[k, rows], u[k, cols], rest[rows, cols])
    worst = flow.reduction("worst", rest)
    largest.map(rest, worst.parts)
    residual = flow.read(worst.max()).item()
    if not residual <= size * np.finfo(float).eps:
        raise ArithmeticError(f"U'U differs from A by {residual}")
    flow.report("residual", residual)
    flow.export(u)
