"""An ensemble fails for lack of memory if its first member is a small river, and completes if that member is listed
last.

How many members fit the memory is worked out from the first member's state alone. So a node begins several rain
members at once, whose live flows are outside its bound and can't spill. --control lists the river last.
"""

import contextlib
import time

import kit
import psutil


def check(folder):
    river = '[[member]]\nname = "river"\ninflow = [{ x = 3000, y = 3000, m3_s = 1 }]\n'
    storms = "".join(f'[[member]]\nname = "m{at}"\nrain_mm_h = {40 + at}\n' for at in range(10))
    head = 'terrain = { seed = 1, rows = 1700, cols = 1700, cell_m = 10 }\nduration_s = 700\nedges = "closed"\n'
    (folder / "s.toml").write_text(head + (storms + river if kit.CONTROL else river + storms))
    with kit.Cluster(folder, 2, "--cores", 8, "--memory", "1GiB") as cluster:
        run, began, peak = (
            cluster.json("submit", "--memory", "1GiB", "flood", "s.toml", cwd=folder)["run"],
            time.monotonic(),
            0,
        )
        while (now := cluster.json("ps", run))["state"] not in ("failed", "complete"):
            if time.monotonic() - began > 240:
                raise kit.SetupFailed("the run took too long")
            for process in kit.family(cluster.up.pid):
                with contextlib.suppress(psutil.Error):
                    peak = max(peak, process.memory_info().rss // kit.MIB)
            time.sleep(0.1)
    figures = (
        f"on two machines that offer 1 GiB, the run is {now['state']} after "
        f"{time.monotonic() - began:.0f} s, and a node took {peak} MiB"
    )
    if now["state"] == "failed" and "memory" not in now["error"]:
        raise kit.SetupFailed(now["error"])
    return now["state"] == "failed", figures + (f": {now['error']}" if now["error"] else "")


kit.main(check)
