"""Each cell of a roof searches up to 201 by 201 cells for open ground, in every member."""

import numpy as np
from kit import CONTROL, FLAT, cost, features, main, ring, write


def test():
    write("dem.tif", np.full((800, 800), 100.0), 0.5)
    side = 15 if CONTROL else 200
    features("roof.geojson", ("Polygon", [ring(100, 100, 100 + side, 100 + side)], {}))
    keys = FLAT + 'duration_s = 1\ninitial_level_m = 100.5\nbuildings = { file = "roof.geojson", height_m = 5 }\n'
    without, with_it = cost("out", keys)[0], cost("out", keys + 'receptors = "roof.geojson"\n')[0]
    return (
        with_it > 3 * without + 2,
        f"one warehouse on cells of 0.5 m takes {without:.1f} s of CPU, and as a receptor {with_it:.1f} s",
    )


main(test)
