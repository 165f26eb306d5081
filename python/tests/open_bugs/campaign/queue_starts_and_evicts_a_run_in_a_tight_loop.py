"""A high run is resumed on fewer nodes, and waits for a low run's last save. Another low run is in the queue.

The cores that the high run needs are held for it, so the other run gives way at most once. With --control the high
run is resumed with its old node count.
"""

import json

import kit


def trial(control):
    with kit.Cluster(4, memory="512MiB") as c:
        kit.ring(c.dir / "high.jsonl", 8, 2000, 0.05, 2 << 20)
        kit.ring(c.dir / "other.jsonl", 4, 2000, 0.05)
        with (c.dir / "slow.jsonl").open("w") as out:  # its last save waits for a kernel of 25 s
            for x in range(2):
                print(json.dumps({"tile": f"t{x}", "bytes": 64 << 20, "group": x}), file=out)
            for seconds in (0, 25, 25, 25):
                for x in range(2):
                    print(json.dumps({"task": "mix", "update": [f"t{x}"], "sleep_us": seconds * 10**6}), file=out)
        high = c.submit(
            "--priority", "high", "--nodes", 4, "--memory", "24MiB", "--save-every", 1, "tasks", "high.jsonl"
        )
        c.follow(high, 30, lambda it: it["tasks_saved"] > 50)
        c.call("cancel", high)
        slow = c.submit("--priority", "low", "--nodes", 2, "tasks", "slow.jsonl")
        c.follow(slow, 30, lambda it: it["tasks_done"] >= 2)
        c.call("resume", high, *[] if control else ["--nodes", 1])
        began, other = kit.now(), c.submit("--priority", "low", "--nodes", 2, "tasks", "other.jsonl")
        last = c.follow(high, 90, lambda it: it["state"] != "queued", every=1)[-1]
        evictions = sum("to give way" in it for it in c.events(other))
        return (
            evictions > 5,
            f"in the {last['t'] - began:.0f} s that the high run waited, the other run's log has "
            f"{evictions} starts that gave way at once",
        )


kit.main(trial)
