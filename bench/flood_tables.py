"""The flood solver's benchmarks.

A rate is the grid's cells times the steps, in millions a second of run_seconds. That is the work of a solver that
updates every cell at every step, so it can be compared with one's. Ledgerline updates fewer: see `cell_updates`.
"""

import json
import sys
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import mean, median

import floods
from harness import Bench, Result, Words, figure, header, row, spread

CELL_M = 30
STORM = 'manning = 0.05\nedges = "closed"\nrain_mm_h = [[0, 50], [3600, 0]]\n'


def generated(bench: Bench, rows: int, cols: int) -> str:
    return f"{{ seed = {bench.seed()}, rows = {rows}, cols = {cols}, cell_m = {CELL_M} }}"


def scenario(bench: Bench, name: str, terrain: str, duration_s: int, rest: str = STORM) -> Words:
    path = bench.scratch / f"{name}.toml"
    path.write_text(f"terrain = {terrain}\nduration_s = {duration_s}\n{rest}", encoding="utf-8")
    return ["flood", path]


def rate(result: Result, cells: int) -> float:
    return cells * float(result.report["steps"]) / result.seconds / 1e6


def updated(result: Result, cells: int) -> str:
    """The share of those cell steps in which a depth was really updated."""
    return f"{result.report['cell_updates'] / cells / result.report['steps']:.0%}"


def cells_of(terrain: Path) -> int:
    import rasterio

    with rasterio.open(terrain) as source:
        return int(source.height * source.width)


def check_volume(out: Path) -> None:
    """Checks that a run neither made nor lost water."""
    volume = json.loads((out / "volume.json").read_text(encoding="utf-8"))
    entered = volume["initial_m3"] + volume["rain_m3"] + volume["inflow_m3"]
    left = volume["outflow_m3"] + volume["infiltration_m3"] + volume["stored_m3"]
    if not abs(entered - left) <= 1e-5 * entered:
        raise RuntimeError(f"the volumes don't balance: {volume}")


def valley(bench: Bench) -> None:
    """A two-hour storm on a valley that one machine holds easily."""
    terrain = json.dumps(str(bench.terrain)) if bench.terrain else generated(bench, 975, 714)
    what, cells = scenario(bench, "valley", terrain, 7200), cells_of(bench.terrain) if bench.terrain else 975 * 714
    one_core = replace(bench, cores=bench.cores[:1])
    avx2 = replace(one_core, env={**bench.env, "LEDGERLINE_SIMD": "avx2"})
    results = bench.alternate(
        {
            "one core": partial(one_core.run, "--sequential", what),
            "one core, AVX2": partial(avx2.run, "--sequential", what),
            "1 node": partial(bench.run, "--nodes 1 --workers 1", what),
            "16 nodes": partial(bench.run, "--nodes 16 --workers 1", what),
            "16 nodes of 2 workers": partial(bench.run, "--nodes 16 --workers 2", what),
        }
    )
    check_volume(bench.out)
    name = bench.terrain.name if bench.terrain else "a generated valley"
    title = f"A storm on {name}, saving on, with {updated(results['one core'][0], cells)} of the cell steps computed"
    header(title, "case", "steps", "run_seconds", "total_seconds", "million cell steps a second", "over 1 node")
    one_node = median(rate(run, cells) for run in results["1 node"])
    for case, runs in results.items():
        rates = [rate(run.checked(results["one core"][0]), cells) for run in runs]
        times = [spread([run.report[key] for run in runs]) for key in ("run_seconds", "total_seconds")]
        row(case, runs[0].report["steps"], *times, spread(rates), figure(median(rates) / one_node))
    if bench.peers and bench.terrain:
        landlab: Words = [sys.executable, bench.peers / "landlab_flood.py", bench.terrain]
        rates = [float(one_core.call(landlab)) for _ in range(bench.repeats)]
        row("Landlab, one core", 300, "", "", spread(rates), figure(median(rates) / one_node))


def wide(bench: Bench) -> None:
    """A basin far larger than the caches, against one core on a grid that fits in its cache."""
    terrain, options = generated(bench, 8192, 8192), "--nodes 24 --workers 1"
    storm, instant = scenario(bench, "storm", terrain, 5400), scenario(bench, "instant", terrain, 1)
    cached = scenario(bench, "cached", generated(bench, 64, 512), 72_000, STORM.replace("closed", "free"))

    def checked_storm() -> Result:
        # One core would take half an hour to give the reference, so stamps, volumes and the repeats stand in for it.
        result = bench.run(options, storm)
        check_volume(bench.out)
        bench.call([bench.command, "verify", bench.out, *storm])
        return result

    in_cache = partial(replace(bench, cores=bench.cores[:1]).run, "--sequential", cached)
    results = bench.alternate({"core": in_cache, "storm": checked_storm, "ends": partial(bench.run, options, instant)})
    for runs in results.values():
        for run in runs:
            run.checked(runs[0])
    cells = {"core": 64 * 512, "storm": 8192 * 8192}
    core, nodes = ([rate(run, cells[case]) for run in results[case]] for case in cells)
    whole, ends = ([run.report["total_seconds"] for run in results[case]] for case in ("storm", "ends"))
    header("A storm on 8,192 x 8,192 cells, on 24 nodes, saving on", "measure", "figure")
    row("million cell steps a second on one core, in cache", spread(core))
    row("the same on 24 nodes", spread(nodes))
    row("the cell steps that each computed", " and ".join(updated(results[case][0], cells[case]) for case in cells))
    row("the nodes' rate as a share of 24 such cores'", f"{median(nodes) / median(core) / 24:.0%}")
    row("total_seconds", spread(whole))
    row("total_seconds of a one-second storm: start, terrain, maps and stop", spread(ends))


def river(bench: Bench) -> None:
    """A flood wave that runs down a dry valley, on 12 nodes against one core."""
    what: Words = ["flood", floods.write("river", bench.seed(), bench.scratch)]
    reference = replace(bench, cores=bench.cores[:1]).run("--sequential", what)
    check_volume(bench.out)
    runs = [bench.status_after("--nodes 12 --workers 1", what) for _ in range(bench.repeats)]
    seconds = [run.checked(reference).report["total_seconds"] for run, _ in runs]
    loads = [[node["counters"]["busy_micros"] for node in status["nodes"]] for _, status in runs]
    header("*river* on 12 nodes of one worker, saving on", "measure", "figure")
    row("steps", reference.report["steps"])
    row("depths updated in a step", figure(reference.report["cell_updates"] / reference.report["steps"]))
    row("seconds on one core", figure(reference.report["total_seconds"]))
    row("seconds on the nodes", spread(seconds))
    row("times one core", figure(reference.report["total_seconds"] / median(seconds)))
    row("GB between the nodes", spread([run.report["transfer_bytes"] / 1e9 for run, _ in runs]))
    row("the busiest node's kernel time over the mean", spread([max(load) / mean(load) for load in loads]))


def mirrored(terrain: Path, rows: int, cols: int, to: Path) -> Path:
    """Writes a terrain that repeats another's mirror images. Like the MPI solver's driver, it needs rasterio."""
    import numpy
    import rasterio

    with rasterio.open(terrain) as source:
        heights = numpy.pad(source.read(1), ((0, rows - source.height), (0, cols - source.width)), "symmetric")
        profile = {name: source.profile[name] for name in ("driver", "dtype", "nodata", "crs", "transform", "count")}
    with rasterio.open(to, "w", height=rows, width=cols, **profile) as target:
        target.write(heights, 1)
    return to


def mpi(bench: Bench) -> None:
    """A storm on a real terrain, on 8 cores with default options, against a hand-written MPI solver."""
    if not (bench.peers and bench.terrain):
        print("\nThe table `mpi` needs --peers and --terrain.")
        return
    peer, small = bench.peers / "mpi_flood.py", bench.terrain
    bench = replace(bench, cores=bench.cores[:8])
    large = mirrored(small, 3900, 4300, bench.scratch / "mirrored.tif")
    header("A storm on 8 cores, in seconds", "terrain", "steps", "run and verify", "run_seconds", "MPI", "its ratio")
    for terrain, duration_s in (small, 7200), (large, 2400):
        what = scenario(bench, "mpi", json.dumps(str(terrain)), duration_s, STORM.replace("3600", str(duration_s // 2)))
        runs, ours, theirs = [], [], []
        for _ in range(bench.repeats):
            began = time.monotonic()
            runs.append(bench.run("", what))
            bench.call([bench.command, "verify", bench.out, *what])
            ours.append(time.monotonic() - began)
            check_volume(bench.out)
            theirs.append(float(bench.call([sys.executable, peer, terrain, "--duration", duration_s]).split()[-1]))
        computing = spread([run.checked(runs[0]).seconds for run in runs])
        ratio = figure(median(theirs) / median(ours))
        row(terrain.name, runs[0].report["steps"], spread(ours), computing, spread(theirs), ratio)


TABLES: dict[str, Callable[[Bench], None]] = {"valley": valley, "wide": wide, "river": river, "mpi": mpi}
