"""Times tasks that don't concern a node, in CPU time.

Run it on two nodes: all the tiles are node 1's, and node 0 prints its times.
"""

import ctypes
import time
from collections.abc import Callable

import ledgerline as ll
import numpy as np

TASKS, SIDE, REPEATS = 200_000, 280, 5

# Node 1 has to run the tasks, so the kernel is a C function that does nothing with its arguments.
nothing = ctypes.CDLL(None).getpid
gemm = ll.compiled(nothing, a=ll.Read, b=ll.Read, c=ll.Update, dt=ctypes.c_double)


def timed(name: str, add: Callable[[], None]) -> None:
    times = []
    for _ in range(REPEATS):
        began = time.thread_time()
        add()
        times.append(time.thread_time() - began)
    print(f"ns_{name}", round(float(np.median(times)) / TASKS * 1e9, 1))


def single() -> None:
    for i, j, k in triples:
        gemm(a[i, k], a[j, k], a[i, j], 0.5)


def bulk() -> None:
    gemm.map(a[rows, depths], a[cols, depths], a[rows, cols], 0.5)


rows, cols, depths = np.random.default_rng(1).integers(SIDE, size=(3, TASKS))
triples = np.stack([rows, cols, depths], axis=1).tolist()
with ll.Flow() as flow:
    a = flow.array("a", (SIDE, SIDE), tile=1, placement=ll.Placement.by_hand(np.ones((SIDE, SIDE), int)))
    timed("single", single)
    timed("bulk", bulk)
