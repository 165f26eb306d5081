"""A seeded round keeps every promise, and the judge notices each way of doctoring a real record."""

import copy
import random
import re
from collections.abc import Callable
from pathlib import Path

import pytest

from .. import jobs, judge, launches, modelers, nemesis, network, record, stores, storm
from ..client import Client
from ..jobs import KINDS, LONG_KINDS, ROOT, Build
from ..lists import Json
from ..stand_in import StandIn, wait_for


@pytest.mark.usefixtures("net")
def test_a_round_of_clients_under_random_faults_keeps_every_promise(cluster: StandIn) -> None:
    nemesis.round_of(cluster, "ci", lambda clients: modelers.work(clients, "ci", KINDS, 30), 30)
    broken, seen = judge.judge(record.load(cluster.record.path), cluster.build)
    assert broken == {}
    assert all(seen[f"runs: {kind}, {'failed' if kind == 'crash' else 'complete'}"] for kind in KINDS), seen


@pytest.mark.usefixtures("net")
@pytest.mark.skipif(not network.can_lose_packets(), reason="this needs nft")
def test_long_runs_under_overlapping_faults_keep_every_promise(cluster: StandIn) -> None:
    cluster.options.append(nemesis.KEEP_FILES)
    nemesis.round_of(cluster, "storm", lambda clients: modelers.work(clients, "storm", LONG_KINDS, 30), 30, storm.Storm)
    broken, seen = judge.judge(record.load(cluster.record.path), cluster.build)
    assert broken == {}
    assert all(seen[f"runs: {kind}, complete"] for kind in LONG_KINDS), seen


def test_a_round_in_which_zones_fail_keeps_every_promise(cluster: StandIn) -> None:
    class Racks(nemesis.Nemesis):
        def deck(self) -> list[Callable[..., None]]:
            return [self.notice_zone, self.kill_zone, self.wipe_zone]

    cluster.divide(3)
    nemesis.round_of(cluster, "zones", lambda clients: modelers.work(clients, "zones", LONG_KINDS, 30), 30, Racks)
    broken, seen = judge.judge(record.load(cluster.record.path), cluster.build)
    assert broken == {}
    assert all(seen[f"runs: {kind}, complete"] for kind in LONG_KINDS), seen


def test_floods_whose_inputs_rot_and_lose_their_holders_keep_every_promise(cluster: StandIn) -> None:
    def load(clients: list[Client]) -> None:
        modelers.work(clients, "inputs", ["tiles"], 30)

    nemesis.round_of(cluster, "inputs", load, 30, nemesis.AgainstInputs)
    broken, seen = judge.judge(record.load(cluster.record.path), cluster.build)
    assert broken == {}
    assert seen["runs: tiles, complete"], seen


def test_launches_that_are_harmed_and_resumed_keep_every_promise(build: Build, tmp_path: Path) -> None:
    broken, seen = judge.judge(record.load(launches.round_of(build, tmp_path, "ci", 15)), build)
    assert broken == {}
    assert all(seen[f"runs: {kind}, complete"] for kind in LONG_KINDS), seen


def test_runs_whose_clusters_vanish_and_whose_stores_are_torn_keep_every_promise(build: Build, tmp_path: Path) -> None:
    broken, seen = judge.judge(record.load(stores.round_of(build, tmp_path, "ci", 0)), build)
    assert broken == {}
    assert all(seen[f"runs: {kind}, complete"] for kind in stores.KINDS), seen


def pick(events: list[Json], op: str, run: int) -> Json:
    return [event for event in events if event["op"] == op and event.get("run") == run][-1]


def last_list(events: list[Json]) -> list[Json]:
    runs: list[Json] = next(event["reply"] for event in events if event.get("last"))
    return runs


def add_to(target: Json, key: str, amount: object) -> None:
    target[key] += amount


def printed(events: list[Json]) -> list[Json]:
    lines: list[Json] = pick(events, "logs", PACED)["reply"]
    return lines


def put_in_one_zone(events: list[Json]) -> None:
    view = pick(events, "ps", LIST)["reply"]
    put_on_one_machine(view)
    view["nodes"].append({"node": len(view["nodes"]), "machine": "m9", "backups": [0]})
    events.append({"op": "zones", "of": {f"m{n}": "ab"[n == 9] for n in range(10)}})


def put_on_one_machine(view: Json) -> None:
    nodes = [{"node": node, "machine": "m0", "backups": [1 - node]} for node in (0, 1)]
    view.update(state="running", tasks_saved=1, short_of_copies=0, nodes=nodes)


def go_on_from_less(events: list[Json]) -> None:
    looks = [{"cluster": 1, "stored": 9, "resumed": 0}, {"cluster": 2, "stored": 8, "resumed": 8}]
    events.extend({"op": "store", "run": LIST} | look for look in looks)


def lose_a_copy(event: Json) -> None:
    # A save that the cancel interrupted, or one that was being deleted, may have no part for node 0.
    for save in event["saves"].values():
        save["0"] = save.get("0", [])[:1]


LIST, FLOOD, CRASH, REMOVED, PACED, SPILL, STOPPED = range(1, 8)
DOCTORINGS: list[tuple[Callable[..., object], Callable[[list[Json]], object]]] = [
    (judge.a_submission_is_one_run, lambda e: last_list(e).append(last_list(e)[0] | {"run": 99})),
    (judge.a_submission_is_one_run, lambda e: e.append(e[0] | {"reply": {"run": 99}})),
    (judge.a_confirmed_run_is_never_lost, lambda e: last_list(e).pop(0)),
    (judge.tasks_saved_never_falls, lambda e: add_to(pick(e, "ps", LIST)["reply"], "tasks_saved", 1)),
    (judge.stored_work_outlasts_its_cluster_unless_it_is_torn, go_on_from_less),
    (judge.an_end_is_final, lambda e: last_list(e)[0].update(state="running")),
    *(
        (judge.results_are_bit_identical_with_right_stamps, doctor)
        for doctor in (
            lambda e: pick(e, "fetch", LIST)["folder"]["tiles"][2].update(stamp="0" * 16),
            lambda e: pick(e, "fetch", LIST)["folder"]["tiles"][2].update(xxh3="0" * 32),
            lambda e: add_to(pick(e, "fetch", LIST)["folder"]["tiles"][2], "version", 1),
            lambda e: add_to(pick(e, "fetch", LIST)["folder"]["tiles"][2], "node", 1),
            lambda e: pick(e, "fetch", LIST)["folder"]["tiles"].pop(),
            lambda e: pick(e, "fetch", FLOOD)["folder"]["files"].update({"max_depth.tif": "0" * 64}),
            lambda e: add_to(pick(e, "fetch", FLOOD)["folder"]["report"], "steps", 1),
            lambda e: pick(e, "fetch", PACED)["folder"]["report"].pop("branches"),
            lambda e: pick(e, "fetch", SPILL)["folder"]["files"].update({"data/3.bin": "0" * 64}),
        )
    ),
    (judge.each_printed_line_is_shown_once_and_in_order, lambda e: printed(e).extend(printed(e))),
    (judge.each_printed_line_is_shown_once_and_in_order, lambda e: printed(e).reverse()),
    (judge.copies_are_in_different_zones, put_in_one_zone),
    (judge.copies_are_on_different_machines, lambda e: put_on_one_machine(pick(e, "ps", LIST)["reply"])),
    (judge.at_a_count_of_0_a_stopped_runs_save_is_on_the_disks, lambda e: pick(e, "disks", STOPPED)["saves"].clear()),
    (judge.at_a_count_of_0_a_stopped_runs_save_is_on_the_disks, lambda e: lose_a_copy(pick(e, "disks", STOPPED))),
    (judge.a_fetch_exits_with_the_runs_code, lambda e: pick(e, "fetch", CRASH).update(code=2)),
    (
        judge.results_are_lost_only_while_their_machines_are_down,
        lambda e: last_list(e)[0].update(state="lost", error="Bring back m1"),
    ),
    (judge.nothing_is_left_behind, lambda e: e[-1]["found"].append("runs/1")),
    (judge.a_run_ends_badly_only_for_its_own_reason, lambda e: last_list(e)[0].update(state="failed", exit_code=None)),
    (judge.only_a_complete_run_leaves_a_result, lambda e: pick(e, "fetch", CRASH)["folder"].update(files={"a": ""})),
    (judge.stalls_and_losses_name_the_tiles, lambda e: pick(e, "ps", LIST)["reply"].update(state="stalled")),
    (judge.a_run_ends_badly_only_for_its_own_reason, lambda e: last_list(e)[0].update(state="cancelled")),
    (judge.a_run_ends_badly_only_for_its_own_reason, lambda e: last_list(e)[0].update(state="failed", exit_code=3)),
    (judge.only_the_owner_cancels_or_removes, lambda e: next(it for it in e if it["op"] == "rm").update(code=0)),
    (judge.a_removed_run_stays_removed, lambda e: last_list(e).append(pick(e, "ps", REMOVED)["reply"])),
    (judge.bounds_hold, lambda e: add_to(pick(e, "fetch", LIST)["folder"]["report"], "peak_memory_bytes", 1 << 20)),
    (judge.after_the_faults_it_ends_and_can_be_fetched, lambda e: e.remove(pick(e, "fetch", FLOOD))),
]


def honest_record(cluster: StandIn) -> list[Json]:
    cluster.until_whole()
    ana = cluster.client("ana", patience=300)
    for run, kind in enumerate(["tasks", "flood", "crash", "rust"], 1):
        ana.submit(
            f"s-{run}", {"kind": kind, "seed": 1, "options": {"nodes": 3, "memory": (1 if run == LIST else 64) << 20}}
        )
        ana.fetch(run, "wait")
        ana.about("ps", run)
    for run, kind in [(PACED, "paced-rust"), (SPILL, "spill")]:
        ana.submit(f"s-{run}", jobs.draw(random.Random(1), kind))
        ana.logs(run)
    # The nodes own more than they ever held in memory, so the list does spill.
    report = ana.fetch(SPILL)["folder"]["report"]
    assert report["tiles"] * jobs.SPILL_TILE / report["nodes"] > report["peak_memory_bytes"]
    brake = cluster.folder / "watched" / "brake"
    brake.mkdir(parents=True)
    ring = {"kind": "ring", "rounds": 1000, "free": 10, "watched": str(brake.parent)}
    ana.submit(f"s-{STOPPED}", ring | {"options": {"nodes": 3, "save-every": 0.3}})
    wait_for("a save", lambda: ana.about("ps", STOPPED)["reply"]["tasks_saved"])
    ana.about("cancel", STOPPED)
    cluster.client("ben").about("rm", LIST)
    ana.about("rm", REMOVED)
    modelers.close(ana, "s")
    nemesis.clear_up(cluster)
    return record.load(cluster.record.path)


def test_the_judge_passes_an_honest_record_and_catches_each_doctoring(cluster: StandIn, build: Build) -> None:
    honest = honest_record(cluster)
    assert judge.judge(honest, build).broken == {}
    assert {promise for promise, _ in DOCTORINGS} == {*judge.PROMISES, *judge.PROMISES_OF_ALL_RUNS}
    for promise, doctor in DOCTORINGS:
        doctor(events := copy.deepcopy(honest))
        assert promise.__name__ in judge.judge(events, build).broken


def test_the_table_of_promises_names_real_tests_and_every_rule() -> None:
    rows = [row for row in (ROOT / "checker/README.md").read_text().splitlines() if row.startswith("|")]
    cited = {name for row in rows for name in re.findall(r"`(\w+)`", row.split("|")[2])}
    sources = [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("checker/**/*.py"), *ROOT.glob("python/tests/*.py")]
    defined = {name for path in sources for name in re.findall(r"(?:fn|def) (\w+)", path.read_text())}
    assert cited - defined == set()
    assert {promise.__name__ for promise, _ in DOCTORINGS} - cited == set()
