"""Each small read of the terrain visits every edit, so the time goes by edits times structures."""

import numpy as np
from kit import CONTROL, FLAT, cost, features, line, main, ring, write


def test():
    write("dem.tif", np.full((1000, 1000), 100.0), 4)
    places = np.random.default_rng(0).uniform(10, 3950, (12_000, 2)).round(1).tolist()
    features("pipes.geojson", *[("LineString", line((x, y), (x + 20, y)), {}) for x, y in places[:6000]])
    features("pads.geojson", *[("Polygon", [ring(x, y, x + 11, y + 9)], {}) for x, y in places[6000:]])
    keys, pipes = FLAT + "duration_s = 1\nmaps = []\n", '[[culvert]]\nfile = "pipes.geojson"\ndiameter_m = 1\n'
    pads = f'[[edit]]\n{"shape" if CONTROL else "file"} = "pads.geojson"\nraise_m = 0.1\n'
    alone = [cost("out", keys + it)[0] for it in (pipes, pads)]
    both = cost("out", keys + pipes + pads)[0]
    return both > 3 * sum(
        alone
    ) + 1, f"6,000 culverts take {alone[0]:.1f} s of CPU, 6,000 edits {alone[1]:.1f} s, and both {both:.1f} s"


main(test)
