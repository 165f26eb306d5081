#!/usr/bin/env python3
"""Prints how fast the flood scheme's worst Fourier mode grows on a uniform flow, in percent a step.

The step is that of crates/flood/README.md, made linear about a depth H and a velocity (U, V). Lengths are in cells,
times in steps and depths in H, so U and V are Courant numbers. It fails if a mode grows in the solver's own step.
With `--others` it also shows the steps that were rejected. It needs numpy.
"""

import argparse
import sys
from collections.abc import Callable
from itertools import product

import numpy as np

Signal = Callable[[float, float], float]
PHASES = np.linspace(-np.pi, np.pi, 49)
FROUDES = [0.005, 0.02, 0.1, 0.2, 0.34, 0.5, 0.8, 1.0, 1.4, 2.2, 4.0]
DEGREES = [0, 5, 10, 20, 45]
#: h^(4/3) / (g n² Δx): the cells within which friction would stop the water.
STOPPING_CELLS = [0.01, 0.1, 1, 3.6, 20, 100]
#: Beyond this Froude number, flow with friction has roll waves of its own.
ROLL_WAVES = 1.4


def plain_signal(leaving: float, waves: float) -> float:
    """The signal of a step that doesn't look ahead."""
    return max(leaving + waves, 5 / 3 * leaving)


def signal(leaving: float, waves: float) -> float:
    """`signal` of crates/flood/src/kernel/pace.rs."""
    return max(min(waves + 1.5 * leaving, 1.125 * (waves + leaving)), 5 / 3 * leaving)


def growth(froude: float, degrees: float, stopping: float, courant: float, ahead: float, limit: Signal) -> float:
    """That of one flow at a Courant number, with the level taken `ahead` times the water's own Courant number."""
    along = np.array([np.cos(np.radians(degrees)), np.sin(np.radians(degrees))])
    celerity = courant / limit(froude * along.sum(), np.sqrt(2))
    speed = froude * celerity
    flow, drag = speed * along, 1 / stopping
    phase = np.stack(np.meshgrid(PHASES, PHASES[24:]), -1).reshape(-1, 2)
    half = np.exp(0.5j * phase)
    slope, carried = half - 1 / half, (1 - half**-2) @ flow

    # Each of these is a row of the step's matrix. That acts on the old depth, the two old velocities, and the depth for
    # which their fluxes were found.
    old = np.eye(4)
    gain = np.column_stack([np.zeros_like(carried), -slope, -carried])
    depth = old[0] + gain
    level = depth + ahead * flow.sum() * gain
    # `lead` of crates/flood/src/kernel/mass.rs.
    middle = depth + 0.5 * gain * np.clip(1.5 - 10 / 3 * flow.sum() - 4 * celerity**2 * min(1, stopping**0.75), 0, 1)
    rows = [depth]
    for own, other in [(0, 1), (1, 0)]:
        driven = (1 - carried)[:, None] * old[1 + own] - celerity**2 * slope[:, [own]] * level
        across = np.cos(phase / 2).prod(1)[:, None] * old[1 + other]
        sideways = (along[own] - 1) * old[1 + own] + along[other] * across
        rougher = -4 / 3 * middle / half[:, [own]]
        rows.append((driven - drag * flow[own] * (sideways + speed * rougher)) / (1 + drag * (speed + flow[own])))
    return 100 * (float(np.abs(np.linalg.eigvals(np.stack([*rows, middle], 1))).max()) - 1)


def main() -> int:
    """Prints a table of the worst of all flows, without friction and with it."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--others", action="store_true")
    smooth = list(product(FROUDES, DEGREES, [np.inf]))
    rough = list(product([froude for froude in FROUDES if froude <= ROLL_WAVES], DEGREES, STOPPING_CELLS))
    print("| ahead | signal | Courant number | no friction | friction |\n| --- | --- | --- | --- | --- |")
    own, others = (0.5, signal), [(0, plain_signal), (0.5, plain_signal), (0.25, signal), (1, signal)]
    is_stable = True
    for (ahead, limit), courant in product([own, *others * parser.parse_args().others], [0.5, 0.9, 1]):
        worst = [max((growth(*flow, courant, ahead, limit), flow) for flow in flows) for flows in (smooth, rough)]
        cells = [f"{percent:.3f}% at {flow}" if percent > 1e-5 else "none" for percent, flow in worst]
        print(f"| {ahead} | {limit.__name__} | {courant} | {' | '.join(cells)} |")
        is_stable &= (ahead, limit) != own or cells == ["none", "none"]
    print("\nNo mode grows in the solver's step." if is_stable else "\nA MODE GROWS in the solver's step.")
    return int(not is_stable)


if __name__ == "__main__":
    sys.exit(main())
