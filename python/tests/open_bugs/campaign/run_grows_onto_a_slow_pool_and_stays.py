"""A task list runs on three machines. Three more join, on links of $MBIT (10) Mbit/s. The queue grows the run onto
them, and it stays, far slower.

--control keeps the pool away.
"""

import os

import kit


def trial(control):
    pool = (3, 4, 5)
    with kit.Cluster(6, cores=2, voters=3, own={n: ["--no-vote"] for n in pool}) as c:
        kit.ring(c.dir / "list.jsonl", 24, 800, 0.05, 1 << 18)
        for n in pool:
            c.agents[n].terminate()
        for n in pool:
            c.agents[n].wait()
            c.cap(n, int(os.environ.get("MBIT", 10)))
        run = c.submit("tasks", "list.jsonl")
        before = c.follow(run, 60, lambda it: it["tasks_saved"] and it["tasks_done"] > 900)
        if not control:
            c.start(*pool)
        after = c.follow(run, 110, every=1)

        def pace(it):
            return round((it[-1]["tasks_done"] - it[0]["tasks_done"]) / (it[-1]["t"] - it[0]["t"]), 1)

        print(*[it[:200] for it in c.events(run)], sep="\n")
        return (
            pace(after[-30:]) < pace(before) / 2,
            f"{pace(before)} tasks a second before, and {pace(after[-30:])} in the last 30 of 110 s, on "
            f"{after[-1]['node_count']} nodes. {after[-1]['error']}",
        )


kit.main(trial)
