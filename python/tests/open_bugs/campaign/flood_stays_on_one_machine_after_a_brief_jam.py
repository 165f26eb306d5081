"""A flood does well on five machines. Then the network is jammed for 8 s, and is as good as before.

The flood may give machines back, but must take them again, since they make it four times as fast. It needs five
free CPUs. With --control there is no jam.
"""

import os

import kit

FLOOD = "terrain = { seed = 7, rows = 1536, cols = 1792, cell_m = 10 }\nduration_s = 90000\nrain_mm_h = 40\n"
JAM_S, MBIT_S, CALM_S = 8, 4, 50


def pace(views):
    return ((views[-1]["fraction"] or 0) - (views[0]["fraction"] or 0)) / (views[-1]["t"] - views[0]["t"])


def trial(control):
    cpus = sorted(os.sched_getaffinity(0))
    with kit.Cluster(5, cpus=(cpus * 5)[:5]) as c:
        (c.dir / "f.toml").write_text(FLOOD)
        run = c.submit("flood", "f.toml")
        c.follow(run, 16, every=1)
        before = c.follow(run, 6, every=1)
        if before[-1]["state"] != "running" or before[-1]["node_count"] < 4:
            raise kit.SetUpFailed(f"the flood has {before[-1]['node_count']} nodes before the jam")
        for n in [] if control else c.all:
            c.cap(n, MBIT_S)
        c.follow(run, JAM_S, every=1)
        c.heal()
        shrinks = kit.until(lambda: any("fewer cores" in it for it in c.events(run)), 20, 1)
        if not shrinks or c.follow(run, 130, lambda it: it["node_count"] == 1, every=1)[-1]["node_count"] > 1:
            return False, f"the flood has kept {c.ps(run)['node_count']} nodes"
        after = c.follow(run, CALM_S, lambda it: it["node_count"] > 1, every=1)
        print("\n".join(it[:150] for it in c.events(run)))
        if after[-1]["node_count"] > 1:
            return False, "the flood has taken its machines again"
        return (
            True,
            f"the flood has been on one machine for {CALM_S} s, beside four idle ones. It was "
            f"{pace(before) / pace(after[-10:]):.1f} times as fast on five",
        )


kit.main(trial)
