"""While the cores are taken, ana queues runs until one is refused for room. When the cluster is idle, none ever starts.

Their own inputs hold her share of the disks, and would go as each completes. No option is set, unless --quota is given.
Right: every run that was accepted completes. With --control she queues three.
"""

import json
import sys
from pathlib import Path

import kit

kit.own_mounts()


def write(path, seed):
    """Tiles of 32 MiB in a list of 4 MiB."""
    kit.flat_list(path, 4, 8, seed)
    with Path(path).open("a") as out:
        for n in range(4):
            print(json.dumps({"tile": f"{n}{seed}" + "x" * 1_000_000, "bytes": 8}), file=out)
    return path


def test(root):
    cluster = kit.Cluster(root, 3)
    for machine in cluster.machines:
        kit.small_disk(machine.dir, 250)
    cluster.start().user("ana", "bob")
    if "--quota" in sys.argv:
        cluster.must("cluster", "quota", "200MiB")
    busy = kit.write_list(root / "busy.jsonl", 6, 5000)
    blocker = cluster.submit("--nodes", 6, "tasks", busy, who="bob")
    kit.need(lambda: cluster.ps(blocker).get("state") == "running", 20, "bob's run")
    runs = []
    for seed in range(3 if kit.CONTROL else 100):
        done = cluster.run("submit", "tasks", write(root / "list.jsonl", seed), who="ana")
        if done.returncode != 0:
            kit.say(done.stderr.strip())
            break
        runs.append(int(done.stdout))
    cluster.must("cancel", blocker, who="bob")

    def complete():
        return cluster.must("ps").count(" complete ")

    if kit.until(lambda: complete() == len(runs), 90, step=2):
        return False, f"all {len(runs)} runs completed"
    cluster.show("ps", runs[-1])
    return True, f"{len(runs)} runs were accepted, and {complete()} have completed after 90 s on an idle cluster"


kit.main(test)
