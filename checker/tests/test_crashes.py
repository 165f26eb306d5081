"""Processes and machines that die or freeze, at the worst moments."""

import os
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from ..lists import Json
from ..network import AGENT_PORT, Network
from ..stand_in import StandIn, is_alive, send, wait_for
from .trial import Trial, machine_of, trial

# With this, a frozen process holds things up for as long as a test needs.
PATIENT = "--silence=600"
RECOVERIES = pytest.mark.parametrize("recovery", ["replay", "roll-back"])
VICTIMS = pytest.mark.parametrize("victim", ["owner", "leader", "all"])


def restarted(view: Json, node: Json) -> bool:
    return bool(view["nodes"][node["node"]]["incarnation"] > node["incarnation"])


def test_a_killed_node_restarts_and_then_its_machine_is_lost_for_good(cluster: StandIn) -> None:
    with trial(cluster) as run:
        owner, _ = run.pair()
        send([owner["pid"]], signal.SIGKILL)
        run.until_saved(lambda view: restarted(view, owner))
        cluster.wipe(machine_of(owner))
        run.until_saved_without(machine_of(owner))


def test_with_three_copies_an_owner_and_a_backup_may_be_lost_together(cluster: StandIn) -> None:
    with trial(cluster, {"copies": 3}, load=False) as run:
        lost = [machine_of(node) for node in run.pair()]
        cluster.wipe(*lost)
        run.until_saved_without(*lost)


@pytest.mark.parametrize("copies", [2, 3])
def test_a_small_run_keeps_its_copies_apart_though_its_machines_have_most_room(cluster: StandIn, copies: int) -> None:
    cluster.cores = dict.fromkeys(cluster.all[copies:], 8)
    with trial(cluster, {"nodes": copies, "copies": copies}, load=False) as run:
        lost = machine_of(run.until_saved()["nodes"][0])
        cluster.wipe(lost)
        assert len({node["machine"] for node in run.until_saved_without(lost)["nodes"]}) == copies


def test_an_owner_and_its_backup_are_drained_at_once_and_then_lost_with_a_third_machine(cluster: StandIn) -> None:
    with trial(cluster) as run, ThreadPoolExecutor() as pool:
        admin, drained = cluster.client("admin", patience=300), [machine_of(node) for node in run.pair()]
        assert list(pool.map(lambda machine: admin.ask("cluster drain", f"m{machine}")["code"], drained)) == [0, 0]
        lost = [*drained, cluster.leader()]
        cluster.wipe(*lost)
        run.until_saved_without(*lost)


def test_a_paused_node_is_replaced_and_does_not_live_on(cluster: StandIn) -> None:
    with trial(cluster) as run:
        owner, _ = run.pair()
        # Unlike its number, this can't pass to another process. It becomes readable when the process has ended.
        with os.fdopen(os.pidfd_open(owner["pid"]), "rb", buffering=0) as process:
            send([owner["pid"]], signal.SIGSTOP)
            run.until_saved(lambda view: restarted(view, owner))
            assert select.select([process], [], [], 0)[0], Path(f"/proc/{owner['pid']}/status").read_text()


def test_a_paused_machine_is_replaced_and_wakes_to_no_effect(cluster: StandIn) -> None:
    with trial(cluster) as run:
        owner, _ = run.pair()
        cluster.pause(machine_of(owner))
        run.until_saved_without(machine_of(owner))
        cluster.wake(machine_of(owner))
        wait_for("the woken node to end", lambda: not is_alive(owner["pid"]))
        run.until_saved()


def test_the_leader_is_lost_with_its_disk_and_returns_empty(cluster: StandIn) -> None:
    with trial(cluster) as run:
        leader = cluster.leader()
        cluster.wipe(leader)
        run.until_saved_without(leader)
        cluster.until_whole()


def test_everything_is_killed_at_once_and_again_while_it_resumes(cluster: StandIn) -> None:
    with trial(cluster) as run:
        run.gate.mkdir()
        for _ in range(2):
            cluster.kill(*cluster.all)
            cluster.start(*cluster.all)
            run.until("the nodes' restart", lambda view: view["state"] == "recovering")
        run.gate.rmdir()
        run.until_saved()


def test_all_lose_power_just_after_a_save_a_submission_and_a_completion(powered: StandIn) -> None:
    cluster = powered

    def black_out() -> None:
        cluster.kill(*cluster.all)
        cluster.start(*cluster.all)

    with trial(cluster) as run:
        unsynced = cluster.reach(0).with_name("unsynced")
        unsynced.write_text("this shows that the power loss is real")
        black_out()
        assert not unsynced.exists() or not unsynced.read_text()
        run.until_saved()
        cho = cluster.client("cho", patience=300)
        number = cho.submit("trial-0", {"kind": "flood", "seed": 1, "options": {"nodes": 3}})["reply"]["run"]
        black_out()
        assert cho.ask("wait", str(number))["code"] == 0
        black_out()
        run.until_saved()


@pytest.mark.parametrize("victim", ["owner", "backup", "all"])
def test_a_machine_is_lost_during_a_save(cluster: StandIn, victim: str) -> None:
    cluster.options.append(PATIENT)
    with trial(cluster) as run:
        owner, backup = run.pair()
        waiting = {node["node"] for node in run.looks[-1][0]["nodes"] if backup["node"] in node["backups"]}

        def half_done(view: Json) -> bool:
            saving = {node["node"] for node in view["nodes"] if node["saving"]}
            return bool(saving) and saving <= waiting | {backup["node"]}

        def freeze() -> bool:
            """A node that is frozen just as the coordinator asks it something keeps the next save from starting."""
            send([backup["pid"]], signal.SIGSTOP)
            give_up = time.monotonic() + 20
            if half_done(run.until("a look", lambda view: half_done(view) or time.monotonic() > give_up)):
                return True
            send([backup["pid"]], signal.SIGCONT)
            run.until_saved()
            return False

        assert any(freeze() for _ in range(3)), "no save waits only for the frozen backup"
        if victim == "all":
            cluster.kill(*cluster.all)
        else:
            cluster.wipe(machine_of(owner if victim == "owner" else backup))
        cluster.wake(*cluster.all)
        cluster.start(*cluster.all)
        run.until_saved()


@RECOVERIES
def test_more_is_lost_during_a_recovery(cluster: StandIn, recovery: str) -> None:
    with trial(cluster, {"recovery": recovery}) as run:
        owner, backup = run.pair()
        run.gate.mkdir()
        cluster.wipe(machine_of(owner))
        view = run.until("a restart", lambda view: restarted(view, owner) and view["nodes"][owner["node"]]["pid"])
        assert view["state"] == "recovering"
        # These are the replacement, the holder of the only copy, and whoever directs the recovery. Their disks stay.
        cluster.kill(machine_of(view["nodes"][owner["node"]]), machine_of(backup), cluster.leader())
        cluster.start(*cluster.all)
        run.gate.rmdir()
        run.until_saved()


@VICTIMS
def test_a_machine_is_lost_during_the_final_collection(cluster: StandIn, victim: str) -> None:
    cluster.options.append(PATIENT)
    cluster.cores = {3: 0, 4: 0}
    with trial(cluster, {"copies": 3}, load=False) as run:
        owner, _ = run.pair()
        # These two run no nodes. A part's second copy goes to a machine that does, but most third ones go there.
        cluster.pause(*cluster.cores)
        run.release()
        until_taken(run, owner)
        lose(cluster, victim, owner)


@VICTIMS
def test_a_machine_is_lost_while_a_part_has_one_copy(cluster: StandIn, net: Network, victim: str) -> None:
    cluster.options.append(PATIENT)
    with trial(cluster, load=False) as run:
        leader = cluster.leader()
        owner = next(node for node in run.until_saved()["nodes"] if machine_of(node) != leader)
        # Its agent still reaches the leader, but no other can copy from it.
        net.block_ports(machine_of(owner), str(AGENT_PORT))
        run.release()
        part = until_taken(run, owner).read_bytes()

        def holders() -> list[int]:
            files = ((n, file) for n in cluster.all for file in (cluster.reach(n) / "files/v1").iterdir())
            return [n for n, file in files if file.stat().st_size == len(part) and file.read_bytes() == part]

        assert wait_for("the part to be held", holders) == [machine_of(owner)]
        run.until("an answer", lambda view: view["state"] == "running")
        lose(cluster, victim, owner)
        cluster.heal()
        ended = run.until("its end", lambda view: view["state"] == "complete")
        assert victim != "owner" or ended["recoveries"], "the part was not made again"


def until_taken(run: Trial, node: Json) -> Path:
    part = Path(node["dir"]) / "part"
    run.until("a part that its agent has taken", lambda _: part.exists() and part.stat().st_nlink > 1)
    return part


def lose(cluster: StandIn, victim: str, owner: Json) -> None:
    if victim == "all":
        cluster.kill(*cluster.all)
    else:
        cluster.wipe(cluster.leader() if victim == "leader" else machine_of(owner))
    cluster.wake(*cluster.all)
    cluster.start(*cluster.all)
