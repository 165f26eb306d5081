"""A catalogue of river floods on one ground. Time and memory go by members times the features of its layer."""

import numpy as np
from kit import CONTROL, FLAT, SOUTH, WEST, cost, features, flat, main, ring


def test():
    flat()
    places = np.random.default_rng(0).uniform(10, 380, (2000, 2)).round(1).tolist()
    features("pads.geojson", *[("Polygon", [ring(x, y, x + 11, y + 9)], {}) for x, y in places])
    members = "".join(
        f'[[member]]\nname = "e{at}"\ninflow = [{{ x = {WEST + 505}, y = {SOUTH + 205}, m3_s = {at + 1} }}]\n'
        for at in range(300)
    )
    keys = FLAT + "duration_s = 1\nmaps = []\n"
    bare = cost("out", keys + members)
    edited = cost(
        "out", keys + f'[[edit]]\n{"shape" if CONTROL else "file"} = "pads.geojson"\nraise_m = 0.01\n' + members
    )
    shown = edited[1] > bare[1] + 200
    return (
        shown,
        f"300 members take {bare[0]:.1f} s and {bare[1]:.0f} MiB, and with 2,000 edits that they share "
        f"{edited[0]:.1f} s and {edited[1]:.0f} MiB",
    )


main(test)
