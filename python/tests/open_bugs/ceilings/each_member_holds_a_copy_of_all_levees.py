"""A catalogue's memory grows as members times structures, in the command and in every node, whatever --memory says.

All members share 94 km of levees and differ only in their rain. Each process keeps a full copy of them for each
member, from its start, although `members_at_once = 1`. --control leaves
the levees out.
"""

import json

import kit

FEW, MANY, MEMORY_MIB = 100, 1500, 256


def check(folder):
    kit.ascii_grid(folder / "bed.asc", 400, 400, 5, lambda row, col: 20 - 0.005 * col)
    lines = [{"type": "LineString", "coordinates": [[20 + 40 * at, 20], [35 + 40 * at, 1980]]} for at in range(48)]
    features = [{"type": "Feature", "properties": {}, "geometry": line} for line in lines]
    (folder / "levees.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    levees = "" if kit.CONTROL else '[[weir]]\nfile = "levees.geojson"\ncrest_m = 21\n'
    peaks = {}
    for count in (FEW, MANY):
        members = "".join(f'[[member]]\nname = "m{at}"\nrain_mm_h = {10 + at / 100}\n' for at in range(count))
        (folder / "s.toml").write_text(
            f'terrain = "bed.asc"\nduration_s = 600\nmaps = ["max_depth"]\nmembers_at_once = 1\n{levees}{members}'
        )
        ran = kit.run(
            [
                "run",
                "--nodes",
                2,
                "--workers",
                1,
                "--memory",
                f"{MEMORY_MIB}MiB",
                "--time-limit",
                20,
                "--out",
                f"out{count}",
                "flood",
                "s.toml",
            ],
            folder,
            120,
        )
        if ran.code != 0 and "--time-limit" not in ran.text:
            raise kit.SetupFailed(f"{ran}: {ran.tail()}")
        peaks[count] = ran
    each = (peaks[MANY].peak_one - peaks[FEW].peak_one) / (MANY - FEW)
    return each * (MANY - FEW) > MEMORY_MIB, (
        f"under --memory {MEMORY_MIB}MiB and one member at a time, the largest process took "
        f"{peaks[FEW].peak_one:.0f} MiB with {FEW} members and "
        f"{peaks[MANY].peak_one:.0f} MiB with {MANY} (all three: {peaks[MANY].peak_all:.0f} MiB). That "
        f"is {each:.2f} MiB for each waiting member, "
        f"or {each * 10000 / 1024:.1f} GiB a process at 10,000"
    )


kit.main(check)
