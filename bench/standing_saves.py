#!/usr/bin/env python3
"""Times runs on a standing cluster for what saves and lost machines cost, one row a run.

The cluster is the one that LEDGERLINE_CLUSTER and LEDGERLINE_CREDENTIALS name. Each argument is one run's options and
program. To time a loss, cut a machine off from outside, and compare the run with one that lost none. With --every the
runs start at known times, so that the faults can be planned.
"""

import argparse
import io
import json
import shlex
import shutil
import tempfile
import time
import zlib
from pathlib import Path

from harness import MIB, RELEASE, Status, header, row
from standing import Timer

HALF_SAVED_FROM_SECONDS = 15
COLUMNS = (
    "run",
    "seconds",
    "saves",
    "last save, s",
    "MiB sent a save",
    "least % saved after 15 s",
    "peak MiB a node",
    "roll-backs",
    "reshards",
    "loss",
    "results",
)


def least_saved(trace: list[Status]) -> str:
    late = [view for view in trace if view["run_seconds"] >= HALF_SAVED_FROM_SECONDS and view["tasks_done"]]
    return f"{min(100 * view['tasks_saved'] / view['tasks_done'] for view in late):.0f}" if late else "-"


def loss(trace: list[Status]) -> str:
    """When the first loss was noticed, when all nodes ran again, and when the run was back where it had been."""
    noticed = next((index for index, view in enumerate(trace) if view["recoveries"]), None)
    if noticed is None:
        return "-"
    reached, after = max(view["tasks_done"] for view in trace[:noticed]), trace[noticed:]
    running = [view for view in after if view["state"] != "recovering"]
    back = next((view for view in running if view["tasks_done"] > reached), trace[-1])
    times = (f"{view['run_seconds']:.1f}" for view in (after[0], running[0], back))
    return "at {:.0f}%: noticed {}, restored {}, caught up {}".format(100 * reached / trace[-1]["tasks_done"], *times)


def checksum(timer: Timer, run: int) -> str:
    """One checksum of all the result's tiles."""
    out = Path(tempfile.mkdtemp())
    try:
        timer.call("fetch", run, "--out", out)
        tiles = map(json.loads, (out / "tiles.jsonl").read_text(encoding="utf-8").splitlines())
        return f"{zlib.crc32(''.join(tile['xxh3'] for tile in tiles).encode()):08x}"
    finally:
        shutil.rmtree(out)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--command", type=Path, default=RELEASE / "ledgerline", metavar="FILE", help="the ledgerline binary")
    add("--every", type=float, default=0, metavar="SECONDS", help="the least time from one submission to the next")
    add("--fetch", action="store_true", help="fetch each result, and print a checksum of its tiles")
    add("--traces", type=Path, metavar="DIR", help="gets each run's status, a JSON object for each poll")
    add("runs", nargs="+", help="such as: '--save-every never flood storm.toml' 'flood storm.toml'")
    args = parser.parse_args()

    header("Saves and losses", *COLUMNS)
    began = time.monotonic()
    for index, words in enumerate(args.runs):
        time.sleep(max(0, began + index * args.every - time.monotonic()))
        timer, polls = Timer(args.command), io.StringIO()
        run = int(timer.call("submit", *shlex.split(words)))
        last = timer.follow(run, polls)
        if args.traces:
            (args.traces / f"{run}.jsonl").write_text(polls.getvalue(), encoding="utf-8")
        trace, counters = [json.loads(line) for line in polls.getvalue().splitlines()], last["counters"]
        row(
            f"`{words}`",
            f"{last['run_seconds']:.1f}",
            last["saves"],
            f"{last['save_seconds'] or 0:.1f}",
            f"{counters['backup_bytes'] / max(last['saves'], 1) / MIB:.0f}",
            least_saved(trace),
            f"{counters['peak_memory_bytes'] / MIB:.0f}",
            last["roll_backs"],
            last["reshards"],
            loss(trace),
            checksum(timer, run) if args.fetch else last["state"],
        )


if __name__ == "__main__":
    main()
