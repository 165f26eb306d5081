"""Saves beside links and disks that are slow, or have been."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from .. import lists
from ..client import ENDED
from ..lists import Json
from ..network import Network
from ..stand_in import StandIn, wait_for
from .trial import machine_of

FLOOD = """terrain = { seed = 7, rows = 1024, cols = 1024, cell_m = 20 }
duration_s = 1200000
rain_mm_h = 40
snapshot_every_s = 300
snapshots = ["depth", "velocity"]
"""


def submit(cluster: StandIn, *words: str) -> None:
    cluster.cores = dict.fromkeys(cluster.all, 1)
    cluster.until_whole()
    asked = cluster.client("ana", patience=300).ask("submit", "--json", *words, cwd=cluster.folder)
    assert asked["code"] == 0, asked["said"]


def submit_updates(cluster: StandIn, nodes: int, tiles: int) -> None:
    """Each node keeps updating tiles of 8 MiB of its own, so that only saves use the network."""
    lines: list[Json] = [{"tile": f"t{n}", "bytes": 8 << 20, "group": n} for n in range(tiles)]
    lines += [{"task": "mix", "update": [f"t{turn % tiles}"], "sleep_us": 200_000} for turn in range(40_000)]
    (cluster.folder / "list.jsonl").write_text(lists.text(lines))
    submit(cluster, f"--nodes={nodes}", "--save-every=2", "--stall-timeout=20", "tasks", "list.jsonl")


def until(cluster: StandIn, what: str, wanted: Callable[[Json], object]) -> Json:
    def probe() -> Json | None:
        view: Json | None = cluster.client("ana").about("ps", 1)["reply"]
        assert not view or view["state"] not in ENDED, view["error"]
        return view if view and wanted(view) else None

    return wait_for(what, probe)


def cap(net: Network, machine: int, megabits: int) -> None:
    """Both ways, with a short queue."""
    limit = f"root tbf rate {megabits}mbit burst 128k latency 50ms"
    net.impair(f"tc qdisc replace dev to{machine} {limit}", f"tc qdisc del dev to{machine} root")
    net.shell(f"tc qdisc replace dev eth0 {limit}", machine)


def lift(net: Network, *machines: int) -> None:
    net.mend()
    for machine in machines:
        net.shell("tc qdisc del dev eth0 root", machine)


def test_saves_are_quick_again_after_the_network_was_jammed(cluster: StandIn, net: Network) -> None:
    submit_updates(cluster, nodes=4, tiles=32)
    until(cluster, "some saves", lambda view: view["saves"] >= 3)
    for machine in cluster.all:
        cap(net, machine, 2)
    # The length of the fault.
    time.sleep(10)
    lift(net, *cluster.all)
    before = until(cluster, "an answer", lambda _: True)["saves"]
    until(cluster, "later saves", lambda view: view["saves"] >= before + 6)


def test_a_stopped_runs_save_outlasts_a_notice_to_both_partners_of_a_slow_link(cluster: StandIn, net: Network) -> None:
    # A part takes 54 s on the slow link.
    cluster.options.append("--notice=45")
    submit_updates(cluster, nodes=3, tiles=24)
    view = until(cluster, "a save", lambda view: view["tasks_saved"] > 24 and not view["short_of_copies"])
    ana, leader = cluster.client("ana"), cluster.leader()
    assert ana.ask("cancel", "--json", "1")["code"] == 0
    cluster.until_whole()
    slow, *going = sorted((machine_of(node) for node in view["nodes"]), key=lambda machine: machine == leader)
    cap(net, slow, 10)
    cluster.give_notice(*going)
    cluster.until_notices_are_over()
    cluster.wipe(*going)
    lift(net, slow)
    cluster.until_whole()
    assert ana.ask("resume", "--json", "1")["code"] == 0
    done = view["tasks_done"] + 100
    until(cluster, "the run to go on", lambda later: later["state"] == "running" and later["tasks_saved"] > done)


def test_a_flood_with_snapshots_goes_on_saving_beside_a_slow_disk(
    cluster: StandIn, monkeypatch: pytest.MonkeyPatch
) -> None:
    library, source = cluster.folder / "slow_sync.so", Path(__file__).parents[1] / "slow_sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    usual = cluster.environment
    monkeypatch.setattr(
        cluster, "environment", lambda n: usual(n) | {"LD_PRELOAD": str(library), "SLOW_FOLDER": str(cluster.disk(n))}
    )
    (cluster.folder / "flood.toml").write_text(FLOOD)
    submit(cluster, "--nodes=4", "--save-every=2", "flood", "flood.toml")
    slow = machine_of(until(cluster, "a save", lambda view: view["tasks_saved"] > 1000)["nodes"][0])
    cluster.disk(slow).with_suffix(".slow").touch()
    before = until(cluster, "an answer", lambda _: True)["saves"]
    until(cluster, "later saves", lambda view: view["saves"] >= before + 6)
