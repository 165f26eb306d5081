"""Ana's script fails on a table that has lost its line ends, and Python's message quotes the whole line.

The cluster must keep only a bounded part of that error, so that the agents stay small and bob's `ps` stays short.
The control's table is as large, and fails too, but has its line ends.
"""

from pathlib import Path

from kit import CONTROL, Cluster, SetupFailed, main, python, say

MIB, RUNS = 40, 3
SCRIPT = """
import sys
import ledgerline as ll

@ll.kernel
def start(u: ll.Update, path: str) -> None:
    with open(path) as file:
        u[...] = float(file.readline())

with ll.Flow() as flow:
    grid = flow.grid("grid", (8, 8), block=8)
    grid.sweep(start, sys.argv[1])
    flow.export(grid)
"""


def peak_mib(machine):
    return int(Path(f"/proc/{machine.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def test(root):
    cluster = Cluster(root, 3)
    cluster.user("ana", "bob")
    cluster.start()
    (root / "model.py").write_text(SCRIPT)
    (root / "table.csv").write_text(("1.5,2.5\n" if CONTROL else "1.5,2.5,") * (MIB << 17))
    for _ in range(RUNS):
        done = cluster.run(
            "submit", "--wait", "--nodes", 1, "--python", python(), "model.py", "table.csv", who="ana", limit=45
        )
        if done.returncode != 1 or "ValueError" not in done.stderr:
            raise SetupFailed(f"the run did not fail in its kernel: {done.returncode}: {done.stderr[:300]}")
        say("the agents' peaks in MiB:", [peak_mib(it) for it in cluster.machines])
    listed = cluster.run("ps", "--json", who="bob", limit=30)
    peaks, size = sorted(peak_mib(it) for it in cluster.machines), len(listed.stdout) / 2**20
    text = (
        f"after {RUNS} failed runs the agents have taken {peaks} MiB, and bob's `ps --json` has "
        f"{size:.1f} MiB (code {listed.returncode})"
    )
    return listed.returncode != 0 or size > 8 or peaks[1] > 300, text


main(test)
