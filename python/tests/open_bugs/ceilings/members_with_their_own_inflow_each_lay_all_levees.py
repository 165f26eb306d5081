"""The command takes 0.2 s and 8 MiB for each event of a river's catalogue before the first task, and each node about
half of that memory.

The members share their terrain, their levees and the place of their inflow, and differ in its discharge. So each is
a site of its own, and all the levees are laid and checked anew for it, on one thread, and all of that is kept. At
that rate 10,000 events would take half an hour and 80 GiB. --control has them differ in roughness instead.
"""

import json

import kit

FEW, MANY, MEMORY_MIB = 5, 150, 256


def check(folder):
    kit.ascii_grid(folder / "bed.asc", 400, 400, 5, lambda row, col: 20 - 0.005 * col)
    lines = [{"type": "LineString", "coordinates": [[20 + 40 * at, 20], [35 + 40 * at, 1980]]} for at in range(48)]
    features = [{"type": "Feature", "properties": {}, "geometry": line} for line in lines]
    (folder / "levees.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    head = (
        'terrain = "bed.asc"\nduration_s = 600\nedges = "closed"\nmaps = ["max_depth"]\nmembers_at_once = 1\n'
        'inflow = [{ x = 1000, y = 1003, m3_s = 1 }]\n[[weir]]\nfile = "levees.geojson"\ncrest_m = 21\n'
    )

    def own(at):
        return (
            f"manning = {0.03 + at / 1e4}"
            if kit.CONTROL
            else f"inflow = [{{ x = 1000, y = 1003, m3_s = {1 + at / 100} }}]"
        )

    runs = {}
    for count in (FEW, MANY):
        (folder / "s.toml").write_text(
            head + "".join(f'[[member]]\nname = "m{at}"\n{own(at)}\n' for at in range(count))
        )
        began = []

        def each(seconds, process, count=count, began=began):
            if kit.status(folder / f"state{count}").get("tasks_done"):
                began.append(seconds)
                process.send_signal(2)

        ran = kit.run(
            [
                "run",
                "--nodes",
                2,
                "--workers",
                1,
                "--memory",
                f"{MEMORY_MIB}MiB",
                "--state",
                f"state{count}",
                "--out",
                f"out{count}",
                "flood",
                "s.toml",
            ],
            folder,
            240,
            each=each,
        )
        if not began and ran.code != 0:
            raise kit.SetupFailed(f"{ran}: {ran.tail()}")
        runs[count] = (began[0] if began else ran.seconds, ran.peak_one)
    (few_s, few_mib), (many_s, many_mib) = runs[FEW], runs[MANY]
    return many_mib - few_mib > 2 * MEMORY_MIB or many_s > 8 * few_s, (
        f"the first task ended after {few_s:.1f} s with {FEW} members and {many_s:.1f} s with {MANY}. "
        f"The largest process took {few_mib:.0f} and "
        f"{many_mib:.0f} MiB under --memory {MEMORY_MIB}MiB. At that rate 10,000 members take "
        f"{(many_s - few_s) / (MANY - FEW) * 1e4 / 60:.0f} minutes "
        f"and {(many_mib - few_mib) / (MANY - FEW) * 1e4 / 1024:.0f} GiB"
    )


kit.main(check)
