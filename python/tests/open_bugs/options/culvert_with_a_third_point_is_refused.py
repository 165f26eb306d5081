"""Culverts in asset layers are polylines. One point between the ends, even on the straight line, refuses the layer."""

from kit import CONTROL, FLAT, Refused, features, flat, flood, line, main


def test():
    flat()
    middle = [] if CONTROL else [(115, 100)]
    features("pipes.geojson", ("LineString", line((100, 100), *middle, (130, 100)), {"diameter_m": 1}))
    try:
        flood("out", FLAT + "duration_s = 10\n" + '[[culvert]]\nfile = "pipes.geojson"\n')
    except Refused as error:
        return True, str(error)
    return False, "it is read"


main(test)
