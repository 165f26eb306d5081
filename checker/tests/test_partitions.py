"""Machines that are up and can't reach each other. Packets vanish without a reset, as on a real network."""

from pathlib import Path

import pytest

from ..network import AGENT_PORT, Network
from ..stand_in import StandIn, wait_for
from .trial import NODES, ROUNDS, machine_of, trial

pytestmark = pytest.mark.usefixtures("net")


@pytest.mark.parametrize("way", ["both ways", "mute", "deaf"])
def test_an_owner_that_is_cut_off_goes_on_from_its_backup(cluster: StandIn, way: str) -> None:
    with trial(cluster) as run:
        machine = machine_of(run.pair()[0])
        side = set(cluster.all) - {machine} if way == "deaf" else {machine}
        cluster.cut(side, one_way=way != "both ways")
        run.until_saved_without(machine)
        run.release()
        run.until("its end, before the network heals", lambda view: view["state"] == "complete")
        cluster.heal()


def test_an_owner_that_can_not_reach_only_its_backup_still_gets_saved(cluster: StandIn) -> None:
    with trial(cluster) as run:
        owner, backup = run.pair()
        cluster.cut([machine_of(owner)], [machine_of(backup)])
        for _ in range(2):
            run.until_saved()


def test_a_run_completes_though_one_agents_port_is_shut_for_good(cluster: StandIn, net: Network) -> None:
    """That agent still reaches the leader, but nobody can get its nodes' results from it."""
    with trial(cluster) as run:
        net.block_ports((cluster.leader() + 1) % 5, str(AGENT_PORT))
        run.release()
        run.until("its end, before the network heals", lambda view: view["state"] == "complete")
        cluster.heal()


def test_with_an_owner_and_its_backup_cut_off_the_run_stalls_naming_tiles_until_they_return(cluster: StandIn) -> None:
    with trial(cluster) as run:
        owner, backup = run.pair()
        cluster.cut(map(machine_of, (owner, backup)))
        run.until("a stall", lambda view: view["state"] == "stalled" and f"t{owner['node']}" in view["missing_tiles"])
        cluster.heal()
        run.until_saved()


def test_with_an_owner_and_its_backup_cut_off_for_good_the_run_stops_with_no_result(cluster: StandIn) -> None:
    with trial(cluster, {"stall-timeout": 3}, load=False, may_exit_with=3) as run:
        owner, backup = run.pair()
        cluster.cut(map(machine_of, (owner, backup)))
        run.until("its failure", lambda view: view["state"] == "failed")
        fetched = run.client.fetch(run.run)
        assert (fetched["code"], fetched["folder"]["tiles"]) == (3, None)
        assert f"t{owner['node']}" in fetched["folder"]["report"]["missing_tiles"]
        assert f"t{owner['node']}" in fetched["said"]
        cluster.heal()


def kept(disk: Path) -> set[Path]:
    return set(disk.glob("files/v1/*")) | set(disk.glob("runs/*/*/saves/*.tiles"))


def test_a_minority_with_the_leader_and_a_whole_run_completes_and_deletes_nothing(cluster: StandIn) -> None:
    """The minority holds every node of the run, so it can compute all the tasks. It must not act on that."""
    # Only the machines of the minority can take nodes, and a file that seems unneeded is deleted at once.
    cluster.options.append("--keep-files=1")
    cluster.until_whole()
    minority = [cluster.leader(), (cluster.leader() + 1) % 5]
    cluster.cores = {machine: 0 for machine in cluster.all if machine not in minority}
    cluster.kill(*cluster.cores)
    with trial(cluster, load=False) as run:
        wait_for("a leader among the two", lambda: lead_from(cluster, minority))
        ben = cluster.client("ben", on=minority[0], patience=4)
        old = cluster.client("ben").submit("trial-old", {"kind": "rust", "seed": 1, "options": {"nodes": 2}})
        old_run = old["reply"]["run"]
        assert cluster.client("ben").fetch(old_run, "wait")["code"] == 0
        assert set(map(machine_of, run.until_saved()["nodes"])) == set(minority)
        before = {path for machine in minority for path in kept(cluster.disk(machine))}
        before = {path for path in before if f"/runs/{old_run}/" not in str(path)}

        cluster.cut(minority)
        run.release()
        wait_for("the last task", lambda: f" {NODES * ROUNDS}\n" in run.executed.read_text())
        ana = cluster.client("ana", on=minority[1], patience=4)
        tries = [ben.about("rm", old_run), ana.fetch(run.run, "wait"), ana.about("ps", run.run)]
        assert [(event["code"], event["reply"]) for event in tries] == [(1, None)] * 3
        assert all(path.exists() for path in before)
        assert run.until("a stall", lambda view: view["state"] == "stalled")["missing_tiles"]
        cluster.heal()


def lead_from(cluster: StandIn, machines: list[int]) -> bool:
    """Restarts the leader unless it is one of `machines`, which makes for a new election."""
    if (leader := cluster.leader()) not in machines:
        cluster.kill(leader)
        cluster.leader()
        cluster.until_whole()
    return leader in machines
