"""Looks on the disks for the copies that the cluster counts."""

import contextlib
from collections import defaultdict

from .lists import Json
from .stand_in import StandIn


def saves_of(cluster: StandIn, run: int) -> Json:
    """For each of a run's saves and each node's part of it, the machines that have its manifest."""
    saves: Json = defaultdict(lambda: defaultdict(list))
    for machine in cluster.all:
        with contextlib.suppress(OSError):
            for name in {path.name for path in cluster.reach(machine).glob(f"runs/{run}/node-*/saves/*.manifest")}:
                part, save, _ = name.split(".")
                saves[save][part].append(machine)
    return saves


def stopped_runs(cluster: StandIn) -> dict[int, int]:
    """The node count of each stopped run that has a save, if the cluster counts no part of that as short."""
    runs = cluster.client("admin").ask("ps", "--json")["reply"] or []
    stopped = (run for run in runs if run["state"] in ("cancelled", "failed") and run["tasks_saved"])
    return {run["run"]: run["node_count"] for run in stopped if not run["short_of_copies"]}


def look(cluster: StandIn) -> None:
    """Records what the disks have of the saves that the cluster counts as whole, both before and after the look."""
    saves = {run: saves_of(cluster, run) for run in stopped_runs(cluster)}
    for run, node_count in stopped_runs(cluster).items():
        if run in saves:
            cluster.record.add({"op": "disks", "code": 0, "run": run, "node_count": node_count, "saves": saves[run]})
