"""A run that is held under way while a test harms its cluster, and the verdict on it afterwards.

No test races a clock. The run's tasks crawl while its brake is on, and a test waits for the state that it needs.
"""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from .. import jobs, modelers, record
from ..client import ENDED, Client
from ..judge import judge
from ..lists import Json
from ..stand_in import StandIn, wait_for

NODES, ROUNDS, FREE = 10, 1000, 2000
SEED = "trial"


def machine_of(node: Json) -> int:
    return int(node["machine"][1:])


class Trial:
    """A ring of tiles, `tn` on node n. Its kernels write down that they ran, which the cluster can't take back."""

    def __init__(self, cluster: StandIn, options: Json, may_exit_with: int | None) -> None:
        self.cluster, self.client, self.folder = cluster, cluster.client("ana"), cluster.folder / "watched"
        self.brake, self.gate, self.executed = (self.folder / name for name in ("brake", "gate", "executed"))
        self.brake.mkdir(parents=True)
        self.executed.touch()
        self.looks: list[tuple[Json, int]] = []
        job = {
            "kind": "ring",
            "rounds": NODES * ROUNDS // options.get("nodes", NODES),
            "free": FREE,
            "watched": str(self.folder),
        }
        job |= {"options": {"nodes": NODES, "save-every": 0.3, "audit": 0} | options, "may_exit_with": may_exit_with}
        self.run = wait_for("a number", lambda: modelers.confirm(self.client, f"{SEED}-0", job, time.monotonic() + 1))

    def look(self) -> Json | None:
        view: Json | None = self.client.about("ps", self.run)["reply"]
        if view:
            self.looks.append((view, self.executed.stat().st_size))
        return view

    def until(self, what: str, wanted: Callable[[Json], object]) -> Json:
        def probe() -> Json | None:
            view = self.look()
            if view and wanted(view):
                return view
            assert not view or view["state"] not in ENDED, f"the run ended before {what}: {view['error']}"
            return None

        return wait_for(what, probe)

    def until_saved(self, and_also: Callable[[Json], object] = lambda _: True) -> Json:
        """Waits for a save with all its copies, of tasks that had not run when this was called."""
        done = max(FREE, self.until("an answer", lambda _: True)["tasks_done"])

        def saved(view: Json) -> object:
            sound = view["state"] == "running" and not view["short_of_copies"]
            return sound and view["tasks_saved"] > done and and_also(view)

        return self.until("a new save", saved)

    def until_saved_without(self, *machines: int) -> Json:
        return self.until_saved(lambda view: all(machine_of(node) not in machines for node in view["nodes"]))

    def pair(self) -> tuple[Json, Json]:
        """A node and its backup, as last seen."""
        nodes = self.looks[-1][0]["nodes"]
        return nodes[3], nodes[nodes[3]["backups"][0]]

    def release(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.brake.rmdir()

    def check_that_no_saved_task_ran_again(self) -> None:
        """After any look, as many tasks as were saved by then never run. Only a replaced process may still run one."""
        runs, offset = [], 0
        for line in self.executed.read_text().splitlines(keepends=True):
            pid, task = map(int, line.split())
            runs.append((offset := offset + len(line), pid, task))
        for view, size in {view["tasks_saved"]: (view, size) for view, size in reversed(self.looks)}.values():
            replaced = {pid for end, pid, _ in runs if end <= size} - {node["pid"] for node in view["nodes"]}
            later = {task for end, pid, task in runs if end > size and pid not in replaced}
            assert len(later) + view["tasks_saved"] <= NODES * ROUNDS, "saved tasks ran again"


def keep_busy(client: Client, stop: threading.Event) -> None:
    dice, number = random.Random(SEED), 0
    while not stop.is_set():
        number += 1
        job = jobs.draw(dice, dice.choice(["tasks", "rust"]))
        modelers.one_run(client, dice, f"{SEED}-{number}", job, time.monotonic() + modelers.HANG)
        stop.wait(1)


@contextlib.contextmanager
def trial(
    cluster: StandIn, options: Json | None = None, load: bool = True, may_exit_with: int | None = None
) -> Iterator[Trial]:
    """Gives a run with a committed save. Afterwards lets it end, and holds the record against every promise."""
    cluster.until_whole()
    held, stop, pool = Trial(cluster, options or {}, may_exit_with), threading.Event(), ThreadPoolExecutor(1)
    held.until_saved()
    busy = [pool.submit(keep_busy, cluster.client("ben"), stop)] if load else []
    try:
        yield held
    finally:
        stop.set()
        held.release()
    held.until("its end", lambda view: view["state"] in ENDED)
    for work in busy:
        work.result()
    modelers.close(held.client, SEED)
    broken = judge(record.load(cluster.record.path), cluster.build).broken
    assert not broken, broken
    held.check_that_no_saved_task_ran_again()
