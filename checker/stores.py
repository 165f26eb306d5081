"""Runs with a store, each handed from one cluster to the next. Clusters vanish at any moment, and stores are torn.

Each cluster has a record of its own, which is not judged. The round's record has one run for each job: what every
cluster called stored, what the next one went on from, and the results that the last one gave.
"""

import contextlib
import random
import shutil
import time
from pathlib import Path

from . import jobs
from .client import ENDED
from .jobs import Build
from .lists import Json
from .record import Record
from .stand_in import StandIn, damage, wait_for

KINDS = ["snapshots", "paced-rust", "spill"]
ENDS = ["vanish", "vanish while storing", "vanish while fetching", "notice", "lose a machine, and vanish"]


class Stores:
    def __init__(self, build: Build, folder: Path, seed: str) -> None:
        self.build, self.folder, self.dice = build, folder, random.Random(seed)
        self.record, self.run, self.clusters = Record(folder / "record.jsonl"), 0, 0

    def note(self, op: str, **fields: object) -> None:
        now = time.monotonic()
        self.record.add({"who": "ana", "op": op, "code": 0, "began": now, "ended": now} | fields | {"run": self.run})

    def one_run(self, job: Json) -> None:
        self.run += 1
        self.store = self.folder / f"store-{self.run}"
        job["options"] |= {"store": str(self.store), "store-every": 0.3, "save-every": 0.2, "resume": True}
        self.note("submit", name=f"ana/{self.run}", job=job, reply={"run": self.run})
        losses = self.dice.randint(2, 3)
        torn_after = self.dice.randrange(losses)
        for number in range(losses):
            with self.new_cluster(job) as cluster:
                self.lose(cluster, self.dice.choice(ENDS))
            if number == torn_after:
                self.tear()
        with self.new_cluster(job) as cluster:
            fetched = cluster.client("ana").fetch(1, "wait")
            self.look(cluster)
        view = fetched["reply"] | {"run": self.run}
        self.note("list", reply=[view], last=True)
        self.note("fetch", code=fetched["code"], reply=view, folder=fetched["folder"], said=fetched["said"])
        for disk in self.folder.glob("cluster-*/m*/disk"):
            shutil.rmtree(disk)

    def new_cluster(self, job: Json) -> StandIn:
        """Starts one of any size, and submits the job. A list keeps its node count, which decides its owners."""
        self.clusters += 1
        (folder := self.folder / f"cluster-{self.clusters}").mkdir()
        nodes = {} if jobs.task_list(job) else {"nodes": self.dice.randint(1, 7)}
        with contextlib.ExitStack() as stack:
            cluster = stack.enter_context(StandIn(self.build, folder, self.dice.randint(4, 5)))
            cluster.until_whole()
            sent = cluster.client("ana", patience=300).submit(str(self.run), job | {"options": job["options"] | nodes})
            assert sent["code"] == 0, sent["said"]
            stack.pop_all()
        return cluster

    def look(self, cluster: StandIn) -> Json:
        view: Json = wait_for("the run", lambda: cluster.client("ana").about("ps", 1)["reply"])
        has_begun = view["state"] in ("running", *ENDED)
        resumed = view["tasks_resumed"] if has_begun else None
        self.note("store", cluster=self.clusters, stored=view["tasks_stored"], resumed=resumed)
        return view

    def lose(self, cluster: StandIn, end: str) -> None:
        def has_stored_more() -> bool:
            view = self.look(cluster)
            has_more = view["state"] == "running" and view["tasks_stored"] > view["tasks_resumed"]
            return has_more or view["state"] in ENDED

        if end == "lose a machine, and vanish":
            time.sleep(self.dice.uniform(0, 0.3))
            cluster.wipe(self.dice.choice(cluster.all))
        if end != "vanish while fetching":
            wait_for("a stored save", has_stored_more)
        until = time.monotonic() + (1 if end == "vanish while storing" else self.dice.uniform(0, 0.3))
        while time.monotonic() < until and not (end == "vanish while storing" and any(self.store.glob("*/*.0#*"))):
            time.sleep(0.001)
        self.note("fault", what=end)
        if end == "notice":
            cluster.give_notice(*cluster.all)
            cluster.until_notices_are_over()

    def tear(self) -> None:
        """Harms one object, as an interrupted copy of the store or a bad disk would."""
        path = self.dice.choice(sorted(self.store.glob("*/*")))
        how = self.dice.choice(["lost", "cut short", "rotten"])
        if how == "lost":
            path.unlink()
        elif how == "rotten":
            damage(path)
        else:
            path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
        self.note("fault", what=f"an object is {how}", tears=path.suffix != ".claim")


def round_of(build: Build, folder: Path, seed: str, seconds: float) -> Path:
    """Runs one job of each kind, and more until `seconds` are up. Gives the record."""
    stores, until = Stores(build, folder, seed), time.monotonic() + seconds
    while stores.run < len(KINDS) or time.monotonic() < until:
        stores.one_run(jobs.draw(stores.dice, KINDS[stores.run % len(KINDS)]))
    return stores.record.path
