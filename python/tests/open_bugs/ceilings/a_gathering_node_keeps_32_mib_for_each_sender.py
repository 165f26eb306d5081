"""A node that reads tiles from many other machines keeps up to 32 MiB of old versions for each sender, outside
--memory.

Those are the histories from which packed transfers are predicted. Only the sender's side has a bound for the whole
node. Here 64 nodes on 4 machines each own 10 MiB, and node 0 adds all tiles up after each step. It takes over ten
times its --memory, and the cluster fails the run for that. --control fills the tiles with noise, which is not
packed, so the same bytes travel. Each machine is a network namespace, since nodes pack nothing over loopback.
"""

import sys
import time

import kit
import psutil

NODES, MEMORY_MIB = 64, 128
PROGRAM = """
import ledgerline as ll
import numpy as np

@ll.kernel
def step(part: ll.Fill, seed: int) -> None:
    if NOISE:
        part[:] = np.random.default_rng(seed).integers(0, 256, part.nbytes, "u1").view("f8")
    else:
        part[:] = np.linspace(1, 2, part.size) + seed * 1e-6

@ll.kernel
def add(total: ll.Update, part: ll.Read) -> None:
    total += part.view("u8")

with ll.Flow() as flow:
    total = flow.tile("total", 32768, "u8", group=0)
    parts = [flow.tile(f"part {at}", 32768, "f8", group=at) for at in range(40 * NODES)]
    for turn in range(4):
        for at, part in enumerate(parts):
            step(part, turn * len(parts) + at)
        for part in parts:
            add(total, part)
    flow.export(total)
"""


def check(folder):
    (folder / "gather.py").write_text(f"NODES, NOISE = {NODES}, {kit.CONTROL}\n{PROGRAM}")
    with kit.Machines(folder, 4, "--cores", NODES // 4, "--memory", f"{NODES // 4 * MEMORY_MIB}MiB") as cluster:
        run = cluster.json(
            "submit",
            "--nodes",
            NODES,
            "--memory",
            f"{MEMORY_MIB}MiB",
            "--python",
            sys.executable,
            "gather.py",
            cwd=folder,
        )["run"]
        began, peaks = time.monotonic(), {}
        while (now := cluster.json("ps", run))["state"] not in ("failed", "complete"):
            if time.monotonic() - began > 240:
                raise kit.SetupFailed("the run took too long")
            for node in now.get("nodes") or []:
                try:
                    memory = psutil.Process(node["pid"]).memory_info() if node.get("pid") else None
                    peaks[node["node"]] = max(
                        peaks.get(node["node"], 0), (memory.rss - memory.shared) // kit.MIB if memory else 0
                    )
                except psutil.Error:
                    pass
            time.sleep(0.2)
    if not peaks or (now["state"] == "failed" and "memory" not in now["error"]):
        raise kit.SetupFailed(str(now["error"]))
    usual = sorted(peaks.values())[len(peaks) // 2]
    return now["state"] == "failed" or peaks[0] > usual + 2 * MEMORY_MIB, (
        f"under --memory {MEMORY_MIB}MiB node 0 took {peaks[0]} MiB, and the median node {usual} MiB. "
        f"The run is {now['state']}" + (f": {now['error']}" if now["error"] else "")
    )


kit.enter_own_network()
kit.main(check)
