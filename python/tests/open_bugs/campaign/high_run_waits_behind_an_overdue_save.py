"""A low run with long kernels fills the cluster, and a high run comes once the low one's save is called overdue.

The queue's README: the high run starts beside it after 2 s, or at the latest stops it after 60 s. With --control
the high run comes earlier, before the warning.
"""

import json
import time

import kit

KERNEL_S, LIMIT_S = 200, 100


def trial(control):
    with kit.Cluster(3, cores=1) as c:
        with (c.dir / "low.jsonl").open("w") as out:
            for x in range(3):
                print(json.dumps({"tile": f"t{x}", "bytes": 4096, "group": x}), file=out)
            for seconds in (1, KERNEL_S, KERNEL_S):
                for x in range(3):
                    print(json.dumps({"task": "mix", "update": [f"t{x}"], "sleep_us": seconds * 10**6}), file=out)
        kit.ring(c.dir / "high.jsonl", 3, 3, 0.01)
        low = c.submit("--priority", "low", "--nodes", 3, "tasks", "low.jsonl")
        kit.until(lambda: c.ps(low)["tasks_done"] >= 3, what="the low run's first tasks")
        time.sleep(8 if control else 28)
        warning = c.ps(low)["error"]
        began, high = kit.now(), c.submit("--priority", "high", "--nodes", 3, "tasks", "high.jsonl")
        last = c.follow(high, LIMIT_S, lambda view: view["state"] != "queued", every=1)[-1]
        print("the low run said:", warning, "\nthe high run says:", last["waiting"], "\n" + "\n".join(c.events(low)))
        if last["state"] == "queued":
            return (
                True,
                f"the high run is still queued after {last['t'] - began:.0f} s, and the low run was never asked "
                f"to give way",
            )
        return False, f"the high run started after {last['t'] - began:.0f} s"


kit.main(trial)
