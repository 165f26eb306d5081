"""The flood solver's benchmarks. Rates are in millions of cell updates a second, over run_seconds."""

import json
import sys
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from statistics import mean, median

from harness import Bench, Result, Words, figure, header, row, spread

CELL_M = 30
STORM = 'manning = 0.05\nedges = "closed"\nrain_mm_h = [[0, 50], [3600, 0]]\n'


def generated(bench: Bench, rows: int, cols: int) -> str:
    return f"{{ seed = {bench.seed()}, rows = {rows}, cols = {cols}, cell_m = {CELL_M} }}"


def scenario(bench: Bench, name: str, terrain: str, duration_s: int, rest: str = STORM) -> Words:
    path = bench.scratch / f"{name}.toml"
    path.write_text(f"terrain = {terrain}\nduration_s = {duration_s}\n{rest}", encoding="utf-8")
    return ["flood", path]


def rate(result: Result) -> float:
    return float(result.report["cell_updates"]) / result.seconds / 1e6


def check_volume(bench: Bench) -> None:
    """Checks that the last run neither made nor lost water."""
    volume = json.loads((bench.out / "volume.json").read_text(encoding="utf-8"))
    entered = volume["initial_m3"] + volume["rain_m3"] + volume["inflow_m3"]
    left = volume["outflow_m3"] + volume["infiltration_m3"] + volume["stored_m3"]
    if not abs(entered - left) <= 1e-5 * entered:
        raise RuntimeError(f"the volumes don't balance: {volume}")


def valley(bench: Bench) -> None:
    """A two-hour storm on a valley that one machine holds easily."""
    terrain = json.dumps(str(bench.terrain)) if bench.terrain else generated(bench, 975, 714)
    what = scenario(bench, "valley", terrain, 7200)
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
    check_volume(bench)
    name = bench.terrain.name if bench.terrain else "a generated valley"
    header(f"A storm on {name}, saving on", "case", "steps", "run_seconds", "total_seconds", "rate", "over 1 node")
    one_node = median(map(rate, results["1 node"]))
    for case, runs in results.items():
        rates = [rate(run.checked(results["one core"][0])) for run in runs]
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
        check_volume(bench)
        bench.call([bench.command, "verify", bench.out, *storm])
        return result

    in_cache = partial(replace(bench, cores=bench.cores[:1]).run, "--sequential", cached)
    results = bench.alternate({"core": in_cache, "storm": checked_storm, "ends": partial(bench.run, options, instant)})
    for runs in results.values():
        for run in runs:
            run.checked(runs[0])
    core, nodes = ([rate(run) for run in results[case]] for case in ("core", "storm"))
    whole, ends = ([run.report["total_seconds"] for run in results[case]] for case in ("storm", "ends"))
    header("A storm on 8,192 x 8,192 cells, on 24 nodes, saving on", "measure", "figure")
    row("one core's rate in cache", spread(core))
    row("the rate of 24 nodes", spread(nodes))
    row("its share of 24 such cores", f"{median(nodes) / median(core) / 24:.0%}")
    row("total_seconds", spread(whole))
    row("total_seconds of a one-second storm: start, terrain, maps and stop", spread(ends))


def river(bench: Bench) -> None:
    """A flood wave that runs down a dry valley."""
    side, nodes = 2048, 16
    inflow = f"[[inflow]]\nx = {CELL_M / 2}\ny = {side * CELL_M / 2}\nm3_s = [[0, 0], [600, 5000]]\n"
    what = scenario(bench, "river", generated(bench, side, side), 36_000, f'manning = 0.04\nedges = "closed"\n{inflow}')
    reference = bench.run("--sequential", what)
    check_volume(bench)
    runs = [bench.status_after(f"--nodes {nodes} --workers 1", what) for _ in range(bench.repeats)]
    loads = [[node["counters"]["busy_micros"] for node in status["nodes"]] for _, status in runs]
    header(f"A river flood on {side:,} x {side:,} cells, on {nodes} nodes, saving on", "measure", "figure")
    row("cells computed, of all", f"{reference.report['cell_updates'] / reference.report['steps'] / side**2:.1%}")
    row("one core's rate on those cells", figure(rate(reference)))
    row("the nodes' rate", spread([rate(run.checked(reference)) for run, _ in runs]))
    row("the busiest node's kernel time over the mean", spread([max(load) / mean(load) for load in loads]))


TABLES: dict[str, Callable[[Bench], None]] = {"valley": valley, "wide": wide, "river": river}
