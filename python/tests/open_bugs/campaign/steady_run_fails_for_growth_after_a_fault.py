"""The disks are nearly full, and a run of steady size goes on, as the manual allows. Then an ordinary fault comes.

    --fault leader   the leader's agent restarts. It has no cores, and so none of the run's nodes (the default)
    --fault worker   the agent of one of the run's machines is away for 6 s
    --fault drain    one of the run's machines is drained

The run has not grown, so it must go on. With --control there is no fault.
"""

import os
import shutil
import sys
import time

import kit

FAULT = sys.argv[sys.argv.index("--fault") + 1] if "--fault" in sys.argv else "leader"
WORKERS = [3, 4, 5, 6]


def trial(control):
    cores = dict.fromkeys(range(3), 0) | dict.fromkeys(WORKERS, 1)
    with kit.Cluster(
        7, cores=cores, users=("ana", "bo"), disk_mib=1000, voters=3, own={n: ["--no-vote"] for n in WORKERS}
    ) as c:
        kit.ring(c.dir / "small.jsonl", 2, 2, 0)
        kit.ring(c.dir / "large.jsonl", 35, 2, 0, size=10 << 20)
        kit.ring(c.dir / "steady.jsonl", 12, 2000, 0.05, size=256 << 10)
        for who, words in (("bo", ["tasks", "small.jsonl"]), ("ana", ["--dump", "tasks", "large.jsonl"])):
            if c.follow(c.submit(*words, user=who), 60)[-1]["state"] != "complete":
                raise kit.SetUpFailed("the first runs")
        run = c.submit("--nodes", 4, "--save-every", 2, "tasks", "steady.jsonl", user="ana")
        c.follow(run, 60, lambda view: view["saves"] >= 5)
        for n in WORKERS:  # other files leave 40 MiB on each disk, which is room for many more such runs
            with (c.disk(n).parent / "other").open("w") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(c.disk(n)).free - (40 << 20))
        views = c.follow(run, 10)
        if views[-1]["state"] != "running":
            raise kit.SetUpFailed(f"the run is not steady: {views[-1]['error']}")
        size = max(view["disk_bytes"] for view in views)
        for _ in range(0 if control else 1 if FAULT == "drain" else 3):
            if FAULT == "drain":
                c.call("cluster drain", "m4", limit=30)
            else:
                c.kill(victim := c.leader() if FAULT == "leader" else 4)
                time.sleep(6)
                c.start(victim)
            if c.follow(run, 10)[-1]["state"] in kit.ENDED:
                break
        last = c.follow(run, 30 if control else 5)[-1]
        print("\n".join(c.events(run)))
        if last["state"] == "failed":
            print("a resume:", c.call("resume", run, user="ana")[0], time.sleep(3) or c.ps(run)["waiting"])
            return (
                True,
                f"a run that was steady at {size / 2**20:.1f} MiB failed after the fault `{FAULT}`: {last['error']}",
            )
        return False, f"the run of {size / 2**20:.1f} MiB is {last['state']}, with {last['saves']} saves"


kit.main(trial)
