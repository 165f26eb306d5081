"""Times the Python examples under several installations in turn, each a `ledgerline` command and a checkout."""

import argparse
import itertools
import resource
import statistics
import subprocess
import tempfile
import time

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--build", nargs=2, action="append", metavar=("COMMAND", "CHECKOUT"), required=True)
parser.add_argument("--options", default="--nodes 4 --workers 1", help="for `ledgerline run`")
parser.add_argument("--repeats", type=int, default=7)
args = parser.parse_args()


def clocks() -> tuple[float, float]:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.perf_counter(), children.ru_utime + children.ru_stime


for example in ("heat", "ensemble", "cg", "cholesky"):
    times: list[list[tuple[float, float]]] = [[] for _ in args.build]
    for _, (runs, (command, checkout)) in itertools.product(range(args.repeats), zip(times, args.build, strict=True)):
        with tempfile.TemporaryDirectory() as out:
            script, before = f"{checkout}/examples/python/{example}.py", clocks()
            subprocess.run(
                [command, "run", *args.options.split(), "--out", out, script], check=True, capture_output=True
            )
            after = clocks()
        runs.append((after[0] - before[0], after[1] - before[1]))
    for runs, (_, checkout) in zip(times, args.build, strict=True):
        wall, cpu = zip(*runs, strict=True)
        spread = f"{statistics.median(wall):.2f} s ({min(wall):.2f} to {max(wall):.2f})"
        print(f"{example:9} {spread}, CPU {statistics.median(cpu):.2f} s  {checkout}", flush=True)
