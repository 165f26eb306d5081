"""Write one sequential list of tasks over tiles, and run it on one thread or on 1,000 nodes, with the same bits.

    import ledgerline as ll

    @ll.kernel
    def scale(x: ll.Update, by: float) -> None:
        x *= by

    with ll.Flow() as flow:
        x = flow.array("x", 1_000_000, tile=100_000, init=1.0)
        for tile in x:
            scale(tile, 2.0)
        flow.export(x)

`python model.py` is the sequential reference, and `ledgerline run --nodes 32 --out out model.py` is the cluster.
"""

from . import _process, flood
from ._cluster import Cluster, Line, Run, RunFailed
from ._dataset import Dataset
from ._flow import Flow, Reduction
from ._kernel import Block, Fill, Mode, Read, Update, Write, compiled, each, kernel
from ._local import Local, local
from ._native import Array, Cell, Each, Error, Grid, Kernel, NoAnswer, Placement, Tile, Tiles, __version__
from ._results import Results, load

_process.settle_threads()

__all__ = [
    "Array",
    "Block",
    "Cell",
    "Cluster",
    "Dataset",
    "Each",
    "Error",
    "Fill",
    "Flow",
    "Grid",
    "Kernel",
    "Line",
    "Local",
    "Mode",
    "NoAnswer",
    "Placement",
    "Read",
    "Reduction",
    "Results",
    "Run",
    "RunFailed",
    "Tile",
    "Tiles",
    "Update",
    "Write",
    "__version__",
    "compiled",
    "each",
    "flood",
    "kernel",
    "load",
    "local",
]
