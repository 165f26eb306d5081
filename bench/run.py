#!/usr/bin/env python3
"""Builds Ledgerline, runs its benchmarks on new seeds, checks every answer, and prints Markdown tables.

Each figure is a median, with its range. With --peers, other runtimes take turns with Ledgerline on the same cores.
"""

import argparse
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import cluster_tables
import flood_tables
import runtime_tables
import safety_tables
import scale_tables
from harness import RELEASE, ROOT, Bench

TABLES = (
    runtime_tables.TABLES | flood_tables.TABLES | safety_tables.TABLES | scale_tables.TABLES | cluster_tables.TABLES
)
GROUPS = {
    "runtime": list(runtime_tables.TABLES),
    "flood": list(flood_tables.TABLES),
    "safety": list(safety_tables.TABLES),
    "scale": list(scale_tables.TABLES),
    "cluster": list(cluster_tables.TABLES),
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("tables", nargs="*", metavar="TABLE", help=f"any of {', '.join(GROUPS | TABLES)} (default: runtime flood)")
    add("--repeats", type=int, default=3, help="runs of each case (default: 3)")
    add("--only", default="", metavar="TEXT", help="in tables of lists, only the lists whose names have this text")
    add("--cores", type=int, metavar="N", help="use the first N cores (default: all). StarPU needs 3 a node")
    add("--seed", type=int, default=random.getrandbits(31), help="repeat an earlier run's inputs (default: new ones)")
    add("--peers", type=Path, metavar="DIR", help="a folder with the peers' drivers")
    add("--rivals", nargs="+", choices=runtime_tables.RIVALS, default=["tcp", "tcp-pruned"], help="which peers run")
    add("--terrain", type=Path, metavar="FILE", help="a real terrain for the tables valley and mpi. It needs rasterio")
    add("--command", type=Path, metavar="FILE", help="time this ledgerline binary (default: build the checkout's)")
    args = parser.parse_args()
    if unknown := set(args.tables) - set(GROUPS | TABLES):
        parser.error(f"there is no table {', '.join(sorted(unknown))}")
    if args.repeats < 1 or (args.cores is not None and args.cores < 1):
        parser.error("--repeats and --cores must be at least 1")
    return args


def main() -> None:
    args = arguments()
    names = [name for chosen in args.tables or ("runtime", "flood") for name in GROUPS.get(chosen, [chosen])]
    build = ["cargo", "build", "--quiet", "--release", "--locked"]
    if not args.command:
        subprocess.run([*build, "-p", "ledgerline-cli"], cwd=ROOT, check=True)
    if "skip" in names:
        subprocess.run([*build, "-p", "ledgerline-tasks", "--example", "skip_cost"], cwd=ROOT, check=True)
    if "billion" in names:
        subprocess.run([*build, "-p", "ledgerline-cli", "--example", "long_list"], cwd=ROOT, check=True)
    cores = tuple(sorted(os.sched_getaffinity(0))[: args.cores])
    print(f"Seed {args.seed}, {len(cores)} cores, {args.repeats} runs each, load {os.getloadavg()[0]:.1f} beforehand.")
    with tempfile.TemporaryDirectory(prefix="ledgerline-bench-") as scratch:
        for name in names:
            bench = Bench(
                command=(args.command or RELEASE / "ledgerline").absolute(),
                scratch=Path(scratch),
                cores=cores,
                repeats=args.repeats,
                seeds=random.Random(f"{args.seed} {name}"),
                only=args.only,
                peers=args.peers,
                rivals=args.rivals if args.peers else [],
                terrain=args.terrain and args.terrain.absolute(),
                env={"PEERS_CACHE": str(Path(scratch) / "peers")},
            )
            TABLES[name](bench)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"bench: {error}")
