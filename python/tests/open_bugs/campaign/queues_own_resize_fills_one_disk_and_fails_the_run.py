"""A steady task list fits its disks. For another user the queue shrinks it, and then grows it again. One disk then
backs up two of its three nodes, and fills. --control leaves the other run out.
"""

import os

import kit


def trial(control):
    with kit.Cluster(3, cores=4, disk_mib=int(os.environ.get("MIB", 340)), users=("ana", "bo")) as c:
        kit.ring(c.dir / "list.jsonl", 24, 300, 0.08, 2 << 20)
        kit.ring(c.dir / "other.jsonl", 24, 150, 0.05)
        c.call(
            "wait",
            c.submit("--nodes", 2, "tasks", (kit.ring(c.dir / "tiny.jsonl", 2, 2, 0), "tiny.jsonl")[1], user="bo"),
        )
        run = c.submit("--save-every", 2, "tasks", "list.jsonl", user="ana")
        c.follow(run, 60, lambda it: it["saves"] > 6)
        print(c.call("cluster status")[1])
        if not control:
            c.submit("tasks", "other.jsonl", user="bo")
        last = c.follow(run, 100)[-1]
        print(*c.events(run), sep="\n")
        return last["state"] == "failed", f"{last['state']} {last['tasks_done']}: {last['error']} {last['waiting']}"


kit.main(trial)
