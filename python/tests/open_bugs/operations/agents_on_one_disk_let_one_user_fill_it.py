"""Eight agents keep their folders on one disk, as under `cluster up` or with many agents to a machine.

Its free room is counted eight times. So ana's results fill it, and bob's small run fails. Right: ana's runs wait at
about four fifths, and bob's completes. With --control each agent has an eighth as a disk of its own.
"""

import shutil
import time

import kit

kit.own_mounts()


def test(root):
    cluster = kit.Cluster(root, 8)
    disks = [it.dir for it in cluster.machines] if kit.CONTROL else [root / "disk"]
    for disk in disks:
        kit.small_disk(disk, 2400 // len(disks))
    for machine in cluster.machines:
        machine.cores, machine.dir = 1, machine.dir if kit.CONTROL else root / "disk" / machine.name
    cluster.start().user("ana", "bob")
    cluster.must("submit", "--wait", "--nodes", 8, "tasks", kit.write_list(root / "list.jsonl", 8, 5), who="bob")
    for seed in range(100):
        tasks = kit.flat_list(root / "results.jsonl", 8, 2, seed)
        if cluster.run("submit", "--wait", "--dump", "--nodes", 8, "tasks", tasks, who="ana", limit=8).returncode != 0:
            break
        time.sleep(0.6)
    free = sum(shutil.disk_usage(disk).free for disk in disks) >> 20
    tasks = kit.flat_list(root / "results.jsonl", 8, 4, 999)
    done = cluster.run("submit", "--wait", "--dump", "--nodes", 8, "tasks", tasks, who="bob", limit=60)
    kit.say(done.stderr[-300:])
    return (
        done.returncode != 0,
        f"ana's results left {free} of 2400 MiB free, and bob's run of 32 MiB exits {done.returncode}",
    )


kit.main(test)
