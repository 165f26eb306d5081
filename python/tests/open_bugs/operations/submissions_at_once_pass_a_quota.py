"""Ana has a quota, and submits a study with `xargs -P`. Each input fits the quota, and no two do.

What she then holds must be near the quota, as it is if she submits them in turn, which is the control.
"""

import os
import time

from kit import CONTROL, Cluster, SetupFailed, main, say

QUOTA_MIB, INPUT_MIB, RUNS = 50, 20, 12


def test(root):
    cluster = Cluster(root, 3)
    cluster.user("ana")
    cluster.start()
    cluster.must("cluster", "quota", f"{QUOTA_MIB}MiB")
    (root / "model.sh").write_text("#!/bin/sh\nexit 1\n")
    (root / "model.sh").chmod(0o755)
    for run in range(RUNS):
        (root / f"{run}.bin").write_bytes(os.urandom(INPUT_MIB << 20))
    clients = []
    for run in range(RUNS):
        clients.append(cluster.spawn("submit", "--nodes", 1, "./model.sh", f"{run}.bin", who="ana"))
        if CONTROL:
            clients[-1].wait(60)
    said = [it.communicate(timeout=90)[1] for it in clients]
    taken = sum(it.returncode == 0 for it in clients)
    if not taken or any(it.returncode and "quota" not in why for it, why in zip(clients, said, strict=False)):
        raise SetupFailed(f"unexpected answers: {said}")
    time.sleep(3)
    held = cluster.status()["held"]["ana"] / 2**20
    say(cluster.must("cluster", "status"))
    return (
        held > 2 * QUOTA_MIB,
        f"{taken} of {RUNS} submissions were taken, and ana holds {held:.0f} MiB of a quota of {QUOTA_MIB}",
    )


main(test)
