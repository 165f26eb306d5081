"""Disks that are old, damaged or full."""

import contextlib
import shutil
import signal
from pathlib import Path

import pytest

from ..network import Network
from ..stand_in import StandIn, damage, send
from .trial import machine_of, trial


def test_an_owners_old_disk_is_put_back_and_then_its_backups_is_lost(cluster: StandIn) -> None:
    with trial(cluster) as run:
        machine = machine_of(run.pair()[0])
        image = cluster.copy_disk(machine)
        run.until_saved()
        cluster.put_back(machine, image)
        cluster.until_whole()
        run.until_saved()
        cluster.wipe(machine_of(run.pair()[1]))
        run.until_saved()


@pytest.mark.parametrize("pattern", ["*.tiles", "*.manifest", "*"])
def test_one_machines_files_are_damaged_while_all_are_down(cluster: StandIn, pattern: str) -> None:
    with trial(cluster) as run:
        machine = machine_of(run.pair()[0])
        cluster.kill(*cluster.all)
        files = [path for path in cluster.disk(machine).rglob(pattern) if path.is_file()]
        assert files
        # A file may have several names, and a second flip would mend it.
        for path in {path.stat().st_ino: path for path in files}.values():
            damage(path)
        cluster.start(*cluster.all)
        run.until_saved()


def test_with_both_copies_damaged_the_run_fails_naming_the_tile(cluster: StandIn) -> None:
    with trial(cluster, {"stall-timeout": 3}, load=False, may_exit_with=3) as run:
        owner, backup = run.pair()
        cluster.kill(*cluster.all)
        for node in (owner, backup):
            damage(Path(node["dir"]) / f"saves/{owner['node']}.tiles")
        cluster.start(*cluster.all)
        view = run.until("its failure", lambda view: view["state"] == "failed")
        assert view["missing_tiles"] == [f"t{owner['node']}"]


def test_an_owner_and_its_backup_both_get_old_disks_and_the_run_never_goes_back(cluster: StandIn) -> None:
    with trial(cluster, {"stall-timeout": 3}, load=False, may_exit_with=3) as run:
        owner, backup = run.pair()
        images = {machine: cluster.copy_disk(machine) for machine in map(machine_of, (owner, backup))}
        for _ in range(2):
            run.until_saved()
        cluster.kill(*images)
        for machine, image in images.items():
            cluster.put_back(machine, image)
        cluster.start(*images)
        view = run.until("its failure", lambda view: view["state"] == "failed")
        assert f"t{owner['node']}" in view["missing_tiles"]


def test_a_run_completes_though_the_leaders_disk_hangs(powered: StandIn) -> None:
    with trial(powered) as run:
        machine = powered.leader()
        with powered.volumes[machine].frozen():
            run.until_saved_without(machine)
            run.release()
            run.until("its end, before the disk thaws", lambda view: view["state"] == "complete")


def test_a_disk_is_emptied_under_its_running_agent(cluster: StandIn) -> None:
    with trial(cluster) as run:
        owner, _ = run.pair()
        frozen = cluster.pause(machine_of(owner))
        shutil.rmtree(cluster.disk(machine_of(owner)))
        send(frozen, signal.SIGCONT)
        run.until_saved(lambda view: view["nodes"][owner["node"]]["incarnation"] > owner["incarnation"])
        cluster.until_whole()


def test_a_voter_from_an_old_image_does_not_outvote_the_silent_ones_that_remember(powered: StandIn) -> None:
    cluster = powered
    cluster.until_whole()
    leader, witness, restored, *unaware = ((cluster.leader() + step) % 5 for step in range(5))
    image = cluster.volumes[restored].copy()
    cluster.cut(unaware)
    ana = cluster.client("ana", patience=300)
    run = ana.submit("old-0", {"kind": "rust", "seed": 1, "options": {"nodes": 2}})["reply"]["run"]
    cluster.kill(leader, witness, restored)
    cluster.volumes[restored].boot(image)
    cluster.heal()
    cluster.start(restored)
    # Three of five are up, and none of them has heard of the run. This waits out twice the voters' grace.
    assert cluster.client("ana", patience=20).about("ps", run)["code"] == 1
    cluster.start(leader, witness)
    assert ana.fetch(run, "wait")["code"] == 0


def small_disks(cluster: StandIn, net: Network) -> None:
    for machine in cluster.all:
        cluster.disk(machine).mkdir(parents=True)
        net.shell(f"mount -t tmpfs -o mode=755 tmpfs '{cluster.disk(machine)}'")


def fill(cluster: StandIn, net: Network, machine: int) -> None:
    """Shrinks a disk to what it holds, and takes the room that is left."""
    disk, frozen = cluster.disk(machine), cluster.pause(machine)
    size = shutil.disk_usage(net.inside(disk)).used + (16 << 20)
    net.shell(f"mount -o remount,size={size} '{disk}'")
    with contextlib.suppress(OSError):
        net.inside(disk / "filler").write_bytes(bytes(32 << 20))
    assert shutil.disk_usage(net.inside(disk)).free == 0
    send(frozen, signal.SIGCONT)


@pytest.mark.parametrize("victim", ["owner", "leader"])
def test_a_machines_disk_fills_for_good(cluster: StandIn, net: Network, victim: str) -> None:
    small_disks(cluster, net)
    with trial(cluster) as run:
        fill(cluster, net, cluster.leader() if victim == "leader" else machine_of(run.pair()[0]))
        for _ in range(3):
            run.until_saved()


def test_the_registry_comes_back_after_most_followers_disks_were_full(cluster: StandIn, net: Network) -> None:
    small_disks(cluster, net)
    cluster.until_whole()
    leader = cluster.leader()
    followers = [(leader + step) % 5 for step in (1, 2, 3)]
    for machine in followers:
        # The registry would go on in its reserve.
        for name in ("reserve", "reserve.2"):
            net.inside(cluster.disk(machine) / "registry" / name).unlink()
        fill(cluster, net, machine)
    # Each of these adds to the registry's log, whose last page has some room left.
    admin = cluster.client("admin", patience=2)
    assert any(admin.ask("cluster undrain", "m0")["code"] for _ in range(1000))
    for machine in followers:
        net.shell(f"mount -o remount,size=50% '{cluster.disk(machine)}'")
    assert cluster.client("admin", patience=120).ask("cluster undrain", "m0")["code"] == 0


def test_all_disks_are_full_for_a_while(cluster: StandIn, net: Network) -> None:
    small_disks(cluster, net)
    with trial(cluster, load=False) as run:
        for machine in cluster.all:
            fill(cluster, net, machine)
        unsent = cluster.client("ben", patience=8).submit(
            "trial-full", job := {"kind": "flood", "seed": 1, "options": {}}
        )
        assert unsent["code"] == 1
        for machine in cluster.all:
            net.shell(f"mount -o remount,size=50% '{cluster.disk(machine)}'")
        run.until_saved()
        ben = cluster.client("ben", patience=300)
        ben.fetch(ben.submit("trial-full", job)["reply"]["run"], "wait")
