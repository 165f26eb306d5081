"""A layer of gauges takes a time that grows with the square of its size, since each gauge's read of the terrain passes
over all gauges.

Eight times the gauges take far over eight times as long, and the allowed 200,000 take minutes. --control has as
many edits of the ground.
"""

import json

import kit

FEW, MANY = 15_000, 120_000


def check(folder):
    kit.ascii_grid(folder / "bed.asc", 400, 400, 5, lambda row, col: 20 - 0.0005 * col)
    table = (
        '[[edit]]\nfile = "places.geojson"\nraise_m = 0.1\nwidth_m = 1\n'
        if kit.CONTROL
        else '[[gauge]]\nfile = "places.geojson"\n'
    )
    (folder / "s.toml").write_text(
        f'terrain = "bed.asc"\nduration_s = 10\nrain_mm_h = 30\nedges = "closed"\nmaps = ["max_depth"]\n{table}'
    )
    seconds = []
    for count in (FEW, MANY):
        points = [[12.5 + 5 * (at % 390), 12.5 + 5 * (at // 390)] for at in range(count)]
        shapes = (
            {"type": "LineString", "coordinates": [[x, y], [x + 1, y]]}
            if kit.CONTROL
            else {"type": "Point", "coordinates": [x, y]}
            for x, y in points
        )
        features = [
            {"type": "Feature", "properties": {} if kit.CONTROL else {"name": f"gauge {at:06}"}, "geometry": it}
            for at, it in enumerate(shapes)
        ]
        (folder / "places.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        ran = kit.run(["run", "--nodes", 2, "--workers", 1, "--out", "out", "flood", "s.toml"], folder, 240)
        if ran.code != 0 and not (count == MANY and ran.why == "time"):
            raise kit.SetupFailed(f"{ran}: {ran.tail()}")
        seconds.append(ran.seconds)
    return (
        seconds[1] > 20 * seconds[0],
        f"{FEW} features take {seconds[0]:.1f} s and {MANY} take {seconds[1]:.1f} s, which is "
        f"{seconds[1] / seconds[0]:.0f} times as long",
    )


kit.main(check)
