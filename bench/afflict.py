#!/usr/bin/env python3
"""Gives one of this machine's agents a fault, once the cluster's run under way has got so far.

The cluster is the one that LEDGERLINE_CLUSTER and LEDGERLINE_CREDENTIALS name. Only that agent and its descendants
get signals.

slow    stops and wakes them in turn, until the run ends. It then prints the part of the time that they were awake
notice  sends the agent SIGTERM
lose    stops them for good, so that no connection closes, as in a power cut
"""

import argparse
import contextlib
import os
import signal
import sys
import threading
import time
from pathlib import Path

from harness import RELEASE, Status, children
from standing import Timer

LOOK_SECONDS = 0.5


def family(pid: int) -> list[int]:
    found = [pid]
    for parent in found:
        with contextlib.suppress(OSError):
            found += map(int, children(parent))
    return found


def send(pids: list[int], what: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, what)


def await_fraction(timer: Timer, fraction: float) -> Status:
    while True:
        for view in timer.ask("ps"):
            if not view["ended"] and (view["fraction"] or 0) >= fraction:
                return dict(view)
        time.sleep(LOOK_SECONDS)


def throttle(agent: int, speed: float, turn: float, is_over: threading.Event) -> float:
    """Lets the agent's processes run for the part `speed` of the time, and returns the part that they really had."""
    # Otherwise the woken processes would keep this thread from its next turn.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    began, stopped, looked, pids = time.monotonic(), 0.0, 0.0, [agent]
    while not is_over.is_set():
        time.sleep(turn)
        if time.monotonic() > looked + LOOK_SECONDS / 2:
            pids, looked = family(agent), time.monotonic()
        send(pids, signal.SIGSTOP)
        since = time.monotonic()
        # What one turn was too long or short, the next makes up for.
        time.sleep(min(max((since - began) * (1 - speed) - stopped, 0) / speed, 2 * turn / speed))
        send(pids, signal.SIGCONT)
        stopped += time.monotonic() - since
    return 1 - stopped / (time.monotonic() - began)


def slow(timer: Timer, run: int, agent: int, speed: float, turn: float) -> None:
    is_over = threading.Event()
    thread = threading.Thread(target=lambda: print(f"awake for {throttle(agent, speed, turn, is_over):.1%}"))
    thread.start()
    try:
        while not any(view["run"] == run and view["ended"] for view in timer.ask("ps")):
            time.sleep(4 * LOOK_SECONDS)
    finally:
        is_over.set()
        thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("fault", choices=["slow", "notice", "lose"])
    add("agent", type=int, help="its process id")
    add("--at", type=float, default=0, metavar="FRACTION", help="of the run (default: 0, its submission)")
    add("--speed", type=float, default=0.5, help="for slow (default: 0.5)")
    # Turns well under a flood's round make each round slow, and not every other. But with no other core to go to, the
    # agent's threads may then miss their turns for seconds, and the machine is given up as lost.
    add("--turn-ms", type=float, default=4, help="how long it is awake at a time (default: 4. Give 10 for one core)")
    add("--command", type=Path, default=RELEASE / "ledgerline", metavar="FILE", help="the ledgerline binary")
    args = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    timer = Timer(args.command)
    view = await_fraction(timer, args.at)
    print(f"{time.strftime('%T')} {args.fault}: at {view['fraction'] or 0:.1%} of run {view['run']}", flush=True)
    if args.fault == "slow":
        slow(timer, view["run"], args.agent, args.speed, args.turn_ms / 1e3)
    elif args.fault == "notice":
        os.kill(args.agent, signal.SIGTERM)
    else:
        send(family(args.agent), signal.SIGSTOP)


if __name__ == "__main__":
    main()
