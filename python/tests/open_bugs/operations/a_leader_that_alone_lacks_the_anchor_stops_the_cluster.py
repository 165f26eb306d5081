"""The shared mount with the anchor fails on one machine of three. The other two still read and write it.

If that machine leads, it keeps the lead, and the whole cluster stands: no submission, no fetch, no drain of that
machine. Right: a voter that has the anchor takes over, as after the loss of that machine. With --control a follower
loses the mount.
"""

import subprocess
import time

import kit


def test(root):
    cluster = kit.Cluster(root, 3, policy=["--anchor", str(root / "shared/anchor")])
    (root / "shared").mkdir()
    cluster.must("cluster", "anchor", root / "shared/anchor")
    # Each agent has mounts of its own, as on separate machines.
    wrapper = root / "machine.sh"
    wrapper.write_text(f'#!/bin/sh\nexec unshare --mount --propagation private {cluster.exe} "$@"\n')
    wrapper.chmod(0o755)
    for machine in cluster.machines:
        machine.exe = str(wrapper)
    cluster.start()
    tasks = kit.write_list(root / "list.jsonl", 2, 5)
    cluster.must("submit", "--wait", "--nodes", 2, "tasks", tasks)
    leader = cluster.leader()
    victim = next(it for it in cluster.machines if (it is leader) != kit.CONTROL)
    hide = [
        "nsenter",
        "--target",
        str(victim.process.pid),
        "--mount",
        "mount",
        "-t",
        "tmpfs",
        "none",
        str(root / "shared"),
    ]
    subprocess.run(hide, check=True)
    began = time.monotonic()
    done = cluster.show("submit", "--wait", "--nodes", 2, "tasks", tasks, patience=90, limit=120)
    if done.returncode == 0:
        return False, f"a run completed {time.monotonic() - began:.0f} s after {victim.name} lost the mount"
    cluster.show("fetch", 1, "--out", root / "out", patience=3)
    cluster.show("cluster", "drain", victim.name, patience=3)
    cluster.show("cluster", "status")
    return True, f"only {victim.name} lacks the anchor's mount, but it still leads after 90 s, and no command works"


kit.main(test)
