"""A stopped run's input stays on every machine that ran it, but counts as two copies.

On eight machines ana cancels runs, each with an input of 20 MiB, and stays within her quota of 900 MB. That fills all
2,400 MiB, and bob can't submit. Right: the other copies go, or they count, and bob's run completes. With --control her
runs have two nodes.
"""

import os
import time

import kit

kit.own_mounts()


def test(root):
    cluster = kit.Cluster(root, 8)
    for machine in cluster.machines:
        kit.small_disk(machine.dir, 300)
        machine.cores, machine.env = 1, {"LEDGERLINE_PYTHON": kit.python()}
    cluster.start().user("ana", "bob")
    long, short = kit.write_script(root / "long.py", 4000), kit.write_script(root / "short.py", 4)
    cluster.must("submit", "--wait", "--nodes", 2, short, who="bob")
    cluster.must("cluster", "quota", "900MB")
    for _ in range(14):
        (root / "input.bin").write_bytes(os.urandom(20 << 20))
        words = ["--nodes", 2 if kit.CONTROL else 8, "--input", "input.bin", long]
        if (done := cluster.run("submit", *words, who="ana")).returncode:
            break
        run = int(done.stdout)

        def has_begun(run=run):
            return (view := cluster.ps(run)).get("tasks_done", 0) > 0 or view.get("state") == "failed"

        has_begun = kit.until(has_begun, 40)
        cluster.run("cancel", run, who="ana")
        # Its working copies count until the disks are measured again.
        time.sleep(1.5)
        if not has_begun:
            break
    time.sleep(20)
    held = cluster.status()["held"]["ana"] >> 20
    used = sum(300 - kit.free_mib(machine.dir) for machine in cluster.machines)
    cluster.show("cluster", "status")
    (root / "input.bin").write_bytes(os.urandom(20 << 20))
    done = cluster.show("submit", "--wait", "--nodes", 2, "--input", "input.bin", short, who="bob", limit=50)
    text = (
        f"ana is said to hold {held} MiB, the disks have {used} of 2400 MiB in use, and bob's submit "
        f"exits {done.returncode}"
    )
    return done.returncode != 0, text


kit.main(test)
