"""A task list that the cluster sized is shrunk for another user's share. Its nodes' memory shrinks with their workers,
and the run fails.

No option is given and no fault happens. --control leaves the other users out.
"""

import json

import kit


def trial(control):
    with kit.Cluster(3, cores=4, memory="256MiB", users=("ana", "bo")) as c:
        kit.ring(c.dir / "other.jsonl", 24, 300, 0.05)
        kit.ring(c.dir / "list.jsonl", 24, 200, 0.05)
        with (c.dir / "list.jsonl").open("a") as out:
            for n in range(10):
                print(json.dumps({"tile": f"part{n}", "bytes": 16 << 20, "group": n}), file=out)
                print(json.dumps({"task": "mix", "read": [f"c0/{n}"], "write": [f"part{n}"]}), file=out)
            print(json.dumps({"tile": "total", "bytes": 8, "group": 0}), file=out)
            print(json.dumps({"task": "mix", "read": [f"part{n}" for n in range(10)], "write": ["total"]}), file=out)
        run = c.submit("--save-every", 2, "tasks", "list.jsonl", user="ana")
        c.follow(run, 60, lambda it: it["tasks_saved"])[-1]
        if not control:
            c.submit("tasks", "other.jsonl", user="bo")
        last = c.follow(run, 150)[-1]
        print(*c.events(run), c.call("ps", run)[1], sep="\n")
        if last["state"] == "failed":
            kit.say(
                resume=c.call("resume", run, user="ana"),
                then={k: v for k, v in c.follow(run, 60)[-1].items() if k in ("state", "error")},
            )
        return last["state"] == "failed", f"{last['state']} at task {last['tasks_done']}: {last['error']}"


kit.main(trial)
