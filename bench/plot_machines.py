#!/usr/bin/env python3
"""Plots a flood's time against the number of machines. It needs matplotlib.

bench/plot_machines.py docs/machines.png 1=242,244,215 2=119,114,126 --beside 0.6.1=357
"""

import argparse
from pathlib import Path
from statistics import median

from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("picture", type=Path)
    parser.add_argument("times", nargs="+", metavar="MACHINES=SECONDS,...")
    parser.add_argument("--beside", metavar="NAME=SECONDS", help="another solver's time on one machine")
    args = parser.parse_args()
    pairs = (word.split("=") for word in args.times)
    times = {int(count): [float(it) for it in runs.split(",")] for count, runs in pairs}
    counts, medians = list(times), [median(runs) for runs in times.values()]

    figure = Figure(figsize=(6, 3.6), layout="constrained")
    axes = figure.subplots()
    if args.beside:
        name, seconds = args.beside.split("=")
        axes.axhline(float(seconds), color="tab:red", linestyle="--", label=f"{name} on one machine")
    axes.plot(counts, medians, color="tab:blue", label="the median, and each run")
    for count, runs in times.items():
        axes.plot([count] * len(runs), runs, ".", color="tab:blue")
    axes.plot(counts, [medians[0] * counts[0] / count for count in counts], ":", color="gray", label="perfect scaling")
    axes.set_xscale("log", base=2)
    axes.set_xticks(counts, [str(count) for count in counts])
    axes.set(xlabel="machines", ylabel="seconds to verified maps", ylim=(0, None))
    axes.legend(loc="center right")
    figure.savefig(args.picture, dpi=110)


if __name__ == "__main__":
    main()
