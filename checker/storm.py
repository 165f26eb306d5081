"""Faults in waves, which overlap each other and the admin's work. Every run must still complete.

A wave takes at most one disk that is in use, and only if everything had two copies when the wave began.
"""

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from . import network
from .lists import Json
from .nemesis import Nemesis
from .stand_in import StandIn, damage, wait_for

Fault = Callable[[int, int], None]
NODE_PORTS = "32768-60999"


class Storm(Nemesis):
    def __init__(self, cluster: StandIn, seed: str) -> None:
        super().__init__(cluster, seed)
        self.admin, self.pool = cluster.client("admin"), ThreadPoolExecutor()
        self.errands: list[Future[Json]] = []
        # The machine that is being emptied in this wave, with the command that says when it is.
        self.emptied: tuple[int, Future[Json]] | None = None
        self.leader = 0

    def rage(self, is_over: Callable[[], bool]) -> None:
        while not is_over():
            self.wave()
            time.sleep(self.dice.uniform(0.5, 4))

    def linger(self) -> None:
        """A fault stays until its wave is over."""

    def notice(self, *machines: int) -> None:
        self.cluster.give_notice(*machines)

    def harmless(self) -> list[Fault]:
        faults: list[Fault] = [self.kill_node, self.pause_node, self.kill_machine, self.pause_machine]
        faults += [self.kill_leader, self.pause_leader, self.reboot, self.reboot_all, self.move, self.move, self.notice]
        if self.cluster.network:
            faults += [self.split, self.isolate_leader, self.one_way, self.deafen, self.cut_link]
            faults += [self.slow_link, self.reset, self.block_agent, self.block_nodes]
            faults += [self.lossy_link] * network.can_lose_packets()
        return faults + [self.skew] * bool(self.cluster.faketime)

    def wave(self) -> None:
        faults = self.dice.sample(self.harmless(), self.dice.randint(2, 3))
        chores: list[Fault] = [self.drain, self.leave]
        losses: list[Fault] = [self.wipe, self.old_disk, self.rot]
        faults += [self.dice.choice(kind) for kind in (chores, losses) if self.dice.random() < 0.5]
        self.dice.shuffle(faults)
        plan = [(fault, self.dice.sample(self.cluster.all, 2)) for fault in faults]
        for fault, (machine, _) in plan:
            if fault == self.old_disk:
                self.image = self.cluster.copy_disk(machine)
        if set(faults) & set(losses):
            self.until_all_has_two_copies()
        self.leader = self.cluster.leader()
        for fault, (machine, other) in plan:
            self.cluster.note(fault.__name__, machine, other)
            fault(machine, other)
            time.sleep(self.dice.choice([0, 0.1, 0.5, 1.5, 3, 6]))
            self.switch_off_if_empty()
        self.calm()

    def calm(self) -> None:
        cluster = self.cluster
        ends: list[Callable[[], None]] = [cluster.heal]
        ends += [lambda: cluster.wake(*cluster.all), lambda: cluster.start(*cluster.all)]
        for end in self.dice.sample(ends, len(ends)):
            end()
            time.sleep(self.dice.choice([0, 0.5, 2]))
        cluster.until_notices_are_over()
        cluster.start(*cluster.all)
        cluster.note("calm")
        wait_for("a machine to be emptied", self.finish_emptying)
        while self.errands:
            self.errands.pop().result()
        wait_for("every machine to take work", self.take_back)

    def finish_emptying(self) -> bool:
        if self.emptied:
            self.cluster.start(*set(self.cluster.all) - {self.emptied[0]})
        self.switch_off_if_empty()
        return not self.emptied

    def take_back(self) -> bool:
        self.cluster.start(*self.cluster.all)
        machines = (self.cluster.status() or {"machines": []})["machines"]
        idle = [machine["name"] for machine in machines if machine["standing"] != "active"]
        for name in idle:
            self.admin.note(self.admin.ask("cluster undrain", name))
        return len(machines) == len(self.cluster.all) and not idle

    def switch_off_if_empty(self) -> None:
        """A machine that the cluster says it can do without loses its disk, on top of the wave's own loss."""
        if self.emptied and self.emptied[1].done():
            (machine, command), self.emptied = self.emptied, None
            if command.result()["code"] == 0 and command.result()["op"] == "cluster drain":
                self.cluster.note("wipe_drained", machine)
                self.cluster.wipe(machine)

    def errand(self, op: str, *words: str) -> Future[Json]:
        self.errands.append(self.pool.submit(lambda: self.admin.note(self.admin.ask(op, *words))))
        return self.errands[-1]

    def drain(self, machine: int, _: int) -> None:
        self.emptied = machine, self.errand("cluster drain", f"m{machine}")

    def leave(self, machine: int, _: int) -> None:
        self.emptied = machine, self.errand("cluster leave", f"m{machine}")

    def move(self, *_: int) -> None:
        hasty = self.cluster.client("admin", patience=1)
        for run in hasty.ask("ps", "--json", kill_after=2)["reply"] or []:
            if run["state"] in ("running", "recovering"):
                self.errand("move", str(run["run"]), str(run["run"] % run["node_count"]))

    def kill_leader(self, *_: int) -> None:
        self.cluster.kill(self.leader)

    def pause_leader(self, *_: int) -> None:
        self.cluster.pause(self.leader)

    def isolate_leader(self, *_: int) -> None:
        self.cluster.cut([self.leader])

    def reboot(self, *machines: int) -> None:
        self.cluster.kill(*machines)
        self.cluster.start(*machines)

    def reboot_all(self, *_: int) -> None:
        self.reboot(*self.cluster.all)

    def wipe(self, machine: int, _: int) -> None:
        self.cluster.wipe(machine)
        self.cluster.start(machine)

    def old_disk(self, machine: int, _: int) -> None:
        self.cluster.put_back(machine, self.image)
        self.cluster.start(machine)

    def rot(self, machine: int, _: int) -> None:
        """Damages the saves under running nodes. The disk then goes, since nothing shows when all is mended."""
        for path in self.cluster.reach(machine).glob("runs/*/*/saves/*"):
            with contextlib.suppress(OSError):
                damage(path)
        self.kill_node()
        time.sleep(2)
        self.wipe(machine, machine)

    @property
    def net(self) -> network.Network:
        assert self.cluster.network
        return self.cluster.network

    def deafen(self, machine: int, _: int) -> None:
        self.cluster.cut(set(self.cluster.all) - {machine}, [machine], one_way=True)

    def slow_link(self, machine: int, _: int) -> None:
        self.net.slow(machine, self.dice.choice([1, 5, 20]))

    def lossy_link(self, machine: int, _: int) -> None:
        self.net.lose(machine, self.dice.choice([3, 10, 30]))

    def reset(self, *machines: int) -> None:
        for machine in machines:
            self.net.reset(machine)

    def block_agent(self, machine: int, _: int) -> None:
        self.net.block_ports(machine, str(network.AGENT_PORT))

    def block_nodes(self, machine: int, _: int) -> None:
        self.net.block_ports(machine, NODE_PORTS)
