"""A standing cluster of real agents on this machine, and the harm that can be done to it."""

import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Self, TypeVar

from . import network
from .client import Client
from .jobs import Build
from .lists import Json
from .modelers import HANG
from .record import Record
from .volume import Volume

T = TypeVar("T")
MODELERS = ["ana", "ben", "cho", "dev"]


def wait_for(what: str, probe: Callable[[], T | None]) -> T:
    give_up = time.monotonic() + HANG
    while not (found := probe()):
        if time.monotonic() > give_up:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)
    return found


def family(pid: int) -> Iterator[int]:
    """A process and its descendants. Children are looked up after the caller has seen their parent."""
    yield pid
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                for child in (thread / "children").read_text().split():
                    yield from family(int(child))


def is_alive(pid: int) -> bool:
    """A dead process's number may soon go to another process's thread, which `/proc` shows too."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return f"\nTgid:\t{pid}\n" in status and "\nState:\tZ" not in status and "\nState:\tX" not in status


def send(pids: Iterable[int], what: signal.Signals) -> list[int]:
    reached = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, what)
            reached.append(pid)
    return reached


def forget_shared_memory(pids: Iterable[int]) -> None:
    """Removes the files in `/dev/shm` that these stopped processes have open, as a reboot would."""
    for pid in pids:
        with contextlib.suppress(FileNotFoundError):
            for target in [link.readlink() for link in Path(f"/proc/{pid}/fd").iterdir()]:
                if target.is_relative_to("/dev/shm"):
                    Path(f"/proc/{pid}/root{target}").unlink(missing_ok=True)


def loopback_address() -> str:
    """Each agent gets a loopback address of its own, so that nothing takes its port while it is down."""
    with socket.create_server((f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1", 0)) as probe:
        return "{}:{}".format(*probe.getsockname())


class StandIn:
    """Machine n is called `mn`. Each has a network namespace of its own, where those are allowed."""

    def __init__(self, build: Build, folder: Path, machines: int = 5, power: bool = False) -> None:
        """With `power`, each has a file system of its own, and whatever kills a machine also cuts its power."""
        self.build, self.folder, self.all = build, folder, list(range(machines))
        self.options: list[str] = []
        self.network = None if network.refusal() else network.Network(machines, as_root=power)
        if power and not self.network:
            raise OSError(network.refusal())
        self.volumes = {n: Volume(self.network, folder / f"m{n}") for n in self.all if power and self.network}
        self.faketime: Path | None = None
        self.addresses = [self.network.address(n) if self.network else loopback_address() for n in self.all]
        self.agents: dict[int, subprocess.Popen[bytes]] = {}
        # What machines offer from their next start, if not 16.
        self.cores: dict[int, int] = {}
        # The zone that each machine names, if any, and the agents that have had notice.
        self.zones: dict[int, str] = {}
        self.on_notice: list[subprocess.Popen[bytes]] = []
        self.record = Record(folder / "record.jsonl")
        keys = [["init", "keys"], *(["add", who, "--credentials=keys/admin.pem"] for who in MODELERS)]
        for words in keys:
            subprocess.run([build.command, "credentials", *words], cwd=folder, check=True, capture_output=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.agents)
        if self.network:
            self.network.close()
        for volume in self.volumes.values():
            volume.image.unlink()

    def client(self, who: str, on: int | None = None, patience: float = 20) -> Client:
        """A client that reaches every machine, or one that sits on a machine and shares its partitions."""
        key, prefix = self.folder / "keys" / f"{who}.pem", self.network.prefix(on) if self.network else ()
        return Client(who, self.build, ",".join(self.addresses), key, self.folder, self.record, patience, prefix)

    def disk(self, machine: int) -> Path:
        return self.folder / f"m{machine}" / "disk"

    def reach(self, machine: int) -> Path:
        """The path by which this process gets at a machine's disk."""
        return self.network.inside(self.disk(machine)) if self.network and self.volumes else self.disk(machine)

    def clock(self, machine: int) -> Path:
        """If `faketime` names libfaketime, the file that holds how far off the machine's wall clock is."""
        return self.folder / f"m{machine}.clock"

    def environment(self, machine: int) -> dict[str, str]:
        if not self.faketime:
            return dict(os.environ)
        if not self.clock(machine).exists():
            self.clock(machine).write_text("+0")
        return os.environ | {
            "LD_PRELOAD": str(self.faketime),
            "FAKETIME_TIMESTAMP_FILE": str(self.clock(machine)),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }

    def note(self, what: str, *where: object) -> None:
        self.record.add({"op": "fault", "what": what, "where": where, "began": time.monotonic()})

    def divide(self, zones: int) -> None:
        """Deals neighbouring machines to this many zones. Call it before any agent starts."""
        self.zones = {n: f"z{n * zones // len(self.all)}" for n in self.all}
        self.record.add({"op": "zones", "of": {f"m{n}": zone for n, zone in self.zones.items()}})

    def status(self) -> Json | None:
        status: Json | None = self.client("admin").ask("cluster status", "--json")["reply"]
        return status

    def leader(self) -> int:
        return next(int(m["name"][1:]) for m in wait_for("a leader", self.status)["machines"] if m["leader"])

    def start(self, *machines: int) -> None:
        """Starts the agents of those machines that have none, always with the same command."""
        for n in machines:
            if n in self.agents and self.agents[n].poll() is None:
                continue
            words = [f"--name=m{n}", f"--dir={self.disk(n)}", f"--listen={self.addresses[n]}", *self.options]
            words += ["--credentials=keys/machine.pem", f"--join={','.join(self.addresses)}"]
            words += [f"--cores={self.cores.get(n, 16)}", "--memory=4GiB", *["--found"] * (n == 0)]
            words += [f"--zone={self.zones[n]}"] if self.zones else []
            command = [*(self.network.prefix(n) if self.network else ()), self.build.command, "agent", *words]
            with (self.folder / f"m{n}.log").open("a") as log:
                self.agents[n] = subprocess.Popen(
                    command, cwd=self.folder, env=self.environment(n), stdout=log, stderr=log
                )

    def until_whole(self) -> None:
        """Starts all agents, and waits until they are up, with all votes given and two copies of every file."""

        def whole() -> bool:
            self.start(*self.all)
            status = self.status()
            up = [machine for machine in status["machines"] if machine["up"]] if status else []
            voters = sum(machine["voter"] for machine in up)
            votes = min(5, len(self.all) - 1 + len(self.all) % 2)
            return bool(status and len(up) == len(self.all) and voters >= votes and not status["short_of_copies"])

        wait_for("a whole cluster", whole)

    def processes(self, *machines: int) -> Iterator[int]:
        for n in machines:
            if n in self.agents and self.agents[n].poll() is None:
                yield from family(self.agents[n].pid)

    def pause(self, *machines: int) -> list[int]:
        return send(self.processes(*machines), signal.SIGSTOP)

    def wake(self, *machines: int) -> None:
        send(self.processes(*machines), signal.SIGCONT)

    def kill(self, *machines: int) -> None:
        """Ends all their processes at one moment: none sees another die."""
        doomed, volumes = self.pause(*machines), [self.volumes[n] for n in machines if n in self.volumes]
        for volume in volumes:
            volume.cut_power()
        if volumes:
            forget_shared_memory(doomed)
        send(doomed, signal.SIGKILL)
        for n in machines:
            if n in self.agents:
                self.agents.pop(n).wait()
        for volume in volumes:
            volume.boot()

    def give_notice(self, *machines: int) -> None:
        """Sends SIGTERM to all their processes, as Slurm does."""
        self.on_notice += [self.agents[n] for n in machines if n in self.agents]
        send(list(self.processes(*machines)), signal.SIGTERM)

    def until_notices_are_over(self) -> None:
        wait_for("the agents on notice to stop", lambda: all(agent.poll() is not None for agent in self.on_notice))

    def wipe(self, *machines: int) -> None:
        self.kill(*machines)
        for n in machines:
            shutil.rmtree(self.reach(n))

    def copy_disk(self, machine: int) -> Path:
        """An image of a running machine's disk, as a crash would leave it."""
        image = self.folder / f"image-of-m{machine}"
        shutil.rmtree(image, ignore_errors=True)
        self.pause(machine)
        # A call that was under way when the signal came may still rename a file, so a first try can fail.
        copy = ["cp", "-aT", str(self.reach(machine)), str(image)]
        wait_for("a copy of the disk", lambda: subprocess.run(copy, check=False).returncode == 0)
        self.wake(machine)
        return image

    def put_back(self, machine: int, image: Path) -> None:
        self.wipe(machine)
        shutil.move(image, self.reach(machine))
        if self.volumes:
            subprocess.run(["sync", "--file-system", self.reach(machine)], check=True)

    def cut(self, side: Iterable[int], others: Iterable[int] | None = None, one_way: bool = False) -> None:
        """Loses what `side` sends to the others, and unless `one_way` also what they send to it."""
        assert self.network, network.refusal()
        side = set(side)
        cuts = {(a, b) for b in (set(self.all) - side if others is None else others) for a in side}
        self.network.drop(self.network.cuts | cuts | (set() if one_way else {(b, a) for a, b in cuts}))

    def heal(self) -> None:
        if self.network:
            self.network.mend()


def damage(path: Path) -> None:
    """Flips a bit in every 4 KiB of a file, so that whatever it holds is hit."""
    content = bytearray(path.read_bytes())
    for offset in range(min(len(content) // 2, 2048), len(content), 4096):
        content[offset] ^= 1
    mode = path.stat().st_mode
    path.chmod(mode | 0o200)
    path.write_bytes(content)
    path.chmod(mode)
