"""An ensemble of reservoirs, each under its own random rain. `peak.npy` has each member's highest storage."""

import argparse

import ledgerline as ll
import numpy as np

RELEASE = 0.05


@ll.kernel
def run_year(storage: ll.Update, peak: ll.Update, batch: int, year: int) -> None:
    # The seed comes from the arguments, so a task that is redone draws the same rain.
    for rain in np.random.default_rng([batch, year]).random((365, storage.size)):
        storage += rain - RELEASE * storage
        np.maximum(peak, storage, out=peak)


@ll.kernel
def add_up(values: ll.Read, part: ll.Fill) -> None:
    part[0] = values.sum()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--members", type=int, default=1600)
parser.add_argument("--years", type=int, default=20)
args = parser.parse_args()

with ll.Flow() as flow:
    storage = flow.array("storage", args.members, tile=100)
    peak = flow.array("peak", args.members, tile=100)
    for year in range(args.years):
        run_year.map(storage, peak, ll.each(range(len(storage))), year)

    total = flow.reduction("total", peak)
    add_up.map(peak, total.parts)
    flow.report("mean_peak", flow.read(total.sum())[0] / args.members)
    flow.export(peak)
