"""ana is the cluster's only user so far. Behind a long run she queues more, each with an input of 4 MiB.

None is refused until the disks have no room for one more. Then bob's first run doesn't get through. Right: her
inputs leave room, as the manual's table says, and bob's run completes. With --control bob has had a run before.
"""

import json
from pathlib import Path

import kit

kit.own_mounts()


def write(path, seed):
    kit.flat_list(path, 2, 1, seed)
    with Path(path).open("a") as out:
        for n in range(4):
            print(json.dumps({"tile": f"{n}{seed}" + "x" * 1_000_000, "bytes": 8}), file=out)
    return path


def test(root):
    cluster = kit.Cluster(root, 3)
    for machine in cluster.machines:
        kit.small_disk(machine.dir, 250)
    cluster.start().user("ana", "bob")
    if kit.CONTROL:
        cluster.must("submit", "--wait", "--nodes", 3, "tasks", kit.write_list(root / "first.jsonl", 3, 5), who="bob")
    long = cluster.submit(
        "--nodes", 4, "--save-every", 2, "tasks", kit.write_list(root / "long.jsonl", 4, 5000), who="ana"
    )
    cluster.saved(long)
    for seed in range(100):
        done = cluster.run("submit", "--nodes", 4, "tasks", write(root / "list.jsonl", seed), who="ana", patience=3)
        if done.returncode != 0:
            kit.say(done.stderr.strip())
            break
    free = [kit.free_mib(machine.dir) for machine in cluster.machines]
    done = cluster.show("submit", "--wait", "--nodes", 2, "tasks", write(root / "list.jsonl", 999), who="bob", limit=50)
    return (
        done.returncode != 0,
        f"{seed} queued runs of ana left {free} MiB of 250 free, and bob's submit exits {done.returncode}",
    )


kit.main(test)
