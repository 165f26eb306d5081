"""Times each call of `ll.Cluster` on a small flood and a large one, beside the command. It needs a standing cluster.

It works in a temporary folder, alternates the two, and checks that their maps are the same.
"""

import argparse
import collections
import contextlib
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator

import ledgerline as ll
import numpy as np

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--sides", type=int, nargs="+", default=[100, 4000], help="each flood's rows and columns")
parser.add_argument("--repeats", type=int, default=3)
args = parser.parse_args()
times: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)


def cpu_seconds() -> float:
    return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


@contextlib.contextmanager
def timed(label: str) -> Iterator[None]:
    began, cpu = time.perf_counter(), cpu_seconds()
    yield
    times[label].append((time.perf_counter() - began, cpu_seconds() - cpu))


def command(*words: str) -> str:
    return subprocess.run(["ledgerline", *words], capture_output=True, text=True, check=True).stdout


def compare(side: int, seed: int) -> None:
    """Each way gets a terrain that the cluster has not seen."""
    slope, random = np.linspace(0, 0.01 * side, side, dtype=np.float32), np.random.default_rng([side, seed])

    def scenario() -> dict[str, object]:
        heights = slope + random.random((side, side), np.float32) / 20
        return {"terrain": ll.flood.Raster(heights, 2), "rain_mm_h": 100, "duration_s": 30, "edges": "closed"}

    ll.flood.save(scenario(), "flood.toml")
    with timed("the command: submit --out"):
        number = command("submit", "--out", "commands", "flood", "flood.toml")
    command("rm", number.strip())

    ll.flood.save(scenario(), "flood.toml")
    with timed("a file: submit and fetch"):
        run = ll.Cluster().submit("flood.toml")
        run.fetch("fetched")
    run.remove()

    fresh = scenario()
    with timed("a dict: from Cluster() to one map"):
        with timed("  Cluster()"):
            cluster = ll.Cluster()
        with timed("  submit"):
            run = cluster.submit(fresh)
        with timed("  wait"):
            run.wait()
        with timed("  result"):
            result = run.result()
        with timed("  one map"):
            deepest = result.maps["max_depth"]
    with timed("report"):
        assert result.report["status"] == "complete"
    with timed("status"):
        run.status()
    with timed("logs"):
        run.logs()
    with timed("the command: fetch"):
        command("fetch", str(run.number), "--out", "commands")
    with timed("fetch"):
        run.fetch("fetched")
    assert deepest.tobytes() == ll.flood.load("commands").maps["max_depth"].tobytes()
    with timed("remove"):
        run.remove()


for side in args.sides:
    times.clear()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        for seed in range(args.repeats):
            compare(side, time.time_ns() + seed)
    print(f"\n| {side} by {side} cells | seconds | the client's CPU seconds |\n| --- | --- | --- |")
    for label, all_times in times.items():
        print(f"| {label} |", *(", ".join(f"{it:.3f}" for it in kind) + " |" for kind in zip(*all_times, strict=True)))
