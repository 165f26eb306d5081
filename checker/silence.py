"""python3 -m checker.silence: how many seconds a run loses when one of five machines is cut off without a word."""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import modelers, record
from .client import ENDED
from .jobs import ROOT, Build
from .judge import judge
from .stand_in import StandIn

# The tasks sleep, so the figures hold on a busy machine, and say nothing about the cores that were lost.
JOB = {"kind": "ring", "rounds": 1500, "sleep_us": 20000, "options": {"nodes": 10, "save-every": 2}}
TASKS = 15000


def run_seconds(build: Build, victim: str) -> float:
    with tempfile.TemporaryDirectory() as folder, StandIn(build, Path(folder)) as cluster:
        cluster.until_whole()
        ana = cluster.client("ana")
        run = ana.submit("silence-0", JOB)["reply"]["run"]
        while (view := ana.about("ps", run)["reply"])["state"] not in ENDED and view["tasks_done"] < 0.6 * TASKS:
            time.sleep(0.1)
        if victim != "none":
            cluster.cut([(cluster.leader() + (victim == "other")) % 5])
        seconds: float = ana.fetch(run, "wait")["folder"]["report"]["run_seconds"]
        modelers.close(ana, "silence")
        if broken := judge(record.load(cluster.record.path), build).broken:
            raise AssertionError(broken)
        return seconds


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--build", type=Path, default=ROOT / "target/release")
parser.add_argument("--repeats", type=int, default=5)
args = parser.parse_args()
with ThreadPoolExecutor(3 * args.repeats) as pool:
    runs = {
        victim: [pool.submit(run_seconds, Build(args.build.resolve()), victim) for _ in range(args.repeats)]
        for victim in ("none", "other", "leader")
    }
times = {victim: sorted(run.result() for run in futures) for victim, futures in runs.items()}
for victim, seconds in times.items():
    added = [each - statistics.median(times["none"]) for each in seconds]
    print(
        f"{victim}: {statistics.median(seconds):.1f} s; adds {statistics.median(added):.1f}, at worst {added[-1]:.1f}"
    )
