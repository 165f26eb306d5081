"""A series may be pairs of a date and a value. Inside `wind`, or in a table with a `file`, the dates turn into text."""

from kit import CONTROL, Refused, at, features, flood, lake, main, point


def test():
    keys, refused = lake(), []
    features("rivers.geojson", ("Point", at(1050, 1050), {}))
    pairs = "[[0, 20], [10800, 20]]" if CONTROL else "[[2024-05-01T00:00:00Z, 20], [2024-05-01T03:00:00Z, 20]]"
    flood("out", keys + f"[[inflow]]\n{point(1050, 1050)}m3_s = {pairs}\n")
    for case, more in [
        ("wind", f"wind = {{ speed_m_s = {pairs}, from_deg = 270 }}\n"),
        ("a layer's inflow", f'[[inflow]]\nfile = "rivers.geojson"\nm3_s = {pairs}\n'),
    ]:
        try:
            flood("out", keys + more)
        except Refused as error:
            refused.append(f"{case}: {str(error)[:120]}")
    return bool(refused), " | ".join(refused) or "both are read, as in a plain [[inflow]]"


main(test)
