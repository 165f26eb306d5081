"""Seeded faults for a stand-in cluster. Every run must complete under them, which take one disk or zone at a time."""

import contextlib
import filecmp
import os
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import disks, modelers
from .client import Client
from .stand_in import MODELERS, StandIn, send, wait_for

# With this, agents delete the files that they take for unneeded while the faults go on.
KEEP_FILES = "--keep-files=3"


class Nemesis:
    def __init__(self, cluster: StandIn, seed: str) -> None:
        self.cluster, self.dice = cluster, random.Random(f"{seed} nemesis")

    def deck(self) -> list[Callable[..., None]]:
        deck: list[Callable[..., None]] = [self.kill_node, self.pause_node, self.kill_machine, self.pause_machine]
        deck += [self.kill_leader, self.kill_all, self.wipe, self.old_disk, self.notice, self.notice_all]
        deck += [self.split, self.isolate_leader, self.one_way, self.cut_link] if self.cluster.network else []
        deck += [self.skew] * 2 if self.cluster.faketime else []
        if self.cluster.zones:
            return [*deck, self.notice_zone, self.kill_zone, self.wipe_zone, self.wipe_zone]
        return deck + [self.destroy] * (len(self.cluster.all) > 5)

    def rage(self, is_over: Callable[[], bool]) -> None:
        """Deals faults like cards from a deck, so that a short round has many kinds."""
        while True:
            deck = self.deck()
            for fault in self.dice.sample(deck, len(deck)):
                time.sleep(self.dice.uniform(0.5, 2.5))
                if is_over():
                    return
                machines = self.dice.sample(self.cluster.all, 2)
                self.cluster.note(fault.__name__, *machines)
                fault(*machines)
                self.cluster.heal()
                self.cluster.wake(*self.cluster.all)
                self.cluster.start(*self.cluster.all)

    def linger(self) -> None:
        """Some faults are over before the cluster acts on them, and some after."""
        time.sleep(self.dice.choice([0.2, 1, 3, 7]))

    def nodes(self) -> list[int]:
        agents = {agent.pid for agent in self.cluster.agents.values()}
        nodes = sorted(set(self.cluster.processes(*self.cluster.all)) - agents)
        return random.Random(self.dice.random()).sample(nodes, min(len(nodes), 2))

    def kill_node(self, *_: int) -> None:
        send(self.nodes(), signal.SIGKILL)

    def pause_node(self, *_: int) -> None:
        send(self.nodes(), signal.SIGSTOP)
        self.linger()

    def kill_machine(self, machine: int, _: int) -> None:
        self.cluster.kill(machine)
        self.linger()

    def pause_machine(self, machine: int, _: int) -> None:
        self.cluster.pause(machine)
        self.linger()

    def kill_leader(self, *_: int) -> None:
        self.kill_machine(self.cluster.leader(), 0)

    def kill_all(self, *_: int) -> None:
        self.cluster.kill(*self.cluster.all)

    def notice(self, *machines: int) -> None:
        self.cluster.give_notice(*machines)
        self.cluster.until_notices_are_over()
        self.linger()

    def notice_all(self, *_: int) -> None:
        self.notice(*self.cluster.all)

    def zone_of(self, machine: int) -> list[int]:
        return [n for n in self.cluster.all if self.cluster.zones[n] == self.cluster.zones[machine]]

    def notice_zone(self, machine: int, _: int) -> None:
        self.notice(*self.zone_of(machine))

    def kill_zone(self, machine: int, _: int) -> None:
        self.cluster.kill(*self.zone_of(machine))
        self.linger()

    def wipe_zone(self, machine: int, _: int) -> None:
        """Takes the cluster at its word."""
        self.until_all_has_two_copies()
        wait_for("any zone to be dispensable", lambda: (self.cluster.status() or {}).get("any_zone_may_go"))
        self.cluster.wipe(*self.zone_of(machine))
        self.linger()
        self.until_all_has_two_copies()

    def until_all_has_two_copies(self) -> None:
        def safe() -> bool:
            runs = self.cluster.client("admin").ask("ps", "--json")["reply"]
            shaky = ("starting", "recovering", "stalled")
            return runs is not None and not any(
                run["state"] in shaky or (run["state"] == "running" and run["short_of_copies"]) for run in runs
            )

        self.cluster.until_whole()
        wait_for("two copies of every save", safe)
        disks.look(self.cluster)

    def wipe(self, machine: int, _: int) -> None:
        self.until_all_has_two_copies()
        self.cluster.wipe(machine)
        self.linger()
        self.until_all_has_two_copies()

    def destroy(self, machine: int, _: int) -> None:
        self.until_all_has_two_copies()
        self.cluster.wipe(machine)
        self.cluster.all.remove(machine)
        self.until_all_has_two_copies()

    def skew(self, machine: int, _: int) -> None:
        draft = self.cluster.folder / "clock"
        draft.write_text(self.dice.choice(["-400d", "-1h", "-30", "+30", "+1h", "+400d"]))
        draft.replace(self.cluster.clock(machine))

    def old_disk(self, machine: int, _: int) -> None:
        self.until_all_has_two_copies()
        image = self.cluster.copy_disk(machine)
        self.linger()
        self.until_all_has_two_copies()
        self.cluster.put_back(machine, image)
        self.until_all_has_two_copies()

    def split(self, *minority: int) -> None:
        self.cluster.cut(minority)
        self.linger()

    def isolate_leader(self, *_: int) -> None:
        self.split(self.cluster.leader())

    def one_way(self, machine: int, _: int) -> None:
        self.cluster.cut([machine], one_way=True)
        self.linger()

    def cut_link(self, one: int, other: int) -> None:
        self.cluster.cut([one], [other])
        self.linger()


class AgainstInputs(Nemesis):
    """For floods from tiles, whose nodes read their inputs from the machines that hold them."""

    def deck(self) -> list[Callable[..., None]]:
        return [self.rot_input, self.rot_input, self.kill_holders, self.wipe_holder, self.kill_machine]

    def copies_of_a_pack(self) -> dict[int, Path]:
        """The copies of one of the newest packs of tiles, by machine, if it has two or more and they are equal."""
        packs: dict[str, dict[int, Path]] = {}
        times, contents = {}, {}
        for machine in self.cluster.all:
            for path in self.cluster.reach(machine).glob("files/v1/*"):
                with contextlib.suppress(OSError), path.open("rb") as file:
                    if file.read(5) == b"ncols":
                        times[path.name], contents[path] = path.stat().st_mtime, file.read()
                        packs.setdefault(path.name, {})[machine] = path
        whole = [name for name, it in packs.items() if len(it) > 1 and len(set(map(contents.get, it.values()))) == 1]
        return packs[self.dice.choice(sorted(whole, key=times.__getitem__)[-3:])] if whole else {}

    def rot_input(self, *_: int) -> None:
        """Changes a height in every chunk of one copy, and has some nodes read their tiles again."""
        for path in list(self.copies_of_a_pack().values())[:1]:
            with contextlib.suppress(OSError):
                path.chmod(0o755)
                with path.open("r+b", buffering=0) as file:
                    sound = file.read()
                    os.pwrite(file.fileno(), sound.replace(b".11", b".99"), 0)
                    self.kill_node()
                    self.linger()
                    # If nobody has read this copy, the next fault must not take the only sound one.
                    os.pwrite(file.fileno(), sound, 0)

    def kill_holders(self, *_: int) -> None:
        self.cluster.kill(*self.copies_of_a_pack())
        self.linger()

    def wipe_holder(self, *_: int) -> None:
        for machine in list(self.copies_of_a_pack())[:1]:
            self.wipe(machine, 0)


def round_of(
    cluster: StandIn, seed: str, load: Callable[[list[Client]], None], seconds: float, foe: type[Nemesis] = Nemesis
) -> None:
    """The modelers work under faults for at most `seconds`, and finish in peace. It is all in the cluster's record."""
    cluster.until_whole()
    clients = [cluster.client(who) for who in MODELERS]
    with ThreadPoolExecutor(1) as pool:
        work, until = pool.submit(load, clients), time.monotonic() + seconds
        foe(cluster, seed).rage(lambda: work.done() or time.monotonic() > until)
        work.result()
    modelers.close(clients[0], seed)
    clear_up(cluster)


def clear_up(cluster: StandIn) -> None:
    """Removes every run, and records the processes and the runs' files that outlast that."""
    cluster.until_whole()
    disks.look(cluster)
    for run in cluster.client("ana").list_runs()["reply"]:
        cluster.client(run["owner"]).about("rm", run["run"])

    def is_the_agents_own(path: Path) -> bool:
        """Each agent keeps one copy of its own executable, whatever runs there are."""
        with contextlib.suppress(OSError):
            return path.match("files/v1/*") and filecmp.cmp(path, cluster.build.command, shallow=False)
        return False

    def leftovers() -> list[str]:
        agents = {agent.pid for agent in cluster.agents.values()}
        found = [f"process {pid}" for pid in cluster.processes(*cluster.all) if pid not in agents]
        places = ["runs/*", "logs/*", *["files/v1/*"] * (KEEP_FILES in cluster.options)]
        paths = (path for n in cluster.all for place in places for path in cluster.reach(n).glob(place))
        return found + [str(path) for path in paths if not is_the_agents_own(path)]

    with contextlib.suppress(TimeoutError):
        wait_for("empty disks", lambda: not leftovers())
    cluster.record.add({"op": "search", "when": "after every run's removal", "found": leftovers()})
