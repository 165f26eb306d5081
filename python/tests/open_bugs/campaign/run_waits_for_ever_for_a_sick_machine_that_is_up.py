"""The cluster's only large machine has a slow disk, and is called sick. A run with --workers fits only there.

It must start there, as it does with --nodes. With --control the disk is sound.
"""

import kit


def trial(control):
    with kit.Cluster(4, cores={0: 1, 1: 1, 2: 1, 3: 4}, slow_disks=True) as c:
        kit.ring(c.dir / "list.jsonl", 8, 20, 0.05)
        if not control:
            kit.ring(c.dir / "first.jsonl", 14, 2000, 0.1, 1 << 20)
            first = c.submit("--nodes", 7, "--save-every", 1, "tasks", "first.jsonl")
            c.follow(first, 30, lambda it: it["saves"])
            c.slow_disk(3, mb_s=0.5, sync_ms=600)
            kit.until(lambda: c.listed()[3]["sick"], 60, 1, what="the slow disk to be noticed")
            c.call("cancel", first)
            c.call("rm", first)
        last = c.follow(
            c.submit("--workers", 4, "tasks", "list.jsonl"), 60, lambda it: it["state"] != "queued", every=1
        )[-1]
        up = sum(it["up"] for it in c.listed())
        return last["state"] == "queued", f"the run is {last['state']}, with {up} of 4 machines up: {last['waiting']}"


kit.main(trial)
