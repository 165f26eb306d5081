"""The runtime's benchmarks, on task lists. Nodes have one worker each and saving is off, as the peers have none."""

import json
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import median

from harness import MIB, RELEASE, Bench, Result, Words, figure, header, row, spread
from shapes import write_list

OURS = "Ledgerline"
NODES = 8
RIVALS = {
    "tcp": "starpu --tcp",
    "tcp-pruned": "starpu --tcp --pruned",
    "shm": "starpu",
    "shm-pruned": "starpu --pruned",
    "dask": "dask",
    "sequential": "sequential",
}
# Dask takes about a millisecond a task, so longer lists would take it many minutes each.
DASK_TASKS_MAX = 160_000

SMALL = ("basin size=65536", "cholesky n=96 size=8192", "zipf", "pair", "skip")
LARGE = (
    "basin",
    "cholesky",
    "fanout",
    "exchange",
    "exchange members=12 dearest=8 work=500000",
    "transpose n=16 rounds=20 size=2097152",
)
OTHERS = ("ensemble", "pipeline", "butterfly", "wavefront", "transpose", "ragged work=200")


def generate(bench: Bench, shape: str) -> Path:
    path = bench.scratch / "list.jsonl"
    with path.open("w", encoding="utf-8") as file:
        write_list(file, [*shape.split(), f"seed={bench.seed()}"])
    return path


def ours(bench: Bench, tasks: Path, nodes: int) -> Result:
    return bench.run(f"--nodes {nodes} --workers 1 --save-every never", ["tasks", tasks], watch_memory=True)


def race(bench: Bench, shape: str, nodes: int, dask_flags: str = "") -> tuple[Result, dict[str, list[Result]]]:
    """Runs a new list on every contender, and returns the sequential reference and their checked results."""
    tasks = generate(bench, shape)
    reference = bench.run("--sequential", ["tasks", tasks])
    runs: dict[str, Callable[[], Result]] = {OURS: partial(ours, bench, tasks, nodes)}
    for name in bench.rivals:
        if name != "dask":
            runs[name] = partial(bench.run_peer, RIVALS[name], tasks, nodes)
        elif reference.report["tasks"] <= DASK_TASKS_MAX:
            runs[name] = partial(bench.run_peer, f"dask {dask_flags}", tasks, nodes)
    results = bench.alternate(runs)
    return reference, {name: [result.checked(reference) for result in results[name]] for name in results}


def lists(title: str, shapes: Sequence[str], bench: Bench) -> None:
    names = [OURS, *bench.rivals]
    over_tcp = [name for name in names if name.startswith("tcp")]
    ratio = ["StarPU's better TCP time over ours"] if over_tcp else []
    header(f"{title}: run_seconds, and the most MiB resident in all nodes", "list", "tasks", *names, *ratio)
    for shape in (shape for shape in shapes if bench.only in shape):
        reference, results = race(bench, shape, 2 if shape == "pair" else NODES)
        seconds = {name: [result.seconds for result in results[name]] for name in results}
        mib = {name: max(result.resident_bytes for result in results[name]) // MIB for name in results}
        cells = [f"{spread(seconds[name])}; {mib[name]:,}" if name in results else "" for name in names]
        if over_tcp:
            cells.append(figure(min(median(seconds[name]) for name in over_tcp) / median(seconds[OURS])))
        row(f"`{shape}`", f"{reference.report['tasks']:,}", *cells)


def skipping(bench: Bench) -> None:
    header("Skipping a list that doesn't concern the node", "runtime", "ns a task", "bytes a tile")
    tasks, compiled = generate(bench, "skip groups=599"), bench.scratch / "list.compiled"
    tool = RELEASE / "examples" / "skip_cost"
    bench.call([tool, tasks, compiled])
    runs = [json.loads(bench.call([tool, compiled])) for _ in range(bench.repeats)]
    row(f"{OURS}, the last of 600 nodes", *(spread([run[key] for run in runs]) for key in ("task_ns", "tile_bytes")))
    if bench.peers:
        tasks = generate(bench, "skip groups=1 tasks=1000000")
        reference = bench.run("--sequential", ["tasks", tasks])
        runs = [bench.run_peer("starpu", tasks, NODES).checked(reference).report for _ in range(bench.repeats)]
        ranks = [(run["processes"][-1], run["tasks"]) for run in runs]
        task_ns = [rank["insert_seconds"] * 1e9 / count for rank, count in ranks]
        tile_bytes = [rank["register_bytes"] / rank["registered_tiles"] for rank, _ in ranks]
        row(f"StarPU, the last of {NODES} ranks", spread(task_ns), spread(tile_bytes))


def smallest_task(bench: Bench) -> None:
    """Doubles `work` until every contender's workers are at least half busy."""
    bench = replace(bench, rivals=[name for name in bench.rivals if name != "sequential"])
    names = [OURS, *bench.rivals]
    header(f"`stencil` on {NODES} nodes: µs a task and worker, and efficiency", "work", *names)
    long_tasks = bench.run("--sequential --audit 0", ["tasks", generate(bench, "stencil steps=20 work=1000000")])
    round_us = long_tasks.seconds / long_tasks.report["tasks"]
    points: dict[str, list[tuple[float, float]]] = {name: [] for name in names}
    for work in (250 << doublings for doublings in range(16)):
        behind = [name for name in names if not points[name] or points[name][-1][1] < 0.5]
        if not behind:
            break
        # Dask joins only near its own range: 2,000 steps of tiny tasks would take it minutes for each point.
        rivals = [name for name in behind if name != OURS and (name != "dask" or work >= 512_000)]
        steps = 2000 if work < 512_000 else 100
        _, results = race(replace(bench, rivals=rivals), f"stencil steps={steps} work={work}", NODES, "--placed")
        task_us = {name: median(result.seconds for result in results[name]) / steps * 1e6 for name in results}
        cells = {name: f"{figure(us)}; {work * round_us / us:.0%}" for name, us in task_us.items()}
        row(work, *(cells.get(name, "") for name in names))
        for name in set(behind) & set(task_us):
            points[name].append((task_us[name], work * round_us / task_us[name]))
    row("at 50%", *(half_efficient(points[name]) for name in names))


def half_efficient(points: Sequence[tuple[float, float]]) -> str:
    """The time a task at which efficiency crosses a half, between the last two points on a logarithmic scale."""
    if points[-1][1] < 0.5 or len(points) == 1:
        return f"{'over' if points[-1][1] < 0.5 else 'under'} {figure(points[-1][0])}"
    (short_us, low), (long_us, high) = points[-2:]
    return figure(short_us * math.pow(long_us / short_us, (0.5 - low) / (high - low)))


def start_up(bench: Bench) -> None:
    header("Start and stop, with default options: total_seconds", "nodes", "machines", "tasks", OURS)
    for nodes, machines, width in ((8, 1, 0), (10, 1, 10), (100, 2, 100), (300, 6, 300), (1000, 20, 1000)):
        what: Words = ["tasks", generate(bench, f"skip tiles={width} tasks={width} groups={nodes}")]
        reference = bench.run("--sequential", what)
        runs = [bench.run(f"--nodes {nodes} --machines {machines}", what) for _ in range(bench.repeats)]
        row(nodes, machines, width, spread([run.checked(reference).report["total_seconds"] for run in runs]))


TABLES: dict[str, Callable[[Bench], None]] = {
    "skip": skipping,
    "stencil": smallest_task,
    "small": partial(lists, "Small tiles", SMALL),
    "large": partial(lists, "Tiles of 2 MiB", LARGE),
    "others": partial(lists, "Other shapes", OTHERS),
    "start": start_up,
}
