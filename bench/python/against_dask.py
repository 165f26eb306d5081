"""Times examples/python/heat.py against the same NumPy kernel in dask.array, on the same cores, in 2 MiB blocks.

Run it with a Python that has both Ledgerline and dask[array,distributed]. It checks that all answers are equal.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

BLOCK = 512
EXAMPLE = Path(__file__).parents[2] / "examples/python/heat.py"
DASK_WAYS = ["threads overlap", "threads overlap tuned", "threads slices", "processes overlap"]
# The limits that Ledgerline sets for its own processes.
TUNED = ["env", f"MALLOC_MMAP_THRESHOLD_={32 << 20}", f"MALLOC_TRIM_THRESHOLD_={64 << 20}"]
OUR_WAYS = ["nodes", "nodes unsaved", "workers"]


def diffuse(u: NDArray[Any]) -> NDArray[Any]:
    """The example's kernel. Dask's tasks may not change their inputs, so this one returns the new block."""
    inside = u[1:-1, 1:-1]
    new: NDArray[Any] = inside + 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4.0 * inside)
    return new


def diffuse_block(u: NDArray[Any], block_id: tuple[int, int]) -> NDArray[Any]:
    if block_id[0] == 0:
        # Dask pads both ends of an axis alike. This row is the block's own copy of the padding.
        u[0] = 100.0
    return diffuse(u)


def with_dask(way: str, size: int, steps: int, cores: int, out: Path) -> float:
    """Returns the seconds from the first task's description to the last one's end."""
    import dask
    import dask.array as da
    import distributed

    scheduler, style, *_ = way.split()
    client = None
    if scheduler == "processes":
        options = {"host": "127.0.0.1", "dashboard_address": None, "memory_limit": None}
        client = distributed.Client(n_workers=cores, threads_per_worker=1, **options)
    else:
        dask.config.set(scheduler="threads", num_workers=cores)
    began = time.perf_counter()
    u = da.zeros((size, size), chunks=BLOCK)
    for step in range(1, steps + 1):
        if style == "overlap":
            wide = da.overlap.overlap(u, depth=1, boundary=0.0)
            u = wide.map_blocks(diffuse_block, chunks=u.chunks, meta=u._meta)
        else:
            u = da.rechunk(diffuse(da.pad(u, 1, constant_values=((100.0, 0.0), (0.0, 0.0)))), BLOCK)
        # A graph's memory grows with its steps.
        if step % args.persist == 0 or step == steps:
            u = u.persist()
            if client:
                distributed.wait(u)
    seconds = time.perf_counter() - began
    np.save(out / "heat.npy", u.compute())
    if client:
        client.close()
    return seconds


def command(way: str, out: Path) -> list[object]:
    sizes: list[object] = ["--size", args.size, "--steps", args.steps]
    if way in DASK_WAYS:
        python = [*TUNED, sys.executable] if "tuned" in way else [sys.executable]
        return [*python, __file__, *sizes, "--persist", args.persist, "--dask", way, "--out", out]
    nodes, workers = (1, cores) if way == "workers" else (cores, 1)
    saving = ["--save-every", "never"] if "unsaved" in way else []
    ours = [Path(sysconfig.get_path("scripts")) / "ledgerline", "run", "--nodes", nodes, "--workers", workers, *saving]
    return [*ours, "--out", out, EXAMPLE, *sizes, "--block", BLOCK]


def compare() -> None:
    times: dict[str, list[tuple[float, float]]] = {way: [] for way in args.only}
    answer = None
    for way in args.only * args.repeats:
        with tempfile.TemporaryDirectory() as folder:
            out, began = Path(folder), time.perf_counter()
            subprocess.run(list(map(str, command(way, out))), check=True, capture_output=True)
            total = time.perf_counter() - began
            times[way].append((json.loads((out / "report.json").read_text())["run_seconds"], total))
            heat = np.load(out / "heat.npy")
            answer = heat if answer is None else answer
            assert heat[0, 0] > 0 and np.array_equal(heat, answer), f"{way} gives another answer"
    print(f"{args.size} x {args.size} cells, {args.steps} steps, {cores} cores: median seconds (least to most)")
    for way, pairs in times.items():
        spans = [f"{statistics.median(t):6.2f} ({min(t):.2f} to {max(t):.2f})" for t in zip(*pairs, strict=True)]
        print(f"{'dask' if way in DASK_WAYS else 'ledgerline':10} {way:22} steps {spans[0]}   command {spans[1]}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=4096)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--persist", type=int, default=10, help="steps in each of Dask's graphs")
    parser.add_argument("--only", nargs="+", choices=OUR_WAYS + DASK_WAYS, default=OUR_WAYS + DASK_WAYS)
    parser.add_argument("--dask", help=argparse.SUPPRESS)
    parser.add_argument("--out", type=Path, help=argparse.SUPPRESS)
    args, cores = parser.parse_args(), len(os.sched_getaffinity(0))
    if args.dask:
        took = with_dask(args.dask, args.size, args.steps, cores, args.out)
        (args.out / "report.json").write_text(json.dumps({"run_seconds": took}))
    else:
        compare()
