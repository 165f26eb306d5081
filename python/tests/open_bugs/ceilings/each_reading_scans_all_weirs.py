"""After its last step, a flood spends a time of readings times weirs on its tables, on one thread of every node.

For each reading of each gauge, all weirs are searched for a notch under that gauge, although none has a breach. The
run stands at 100% meanwhile. The limits allow 10 million readings and 200,000 weirs, which would take over half an
hour. --control takes one reading at the
start and one at the end.
"""

import json

import kit

WEIRS, GAUGES, READINGS = 10_000, 1000, 4000


def layer(path, geometries):
    features = [
        {"type": "Feature", "properties": {"name": f"n{at}"}, "geometry": it} for at, it in enumerate(geometries)
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))


def check(folder):
    kit.ascii_grid(folder / "bed.asc", 306, 306, 5, lambda row, col: 20 - 0.0005 * col)
    corners = [(15 + 15 * (at % 100), 15 + 15 * (at // 100)) for at in range(WEIRS)]
    layer(folder / "walls.geojson", [{"type": "LineString", "coordinates": [[x, y], [x + 5, y]]} for x, y in corners])
    layer(
        folder / "gauges.geojson",
        [{"type": "Point", "coordinates": [x + 7.5, y + 7.5]} for x, y in corners[:: WEIRS // GAUGES]],
    )
    head = (
        f'terrain = "bed.asc"\nduration_s = {READINGS}\noutput_every_s = '
        f"{READINGS if kit.CONTROL else 1}\nrain_mm_h = 30\n"
        'edges = "closed"\nmaps = ["max_depth"]\n'
    )
    weirs, gauges = '[[weir]]\nfile = "walls.geojson"\ncrest_m = 21\n', '[[gauge]]\nfile = "gauges.geojson"\n'
    runs = {}
    for name, tables in (("weirs", weirs), ("gauges", gauges), ("both", weirs + gauges)):
        (folder / "s.toml").write_text(head + tables)
        runs[name] = ran = kit.run(["run", "--nodes", 2, "--workers", 1, "--out", name, "flood", "s.toml"], folder, 240)
        if ran.code != 0 and not (name == "both" and ran.why == "time"):
            raise kit.SetupFailed(f"{ran}: {ran.tail()}")
    weirs_s, gauges_s, both_s = (ran.seconds for ran in runs.values())
    return both_s > 3 * (weirs_s + gauges_s), (
        f"{WEIRS} weirs alone take {weirs_s:.1f} s, {GAUGES} gauges alone {gauges_s:.1f} s, and both {both_s:.1f} s "
        f"({runs['both'].cpu:.0f} s of CPU), which is {both_s / (weirs_s + gauges_s):.1f} times their sum"
    )


kit.main(check)
