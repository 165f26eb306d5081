"""A private network for stand-in machines: a namespace for each, around a hub that routes or silently drops."""

import functools
import shutil
import subprocess
from pathlib import Path

HUB = "10.0.0.254"
AGENT_PORT = 7411


class Network:
    """It touches nothing outside its namespaces, which end with this process. Only `as_root` needs privilege."""

    def __init__(self, machines: int, as_root: bool = False) -> None:
        self.as_root = as_root
        self.holders: list[subprocess.Popen[bytes]] = []
        self.cuts: set[tuple[int, int]] = set()
        self.mends: list[str] = []
        self.hub = self.hold("unshare", *["--map-root-user"] * (not as_root), "--net", "--mount")
        self.shell(f"ip link set lo up; ip address add {HUB} dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
        # What killed processes leave in shared memory then goes with the namespaces.
        self.shell("mount -t tmpfs tmpfs /dev/shm")
        self.machines = [self.hold(*self.prefix(), "unshare", "--net") for _ in range(machines)]
        for number, holder in enumerate(self.machines):
            link, address = f"to{number}", self.address(number)
            self.shell(
                f"ip link add name {link} type veth peer name eth0 netns {holder.pid}; ip link set {link} up;"
                f"ip address add {HUB} peer {address} dev {link}"
            )
            self.shell(
                f"ip link set lo up; ip link set eth0 up; ip address add {address} peer {HUB} dev eth0;"
                f"ip route add default via {HUB}",
                number,
            )

    def hold(self, *command: str) -> "subprocess.Popen[bytes]":
        """Starts a process that keeps namespaces alive, and waits until it is inside them."""
        holder = subprocess.Popen([*command, "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holders.append(holder)
        if not holder.stdout or not holder.stdout.readline():
            raise OSError(f"{' '.join(command)} was refused")
        return holder

    def address(self, machine: int) -> str:
        return f"10.0.0.{machine + 1}"

    def prefix(self, machine: int | None = None) -> tuple[str, ...]:
        """The words that run a command on a machine, or on the hub, which no partition cuts off."""
        folder = f"/proc/{(self.hub if machine is None else self.machines[machine]).pid}/ns"
        user = [] if self.as_root else ["--preserve-credentials", f"--user={folder}/user"]
        # Entering a mount namespace resets the working folder, unless it is named.
        return ("nsenter", *user, f"--net={folder}/net", f"--mount={folder}/mnt", "--wd=.")

    def shell(self, script: str, machine: int | None = None) -> None:
        subprocess.run([*self.prefix(machine), "sh", "-ec", f'PATH="$PATH:/usr/sbin:/sbin"; {script}'], check=True)

    def inside(self, path: Path) -> Path:
        """A path as the machines see it, with their mounts."""
        return Path(f"/proc/{self.hub.pid}/root{path}")

    def drop(self, cuts: set[tuple[int, int]]) -> None:
        """From now on, loses just the packets that go from the first to the second machine of these pairs."""
        changes = [("add", cut) for cut in cuts - self.cuts] + [("del", cut) for cut in self.cuts - cuts]
        rules = [f"rule {verb} from {self.address(a)} to {self.address(b)} blackhole" for verb, (a, b) in changes]
        self.shell("ip -batch - <<END\n" + "\n".join(rules) + "\nEND")
        self.cuts = cuts

    def impair(self, script: str, mend: str) -> None:
        self.shell(script)
        self.mends.append(mend)

    def slow(self, machine: int, megabits: int) -> None:
        """Caps what reaches a machine. A full queue delays packets by 0.3 s, and loses the rest."""
        device = f"dev to{machine} root"
        self.impair(
            f"tc qdisc replace {device} tbf rate {megabits}mbit burst 64k latency 300ms", f"tc qdisc del {device}"
        )

    def lose(self, machine: int, percent: int) -> None:
        """Loses packets to and from a machine at random."""
        script = "add table ip loss; add chain ip loss hub { type filter hook forward priority 0; };"
        for way in ("saddr", "daddr"):
            script += f"add rule ip loss hub ip {way} {self.address(machine)} numgen random mod 100 < {percent} drop;"
        self.impair(f"nft '{script}'", "nft delete table ip loss")

    def block_ports(self, machine: int, ports: str) -> None:
        """Cuts off only the connections that other machines make to these ports, as a firewall may."""
        rule = f"to {self.address(machine)} from 10.0.0.0/25 ipproto tcp dport {ports} blackhole"
        self.impair(f"ip rule add {rule}", f"ip rule del {rule}")

    def reset(self, machine: int) -> None:
        """Breaks all of a machine's connections."""
        self.shell("ss --kill --tcp state established > /dev/null", machine)

    def mend(self) -> None:
        self.drop(set())
        while self.mends:
            self.shell(self.mends.pop())

    def close(self) -> None:
        for holder in self.holders:
            holder.communicate()


def can_lose_packets() -> bool:
    return bool(shutil.which("nft") or shutil.which("nft", path="/usr/sbin:/sbin"))


@functools.cache
def refusal() -> str | None:
    """Why this machine can't make such a network, if it can't."""
    try:
        Network(1).close()
    except (OSError, subprocess.CalledProcessError) as error:
        return f"this needs user, network and mount namespaces, and util-linux and iproute2: {error}"
    return None
