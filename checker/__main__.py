"""python3 -m checker: makes a record of clients under faults, and judges it."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

from . import launches, modelers, nemesis, record, stores, storm
from .client import Client
from .jobs import KINDS, LONG_KINDS, ROOT, Build
from .stand_in import StandIn


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checker", description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "target/debug", help="has ledgerline and examples/")
    actions = parser.add_subparsers(dest="action", required=True)
    here = actions.add_parser("round", help="start a stand-in cluster, fail it under load, and judge the record")
    here.add_argument("folder", type=Path, help="a new folder for the machines' disks and logs, and the record")
    there = actions.add_parser("clients", help="only put load on a cluster, which something else may fail")
    there.add_argument("record", type=Path, help="the file to write")
    there.add_argument("--cluster", required=True, help="some of its agents, separated by commas")
    there.add_argument("--keys", type=Path, nargs="+", required=True, help="NAME.pem for each modeler")
    here.add_argument("--machines", type=int, default=5, help="those over five are destroyed for good")
    here.add_argument("--zones", type=int, help="deal the machines to this many, at least 3, and fail whole zones")
    here.add_argument("--power", action="store_true", help="a killed machine loses its unsynced writes. Needs root")
    here.add_argument("--storm", action="store_true", help="faults overlap, and the admin drains and moves meanwhile")
    here.add_argument("--faketime", type=Path, metavar="LIBRARY", help="libfaketimeMT.so.1, to make clocks jump")
    for action in (here, there):
        action.add_argument("--seed", required=True, help="also part of the tokens, so use it once on a cluster")
        action.add_argument("--seconds", type=float, default=60, help="how long new runs are submitted")
        action.add_argument(
            "--kinds",
            nargs="+",
            choices=KINDS + LONG_KINDS,
            default=KINDS + LONG_KINDS,
            help="what the modelers submit",
        )
        action.add_argument(
            "--follow", metavar="PROGRAM", help="instead submit this once, such as 'flood /data/a.toml'"
        )
        action.add_argument("--option", action="append", default=[], metavar="KEY=VALUE", help="for --follow: nodes=16")
        action.add_argument("--may-lose-tiles", action="store_true", help="for --follow: both copies will be destroyed")
        action.add_argument(
            "--reference", help="for --follow: where the judge will find the results of run --sequential"
        )
    alone = actions.add_parser("launches", help="fail, stop and resume one `ledgerline run` after another")
    alone.add_argument("folder", type=Path, help="a new folder for the state and the record")
    alone.add_argument("--seed", required=True)
    alone.add_argument("--seconds", type=float, default=60, help="how long new runs are started")
    alone.add_argument("--power", action="store_true", help="a killed launcher loses its unsynced writes. Needs root")
    lost = actions.add_parser("stores", help="hand runs from cluster to cluster through stores, and tear those")
    lost.add_argument("folder", type=Path, help="a new folder for the clusters, the stores and the record")
    lost.add_argument("--seed", required=True)
    lost.add_argument("--seconds", type=float, default=60, help="how long new runs are started")
    actions.add_parser("judge", help="hold records against each promise").add_argument("records", type=Path, nargs="+")
    return parser.parse_args()


def put_load(args: argparse.Namespace, clients: list[Client]) -> None:
    if not args.follow:
        modelers.work(clients, args.seed, args.kinds, args.seconds)
        return
    job = {"kind": "given", "line": args.follow, "options": dict(pair.split("=") for pair in args.option)}
    job["may_exit_with"] = 3 if args.may_lose_tiles else None
    job |= {"reference": args.reference} if args.reference else {}
    give_up = time.monotonic() + args.seconds + modelers.HANG
    if run := modelers.confirm(clients[0], f"{args.seed}-0", job, give_up):
        modelers.follow(clients[0], run, give_up)


def use_cluster(args: argparse.Namespace, build: Build) -> None:
    book = record.Record(args.record)
    with tempfile.TemporaryDirectory() as scratch:
        clients = [Client(key.stem, build, args.cluster, key.resolve(), Path(scratch), book) for key in args.keys]
        put_load(args, clients)
        modelers.close(clients[0], args.seed)


def pass_judgement(path: Path, build: Build) -> bool:
    # Only the judge needs a package from outside the standard library, so clients can run on any machine.
    from .judge import judge

    broken, seen = judge(record.load(path), build)
    for what, count in sorted(seen.items()):
        print(f"{count:7}  {what}")
    for promise, evidence in broken.items():
        print(f"BROKEN: {promise}", *evidence, sep="\n  ")
    print(f"{path}: {len(broken)} promises broken")
    return not broken


def main() -> bool:
    args = parse()
    build = Build(args.build.resolve())
    if args.action == "clients":
        use_cluster(args, build)
        return True
    if args.action == "round":
        args.folder.mkdir(parents=True)
        with StandIn(build, args.folder.resolve(), args.machines, args.power) as cluster:
            cluster.faketime = args.faketime
            if args.zones:
                cluster.divide(args.zones)
            cluster.options += [nemesis.KEEP_FILES] * args.storm
            foe = storm.Storm if args.storm else nemesis.Nemesis
            nemesis.round_of(cluster, args.seed, lambda clients: put_load(args, clients), args.seconds, foe)
        args.records = [cluster.record.path]
    if args.action == "launches":
        args.folder.mkdir(parents=True)
        args.records = [launches.round_of(build, args.folder.resolve(), args.seed, args.seconds, args.power)]
    if args.action == "stores":
        args.folder.mkdir(parents=True)
        args.records = [stores.round_of(build, args.folder.resolve(), args.seed, args.seconds)]
    verdicts = [pass_judgement(path, build) for path in args.records]
    return all(verdicts)


sys.exit(0 if main() else 1)
