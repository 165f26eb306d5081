"""A machine that is late, and then answers or is lost."""

import time

import pytest

from .. import modelers, record
from ..client import ENDED
from ..judge import judge
from ..lists import Json
from ..stand_in import StandIn, wait_for
from .trial import machine_of

OPTIONS = {"nodes": 10, "save-every": 1}
JOBS = [
    {"kind": "ring", "rounds": 600, "sleep_us": 20000, "options": OPTIONS},
    # In its usual blocks it would leave some nodes without water, and nobody would wait for those.
    {"kind": "snapshots", "seed": 1, "block": 48, "options": OPTIONS},
]


@pytest.mark.parametrize("job", JOBS, ids=lambda job: job["kind"])
@pytest.mark.parametrize("answers", [True, False])
def test_understudies_take_over_from_a_lost_machine_and_never_from_one_that_answers(
    cluster: StandIn, job: Json, answers: bool
) -> None:
    cluster.options.append("--silence=24")
    cluster.until_whole()
    ana = cluster.client("ana")
    run = wait_for("a number", lambda: modelers.confirm(ana, "late-0", job, time.monotonic() + 1))

    def look() -> Json:
        view: Json = wait_for("an answer", lambda: ana.about("ps", run)["reply"])
        return view

    def has_logged(words: str) -> bool:
        return any(words in line["text"] for line in ana.ask("logs", "--json", str(run))["reply"])

    wait_for("a save", lambda: look()["tasks_saved"])
    late = (cluster.leader() + 1) % len(cluster.all)
    nodes = [node["node"] for node in look()["nodes"] if machine_of(node) == late]
    cluster.pause(late)
    others = [machine for machine in cluster.all if machine != late]
    before = set(cluster.processes(*others))
    wait_for("understudies", lambda: has_logged(f"m{late} is late"))
    # Each has a supervisor.
    wait_for("their processes", lambda: len(set(cluster.processes(*others)) - before) >= 2 * len(nodes))
    understudies = set(cluster.processes(*others)) - before
    assert look()["recoveries"] == 0
    if answers:
        cluster.wake(late)
        wait_for("the understudies to end", lambda: not understudies & set(cluster.processes(*others)))
    else:
        wait_for("them to take over", lambda: {look()["nodes"][node]["pid"] for node in nodes} <= understudies)
    wait_for("the end", lambda: look()["state"] in ENDED)
    assert [look()[key] for key in ("state", "recoveries", "roll_backs")] == ["complete", not answers, 0]
    cluster.wake(late)
    modelers.close(ana, "late")
    assert not judge(record.load(cluster.record.path), cluster.build).broken
