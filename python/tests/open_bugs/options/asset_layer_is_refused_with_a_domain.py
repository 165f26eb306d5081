"""A county's layer has features beyond the catchment. They are left out only if their box misses the raster's."""

from kit import CONTROL, FLAT, Refused, at, features, flat, flood, line, main, ring


def test():
    flat()
    features("domain.geojson", ("Polygon", [ring(0, 0, 400, 400)], {}))
    far = 5000 if CONTROL else 0
    inside = ("LineString", line((100, 100), (130, 130)), {})
    outside = ("LineString", line((500 + far, 100), (530 + far, 130)), {})
    round_the_corner = ("LineString", line((500 + far, 500), (700 + far, 500), (700 + far, 300)), {})
    domain, refused = 'domain = "domain.geojson"\n', []
    for case, keys, shapes in [
        ("a culvert outside the domain", domain + "[[culvert]]\ndiameter_m = 1\n", [inside, outside]),
        ("a weir outside the domain", domain + "[[weir]]\ncrest_m = 101\n", [inside, outside]),
        (
            "a gauge outside the domain",
            domain + "[[gauge]]\n",
            [("Point", at(100, 100), {}), ("Point", at(500 + far, 100), {})],
        ),
        ("a weir that passes the raster's corner", "[[weir]]\ncrest_m = 101\n", [inside, round_the_corner]),
        ("an edit that passes it", "[[edit]]\nwidth_m = 5\nraise_m = 1\n", [inside, round_the_corner]),
    ]:
        features("assets.geojson", *shapes)
        try:
            flood("out", FLAT + "duration_s = 10\n" + keys + 'file = "assets.geojson"\n')
        except Refused:
            refused.append(case)
    return bool(refused), f"the whole layer is refused for {len(refused)} of 5: {'; '.join(refused) or 'none'}"


main(test)
