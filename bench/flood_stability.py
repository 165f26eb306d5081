#!/usr/bin/env python3
"""Prints how fast the flood scheme's worst Fourier mode grows on a uniform flow, in percent a step.

The step is that of crates/flood/README.md, made linear about a depth H and a velocity (U, V). Lengths are in cells,
times in steps and depths in H, so U and V are Courant numbers. It fails if a mode grows in the solver's own steps:
whole, light or slowed. With `--others` it also shows the steps that were rejected. It needs numpy.
"""

import argparse
import sys
from collections.abc import Callable
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Signal = Callable[[float, float], float]
Rows = NDArray[np.complex128]
PHASES = np.linspace(-np.pi, np.pi, 49)
FROUDES = [0.005, 0.02, 0.1, 0.2, 0.34, 0.5, 0.8, 1.0, 1.4, 2.2, 4.0]
DEGREES = [0, 5, 10, 20, 45]
#: h^(4/3) / (g n² Δx): the cells within which friction would stop the water.
STOPPING_CELLS = [0.01, 0.1, 1, 3.6, 20, 100]
#: Beyond this Froude number, flow with friction has roll waves of its own.
ROLL_WAVES = 1.4
#: The cells that water crosses at most from one whole step to the next.
MOST_CROSSED = 0.6
#: `AHEAD` of crates/flood/src/kernel/calm.rs.
DAMPING = 0.15
#: Slowed water is never faster, beside its waves.
SLOWED_FROUDE = 0.5


def plain_signal(leaving: float, waves: float) -> float:
    """The signal of a step that doesn't look ahead."""
    return max(leaving + waves, 5 / 3 * leaving)


def signal(leaving: float, waves: float) -> float:
    """`signal` of crates/flood/src/kernel/pace.rs."""
    return max(min(waves + 1.5 * leaving, 1.125 * (waves + leaving)), 5 / 3 * leaving)


class Steps(NamedTuple):
    """A way to step."""

    #: The level is taken ahead by so many times the water's own Courant number.
    ahead: float = 0.5
    limit: Signal = signal
    #: The light steps after each whole one.
    light: int = 0
    #: Whether those find the velocity head anew.
    has_heads: bool = True
    #: The share of each force that acts. Under 1, the level is taken `DAMPING` steps further ahead.
    lightness: float = 1


def growth(froude: float, degrees: float, stopping: float, courant: float, steps: Steps) -> float:
    """That of one flow at a Courant number."""
    ahead, limit, light, has_heads, lightness = steps
    along = np.array([np.cos(np.radians(degrees)), np.sin(np.radians(degrees))])
    celerity = courant / limit(froude * along.sum(), np.sqrt(2))
    speed = froude * celerity
    flow, drag = speed * along, lightness / stopping
    if light and flow.sum() * (light + 1) > MOST_CROSSED:
        return 0
    damping = DAMPING * (lightness < 1)
    pull = celerity**2 / (1 + 2 * damping)
    ahead = ahead * flow.sum() + damping
    phase = np.stack(np.meshgrid(PHASES, PHASES[24:]), -1).reshape(-1, 2)
    half = np.exp(0.5j * phase)
    slope, carried = half - 1 / half, (1 - half**-2) @ flow

    # Each of these is a row of the step's matrix. That acts on the old depth, the two old velocities, and the depth for
    # which their fluxes were found.
    old = np.eye(4)
    gain = np.column_stack([np.zeros_like(carried), -slope, -carried])
    depth = old[0] + gain
    level = depth + ahead * gain
    # `lead` of crates/flood/src/kernel/mass.rs.
    middle = depth + 0.5 * gain * np.clip(
        1.5 - 10 / 3 * flow.sum() - 4 * pull / lightness * min(1, stopping**0.75), 0, 1
    )
    rows = [depth]
    for own, other in [(0, 1), (1, 0)]:
        driven = (1 - lightness * carried)[:, None] * old[1 + own] - pull * slope[:, [own]] * level
        across = np.cos(phase / 2).prod(1)[:, None] * old[1 + other]
        sideways = (along[own] - 1) * old[1 + own] + along[other] * across
        rougher = -4 / 3 * middle / half[:, [own]]
        rows.append((driven - drag * flow[own] * (sideways + speed * rougher)) / (1 + drag * (speed + flow[own])))

    # `head` and `Tangent` of crates/flood/src/kernel/light.rs.
    def head(level: Rows, velocities: list[Rows]) -> Rows:
        entering = sum(flow[own] * velocities[own] / half[:, [own]] for own in (0, 1))
        return np.asarray(level + has_heads * entering * lightness / pull)

    whole, first = rows[1:], head(level, [old[1], old[2]])
    for _ in range(light):
        gain = -slope[:, [0]] * rows[1] - slope[:, [1]] * rows[2] - carried[:, None] * middle
        middle = rows[0] + gain
        change = head(middle + ahead * gain, rows[1:]) - first
        driven_more = [rows[1 + own] - old[1 + own] - pull * slope[:, [own]] * change for own in (0, 1)]
        rows = [middle, *(whole[own] + driven_more[own] / (1 + drag * (speed + flow[own])) for own in (0, 1))]
    most = float(np.abs(np.linalg.eigvals(np.stack([*rows, middle], 1))).max())
    return float(100 * (most ** (1 / (light + 1)) - 1))


def main() -> int:
    """Prints a table of the worst of all flows, without friction and with it."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--others", action="store_true")
    smooth = list(product(FROUDES, DEGREES, [np.inf]))
    rough = list(product([froude for froude in FROUDES if froude <= ROLL_WAVES], DEGREES, STOPPING_CELLS))
    print("| ahead | signal | light steps | heads | lightness | Courant number | no friction | friction |")
    print(f"|{' --- |' * 8}")
    own = [Steps(light=light, lightness=lightness) for lightness in (1, 0.1) for light in (0, 1, 3, 7, 15)]
    others = [Steps(0, plain_signal), Steps(0.5, plain_signal), Steps(0.25), Steps(1), Steps(light=3, has_heads=False)]
    is_stable = True
    for steps, courant in product(own + others * parser.parse_args().others, [0.5, 0.9, 1]):
        fastest = SLOWED_FROUDE if steps.lightness < 1 else np.inf
        worst = [
            max((growth(*it, courant, steps), it) for it in flows if it[0] <= fastest) for flows in (smooth, rough)
        ]
        cells = [f"{percent:.3f}% at {flow}" if percent > 1e-5 else "none" for percent, flow in worst]
        about = [steps.ahead, steps.limit.__name__, *steps[2:], courant]
        print(f"| {' | '.join(map(str, about + cells))} |", flush=True)
        is_stable &= steps not in own or cells == ["none", "none"]
    print("\nNo mode grows in the solver's step." if is_stable else "\nA MODE GROWS in the solver's step.")
    return int(not is_stable)


if __name__ == "__main__":
    sys.exit(main())
