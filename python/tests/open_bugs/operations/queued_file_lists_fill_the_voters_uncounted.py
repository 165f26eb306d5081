"""Ana has a small quota, and queues a study whose runs all read one folder of many small files.

What the voters keep for her runs must be shared between them, or count against her quota. The control's folder has
one file.
"""

import contextlib
from pathlib import Path

from kit import CONTROL, Cluster, SetupFailed, main, need, say, write_list

QUOTA_MIB, FILES, RUNS = 10, 5000, 160


def taken_mib(machine):
    """Its folder, and its memory."""
    disk = 0
    for file in machine.dir.rglob("*"):
        with contextlib.suppress(OSError):
            disk += file.stat().st_size
    return disk >> 20, int(Path(f"/proc/{machine.process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) >> 10


def test(root):
    cluster = Cluster(root, 3)
    cluster.user("ana", "bob")
    cluster.start()
    cluster.must("cluster", "quota", f"{QUOTA_MIB}MiB", "--user", "ana")
    busy = cluster.submit(
        "--nodes", 6, "--save-every", "never", "tasks", write_list(root / "busy.jsonl", 6, 600, 500_000), who="bob"
    )
    need(lambda: cluster.ps(busy).get("state") == "running", 30, "bob's run")
    (root / "gauges").mkdir()
    for at in range(1 if CONTROL else FILES):
        (root / f"gauges/station_{at:05d}.csv").write_text(str(at % 10))
    (root / "model.sh").write_text("#!/bin/sh\nexit 1\n")
    (root / "model.sh").chmod(0o755)

    def submit(case):
        return cluster.run("submit", "--nodes", 1, "--input", "gauges", "./model.sh", f"case-{case}", who="ana")

    if (first := submit(0)).returncode != 0:
        raise SetupFailed(first.stderr)
    before, queued = [taken_mib(it) for it in cluster.machines], 1
    while queued < RUNS and submit(queued).returncode == 0:
        queued += 1
    after = [taken_mib(it) for it in cluster.machines]
    say("MiB of disk and of memory:", before, after)
    disk, memory = (sum(new[at] - old[at] for old, new in zip(before, after, strict=False)) for at in (0, 1))
    held = cluster.status()["held"].get("ana", 0) / 2**20
    text = (
        f"{queued} queued runs take {disk} MiB of the voters' disks and {memory} MiB of their memory. "
        f"ana holds {held:.1f} MiB of {QUOTA_MIB}"
    )
    return disk > 10 * QUOTA_MIB or memory > 25 * QUOTA_MIB, text


main(test)
