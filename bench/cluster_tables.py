"""A thousand nodes on one machine, a standing cluster's queue under forty modelers, and its leader's load."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import MIB, Bench, Result, Words, figure, header, nodes_of, row, spread
from shapes import ListWriter

MACHINES, CORES_EACH = 8, 4
MODELERS, RUNS, LARGE_RUNS = 40, 200, 16
TASK_MICROS = 100_000


def ring(path: Path, seed: int, nodes: int, steps: int, work: int = 0, sleep_us: int = 0) -> Words:
    """Writes a list in which every node takes `steps` steps, each of which needs its neighbour's last one."""
    with path.open("w", encoding="utf-8") as file:
        out = ListWriter(file, seed, work, sleep_us)
        tiles = [[out.tile(f"{side}{node}", 4096, node) for node in range(nodes)] for side in "ab"]
        for step in range(steps):
            old, new = tiles[step % 2], tiles[1 - step % 2]
            for node in range(nodes):
                out.task(read=[old[node], old[node - 1]], write=[new[node]])
    return ["tasks", path]


def cpu_seconds(pids: list[str]) -> float:
    threads = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in threads) / 1e9


def private_bytes(pid: str) -> int:
    """Resident memory, with shared pages divided among the processes that share them."""
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) << 10 for line in lines if line.startswith("Pss:"))


def idle(bench: Bench, options: str) -> tuple[float, float]:
    """The cores that a run uses while its tasks sleep, saves included, and the most memory that a node takes."""
    what, state = (
        ring(bench.scratch / "idle.jsonl", bench.seed(), 1000, 1, sleep_us=600_000_000),
        bench.scratch / "idle",
    )
    words: Words = [bench.command, "run", "--out", bench.out, "--state", state, *options.split(), *what]
    with background(bench, words) as launcher:
        while ask(bench.command, "status", "--state", state, "--json").get("state") != "running":
            time.sleep(0.2)
        time.sleep(2)
        nodes = list(nodes_of(launcher.pid))
        pids = [*nodes, str(launcher.pid)]
        before, began = cpu_seconds(pids), time.monotonic()
        time.sleep(20)
        cores = (cpu_seconds(pids) - before) / (time.monotonic() - began)
        return cores, max(map(private_bytes, nodes)) / MIB


def thousand(bench: Bench) -> None:
    options = "--nodes 1000 --machines 20"
    header("1,000 nodes on 20 stand-in machines", "measure", "figure")
    what = ring(bench.scratch / "one.jsonl", bench.seed(), 1000, 1)
    reference, seconds = bench.run("--sequential", what), []
    for _ in range(bench.repeats):
        began = time.monotonic()
        bench.run(options, what).checked(reference)
        seconds.append(time.monotonic() - began)
    row("seconds to start, run one task each and stop", spread(seconds))
    cores, mebibytes = idle(bench, options)
    row("cores used while idle, the launcher included", figure(cores))
    row("the most MiB in an idle node (proportional set size)", figure(mebibytes))
    seed = bench.seed()
    reference = bench.run("--sequential", ring(bench.scratch / "light.jsonl", seed, 1000, 10))
    busy = bench.run(options, ring(bench.scratch / "busy.jsonl", seed, 1000, 10, work=20_000_000)).checked(reference)
    row(f"recoveries while all compute for {busy.seconds:.0f} s", busy.report["recoveries"])


def ask(*words: str | int | Path) -> Any:
    """A command's JSON output, or an empty object if it fails."""
    asked = subprocess.run(list(map(str, words)), capture_output=True, check=False)
    return json.loads(asked.stdout) if asked.returncode == 0 else {}


@contextlib.contextmanager
def background(bench: Bench, words: Words) -> Iterator["subprocess.Popen[str]"]:
    line = ["taskset", "--cpu-list", ",".join(map(str, bench.cores)), *map(str, words)]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@dataclass(frozen=True)
class Job:
    number: int
    modeler: str
    nodes: int
    steps: int
    seed: int


def uneven_jobs(draw: random.Random) -> list[Job]:
    """The first modeler has many wide runs. The others' have 1 to 32 nodes and last 1 to 30 s, most of them little."""
    jobs = []
    for number in range(RUNS):
        large = number < LARGE_RUNS
        nodes = draw.randint(16, 32) if large else draw.randint(1, 2 << draw.randrange(5))
        steps = draw.randint(10, draw.choice([20, 50, 100, 300]))
        modeler = 0 if large else 1 + number % (MODELERS - 1)
        jobs.append(Job(number, f"modeler{modeler}", nodes, steps, draw.getrandbits(31)))
    return jobs


class Cluster:
    """A stand-in cluster with credentials for every modeler."""

    def __init__(self, bench: Bench, stack: contextlib.ExitStack, machines: int = MACHINES) -> None:
        self.bench, self.stack, self.dir = bench, stack, bench.scratch / f"cluster-{bench.seed()}"
        words: Words = [
            bench.command,
            "cluster",
            "up",
            "--dir",
            self.dir,
            "--machines",
            machines,
            "--cores",
            CORES_EACH,
        ]
        output = stack.enter_context(background(bench, words)).stdout
        assert output
        self.address = output.readline().strip().partition("=")[2]
        for modeler in range(MODELERS):
            name = f"modeler{modeler}"
            admin, file = self.dir / "admin.pem", self.dir / f"{name}.pem"
            bench.call([bench.command, "credentials", "add", name, "--credentials", admin, "--out", file])

    def call(self, who: str, command: str, *words: str | int | Path) -> str:
        reach: Words = ["--cluster", self.address, "--credentials", self.dir / f"{who}.pem"]
        return self.bench.call([self.bench.command, *command.split(), *reach, *words])

    def status(self) -> Any:
        return json.loads(self.call("admin", "cluster status", "--json"))

    def agents(self) -> list[Any]:
        """The entries of `machines.json`, the leader's first."""
        name = next(machine["name"] for machine in self.status()["machines"] if machine["leader"])
        machines = json.loads((self.dir / "machines.json").read_text(encoding="utf-8"))["machines"]
        return sorted(machines, key=lambda machine: machine["name"] != name)

    def kill_leader(self, seconds_down: float) -> None:
        leader = self.agents()[0]
        os.kill(leader["pid"], signal.SIGKILL)
        time.sleep(seconds_down)
        self.stack.enter_context(background(self.bench, leader["command"]))


def submit_all(cluster: Cluster, jobs: list[Job]) -> dict[int, Job]:
    """All modelers submit at once, and the leader is killed when a quarter of the runs are confirmed."""
    scratch, confirmed, quarter = cluster.bench.scratch, dict[int, Job](), threading.Event()
    lists = {job: ring(scratch / f"{job.number}.jsonl", job.seed, job.nodes, job.steps, 0, TASK_MICROS) for job in jobs}

    def submit(modeler: str) -> None:
        for job in (job for job in jobs if job.modeler == modeler):
            confirmed[int(cluster.call(modeler, "submit", "--nodes", job.nodes, *lists[job]))] = job
            if len(confirmed) >= RUNS // 4:
                quarter.set()

    with ThreadPoolExecutor(MODELERS) as pool:
        clients = [pool.submit(submit, modeler) for modeler in {job.modeler for job in jobs}]
        quarter.wait(120)
        if len(confirmed) == RUNS:
            raise RuntimeError("all runs were confirmed before the leader could be killed")
        cluster.kill_leader(seconds_down=5)
        for client in clients:
            client.result()
    return confirmed


def check_results(cluster: Cluster, confirmed: dict[int, Job]) -> None:
    bench = cluster.bench
    for run, job in confirmed.items():
        # How long a task sleeps changes no value, so the reference need not sleep.
        reference = bench.run("--sequential", ring(bench.scratch / "quick.jsonl", job.seed, job.nodes, job.steps))
        cluster.call(job.modeler, "fetch", run, "--out", bench.out)
        Result(*bench.results(), resident_bytes=0).checked(reference)


def queue(bench: Bench) -> None:
    with contextlib.ExitStack() as stack:
        cluster = Cluster(bench, stack)
        confirmed = submit_all(cluster, uneven_jobs(random.Random(bench.seed())))
        for run, job in confirmed.items():
            cluster.call(job.modeler, "wait", run)
        runs, status = json.loads(cluster.call("admin", "ps", "--json")), cluster.status()
        if len(confirmed) != RUNS or sorted(confirmed) != [run["run"] for run in runs]:
            raise RuntimeError(f"{RUNS} runs were submitted, {len(confirmed)} confirmed, and {len(runs)} ran")
        check_results(cluster, confirmed)
    report_queue(runs, confirmed, status["load"])


def idle_shares(runs: list[Any], needed: float, capacity: float) -> dict[str, float]:
    """Where the rest of the cores' time went. A collection that overlaps the next run is counted as if it did not."""
    last_start, end = max(run["started"] for run in runs), max(run["ended"] for run in runs)
    computing = sum(run["node_count"] * run["run_seconds"] for run in runs)
    held = sum(run["node_count"] * (run["ended"] - run["started"]) for run in runs)
    held_late = sum(run["node_count"] * max(0, run["ended"] - last_start) for run in runs)
    tail = MACHINES * CORES_EACH * (end - last_start) - held_late
    core_seconds = {
        "between a run's first task and its last": computing - needed,
        "while a run starts or is collected": held - computing,
        "free while runs wait": capacity - held - tail,
        "free after the last run has started": tail,
    }
    return {name: seconds / capacity for name, seconds in core_seconds.items()}


def report_queue(runs: list[Any], jobs: dict[int, Job], load: dict[str, float]) -> None:
    seconds = max(run["ended"] for run in runs) - min(run["submitted"] for run in runs)
    capacity = MACHINES * CORES_EACH * seconds
    title = f"{RUNS} runs of `sleep_us` tasks from {MODELERS} clients on {MACHINES} x {CORES_EACH} cores, leader killed"
    header(title, "measure", "figure")
    row("runs complete, once each, and right", len(runs))
    row("seconds from the first submission to the last end", figure(seconds))
    row("runs an hour", figure(len(runs) * 3600 / seconds))
    needed = sum(job.nodes * job.steps for job in jobs.values()) * TASK_MICROS / 1e6
    row("cores busy in a task, redone ones not counted", f"{needed / capacity:.1%}")
    for name, share in idle_shares(runs, needed, capacity).items():
        row(f"cores not in a task, {name}", f"{share:.1%}")
    groups: dict[str, Callable[[Job], bool]] = {
        "all runs": lambda _: True,
        "runs of up to 4 nodes": lambda job: job.nodes <= 4,
        "the one modeler's wide runs": lambda job: job.number < LARGE_RUNS,
    }
    for name, belongs in groups.items():
        waits = [run["started"] - run["submitted"] for run in runs if belongs(jobs[run["run"]])]
        row(f"seconds of waiting, {name}: median, worst", f"{figure(statistics.median(waits))}, {figure(max(waits))}")
    firsts = [
        min(r["started"] - r["submitted"] for r in runs if r["owner"] == name) for name in {r["owner"] for r in runs}
    ]
    row("the longest that a modeler waited for a first start", figure(max(firsts)))
    rates = (figure(load[name] / load["seconds"]) for name in ("commits", "messages_in", "requests"))
    row("the last leader's commits, agents' messages and requests a second", ", ".join(rates))


def gauges(cluster: Cluster, agents: list[Any]) -> dict[str, float]:
    """The running totals of the leader, and the CPU time of the median agent."""
    port = agents[0]["address"].rpartition(":")[2]
    sockets = cluster.bench.call(["ss", "--tcp", "--info", "--numeric", "sport", "=", port])
    cpu = [cpu_seconds([str(agent["pid"])]) for agent in agents]
    received = sum(map(int, re.findall(r"bytes_received:(\d+)", sockets)))
    status = cluster.status()
    return dict(status["load"], reign=status["reign"], bytes_in=received, cpu=cpu[0], median_cpu=statistics.median(cpu))


def leader_load(bench: Bench, count: int, nodes: int) -> list[str]:
    """Runs `count` rings for a minute, and measures the fourth ten seconds, and all from submission to end."""
    seed, steps = bench.seed(), 600
    reference = bench.run("--sequential", ring(bench.scratch / "quick.jsonl", seed, nodes, steps))
    what = ring(bench.scratch / "ring.jsonl", seed, nodes, steps, 0, TASK_MICROS)
    with contextlib.ExitStack() as stack:
        cluster = Cluster(bench, stack, count * nodes // CORES_EACH)
        agents = cluster.agents()
        first = gauges(cluster, agents)
        runs = [int(cluster.call("admin", "submit", "--nodes", nodes, "--save-every", 2, *what)) for _ in range(count)]
        while any(run["state"] in ("queued", "starting") for run in json.loads(cluster.call("admin", "ps", "--json"))):
            time.sleep(0.5)
        time.sleep(30)
        before = gauges(cluster, agents)
        time.sleep(10)
        after = gauges(cluster, agents)
        for run in runs:
            cluster.call("admin", "wait", run)
        last = gauges(cluster, agents)
        if last["reign"] != first["reign"]:
            raise RuntimeError("the leader changed while it was measured")
        for run in runs:
            cluster.call("admin", "fetch", run, "--out", bench.out)
            Result(*bench.results(), resident_bytes=0).checked(reference)
    shutil.rmtree(cluster.dir, ignore_errors=True)
    rate = {name: (after[name] - before[name]) / (after["seconds"] - before["seconds"]) for name in after}
    steady = [rate["frames_in"], rate["messages_in"], rate["messages_out"], rate["bytes_in"] / 1e3]
    steady += [rate["commit_bytes"] / 1e3, rate["cpu"], rate["median_cpu"]]
    return list(map(figure, [*steady, last["cpu"] - first["cpu"], last["seconds"] - first["seconds"]]))


def leader(bench: Bench) -> None:
    title = f"The leader under rings of 0.1 s `sleep_us` tasks that save every 2 s, {CORES_EACH} nodes a machine"
    rates = ["frames in", "messages in", "messages out", "kB in", "kB committed"]
    totals = ["its cores", "another agent's", "its CPU seconds from submission to end", "which took"]
    header(title, "runs x nodes", *(f"{name} a second" for name in rates), *totals)
    for count, nodes in ((1, 100), (1, 600), (1, 1000), (50, 12)):
        if bench.only in (name := f"{count} x {nodes}"):
            row(name, *leader_load(bench, count, nodes))


TABLES: dict[str, Callable[[Bench], None]] = {"thousand": thousand, "queue": queue, "leader": leader}
