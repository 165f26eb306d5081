#!/usr/bin/env python3
"""Compares the peaks in random sewer networks with those of SWMM's own engine. It needs numpy and swmm-toolkit.

    cargo build --release -p ledgerline-sewer --example route
    bench/sewers.py target/release/examples/route

Pipes are sized for a design flow, and each storm is a multiple of that. The last columns compare SWMM with itself,
under its other method of surcharge.
"""

import argparse
import importlib
import math
import random
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

SECONDS = 7200
DIAMETERS = [0.225, 0.3, 0.375, 0.45, 0.525, 0.6, 0.75, 0.9, 1.05, 1.2, 1.5, 1.8, 2.1]
Readings = dict[tuple[str, str], NDArray[np.float64]]


def network(seed: int, storm: float, has_structures: bool) -> str:
    """A tree of 60 junctions with a few loops, drops, short pipes and other shapes. One in three ends in the sea."""
    dice, count = random.Random(seed), 60
    parents = [-1] + [dice.randrange(max(0, node - 6), node) for node in range(1, count)]
    own = [dice.uniform(0.005, 0.04) for _ in parents]
    design = own.copy()
    for node in range(count - 1, 0, -1):
        design[parents[node]] += design[node]
    rows: dict[str, list[str]] = {}

    def add(section: str, *words: object) -> None:
        rows.setdefault(section, []).append(" ".join(f"{w:.4f}" if isinstance(w, float) else str(w) for w in words))

    inverts = {-1: 10.0}
    for node, parent in enumerate(parents):
        length = dice.uniform(2, 10) if dice.random() < 0.1 else dice.uniform(20, 120)
        slope = math.exp(dice.uniform(math.log(0.001), math.log(0.03)))
        drop = dice.uniform(0.05, 0.8) if dice.random() < 0.25 and node else 0.0
        inverts[node] = inverts[parent] + drop + slope * length
        size = next(d for d in DIAMETERS if 0.3117 * d ** (8 / 3) * slope**0.5 / 0.013 > design[node])
        ends, shape = (f"n{node}", f"n{parent}" if node else "out"), dice.random()
        kind = dice.choice(["orifice", "weir", "pump"]) if has_structures and node and dice.random() < 0.12 else "pipe"
        if kind == "pipe":
            add("JUNCTIONS", ends[0], inverts[node], size + dice.uniform(1.5, 3), 0, 0, 0)
            add("CONDUITS", f"c{node}", *ends, length, 0.013, 0, drop)
            sizes = ("EGG", 1.2 * size, 0) if shape < 0.1 else ("RECT_CLOSED", size, size) if shape < 0.2 else None
            add("XSECTIONS", f"c{node}", *(sizes or ("CIRCULAR", size, 0)), 0, 0, 1)
            if dice.random() < 0.2:
                add("LOSSES", f"c{node}", 0.5, 0.5, 0, "NO")
        else:
            add("STORAGE", ends[0], inverts[node], 4, 0, "FUNCTIONAL", dice.uniform(0, 20), 1, dice.uniform(20, 200))
        if kind == "orifice":
            add("ORIFICES", f"c{node}", *ends, dice.choice(["SIDE", "BOTTOM"]), 0, 0.65, dice.choice(["YES", "NO"]))
            add("XSECTIONS", f"c{node}", "CIRCULAR", 0.7 * size, 0, 0, 0)
        elif kind == "weir":
            form, section = dice.choice(
                [("TRANSVERSE", "RECT_OPEN"), ("SIDEFLOW", "RECT_OPEN"), ("V-NOTCH", "TRIANGULAR")]
            )
            add("WEIRS", f"c{node}", *ends, form, 0.3, 1.7, "NO", 0, 0)
            add("XSECTIONS", f"c{node}", section, 0.8, 2 * size, 0, 0)
        elif kind == "pump":
            add("PUMPS", f"c{node}", *ends, f"p{node}", "OFF", 0.6, 0.1)
            add("CURVES", f"p{node}", "PUMP3", 0, design[node], 4, 0.6 * design[node], 8, 0)
        add("INFLOWS", ends[0], "FLOW", f"s{node % 3}", "FLOW", 1, storm * own[node], 0.0005)
    for loop in range(3):
        low, high = sorted(dice.sample(range(count), 2), key=inverts.__getitem__)
        add("CONDUITS", f"l{loop}", f"n{high}", f"n{low}", dice.uniform(80, 200), 0.013, 0.1, 0.1)
        add("XSECTIONS", f"l{loop}", "CIRCULAR", 0.3, 0, 0, 0, 1)
    add("OUTFALLS", "out", 10, *(("FIXED", 10 + dice.uniform(0.2, 0.6)) if seed % 3 == 0 else ("FREE",)), "NO")
    for series in range(3):
        peak = dice.uniform(0.6, 0.9)
        for hours in np.linspace(0, 2, 41):
            add("TIMESERIES", f"s{series}", float(hours), math.exp(-(((hours - peak) / 0.25) ** 2)))
    options = "FLOW_UNITS CMS\nFLOW_ROUTING DYNWAVE\nSTART_DATE 01/01/2024\nEND_DATE 01/01/2024\nEND_TIME 02:00"
    body = "".join(f"[{section}]\n" + "\n".join(lines) + "\n" for section, lines in sorted(rows.items(), key=order))
    return f"[OPTIONS]\n{options}\nVARIABLE_STEP 0.75\nMINIMUM_STEP 0.05\nMAX_TRIALS 20\nHEAD_TOLERANCE 0.0005\n{body}"


def order(section: tuple[str, list[str]]) -> int:
    """SWMM wants nodes before links, and links before their shapes."""
    return {"JUNCTIONS": 0, "STORAGE": 0, "OUTFALLS": 0, "XSECTIONS": 2, "LOSSES": 2}.get(section[0], 1)


def swmm(file: Path, method: str) -> Readings:
    solver, kinds = (importlib.import_module(f"swmm.toolkit.{name}") for name in ("solver", "shared_enum"))
    own = file.with_suffix(".swmm")
    own.write_text(
        file.read_text().replace("[OPTIONS]\n", f"[OPTIONS]\nROUTING_STEP 0.25\nSURCHARGE_METHOD {method}\n")
    )
    solver.swmm_open(str(own), f"{own}.rpt", f"{own}.out")
    solver.swmm_start(0)
    node, link = kinds.ObjectType.NODE, kinds.ObjectType.LINK
    nodes, links = (range(solver.project_get_count(kind)) for kind in (node, link))
    rows = []
    while solver.swmm_stride(5) > 0:
        levels = [solver.node_get_result(at, kinds.NodeResult.HEAD) for at in nodes]
        rows.append(levels + [solver.link_get_result(at, kinds.LinkResult.FLOW) for at in links])
    names = [("node", solver.project_get_id(node, at)) for at in nodes]
    names += [("link", solver.project_get_id(link, at)) for at in links]
    solver.swmm_end()
    solver.swmm_close()
    return dict(zip(names, np.array(rows).T, strict=True))


def route(command: str, file: Path) -> Readings:
    lines = subprocess.run([command, file, str(SECONDS)], capture_output=True, text=True, check=True).stdout
    return {(kind, name): np.array(values, float) for kind, name, *values in map(str.split, lines.splitlines())}


def peaks_of(readings: Readings) -> dict[tuple[str, str], float]:
    """The greatest medians of a minute. SWMM's levels leap by metres for a step or two as a pipe fills."""
    return {key: np.median(sliding_window_view(abs(values), 13), axis=1).max() for key, values in readings.items()}


def errors(case: tuple[str, int, float, bool]) -> list[list[float]]:
    """Of levels in m and of flows as shares: ours, and then SWMM's with a slot. A flow counts as 10 l/s or more."""
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / "net.inp"
        file.write_text(network(*case[1:]))
        runs = route(case[0], file), swmm(file, "EXTRAN"), swmm(file, "SLOT")
        ours, fine, slotted = map(peaks_of, runs)
    found = []
    for peaks in (ours, slotted):
        found.append([peaks[key] - peak for key, peak in fine.items() if key[0] == "node" and key[1] != "out"])
        found.append([(peaks[key] - peak) / max(peak, 0.01) for key, peak in fine.items() if key[0] == "link"])
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("route")
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 20], metavar=("FIRST", "END"))
    given = parser.parse_args()
    print(
        "| storm | structures | levels within 10 cm | median, 95th, worst, cm | flows within 5% | the same, % |", end=""
    )
    print(" the slot's levels | cm | its flows | % |\n" + "| --- " * 10 + "|")
    with ProcessPoolExecutor(6) as pool:
        for has_structures in (False, True):
            for storm in (0.6, 1.5, 3.0):
                cases = [(given.route, seed, storm, has_structures) for seed in range(*given.seeds)]
                cells = [str(storm), "yes" if has_structures else "no"]
                for parts, limit in zip(zip(*pool.map(errors, cases), strict=True), [0.1, 0.05] * 2, strict=True):
                    sizes = abs(np.concatenate(parts))
                    spread = ", ".join(f"{100 * size:.1f}" for size in np.percentile(sizes, [50, 95, 100]))
                    cells += [f"{np.mean(sizes <= limit):.1%}", spread]
                print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
