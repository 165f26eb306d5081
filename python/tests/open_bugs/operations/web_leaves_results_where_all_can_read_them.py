"""On a login host, bob opens a flood's report in `ledgerline web`, and presses Ctrl-C while it is being made.

No account without credentials may read the run's files, then or later. The control asks only for a file.
"""

import os
import signal
import stat
import threading
import time
import urllib.request

from kit import CONTROL, Cluster, SetupFailed, main, say

STUDY = "terrain = { seed = 7, rows = 900, cols = 900, cell_m = 5 }\nduration_s = 5\nrain_mm_h = 500\n"
MEMBERS = "member = [" + ", ".join(f'{{ name = "m{at}", rain_mm_h = {500 + at} }}' for at in range(8)) + "]\n"


def open_to_all(folder):
    """The files that any account can reach and read."""
    found = []
    try:
        for entry in os.scandir(folder):
            mode = entry.stat(follow_symlinks=False).st_mode
            if stat.S_ISDIR(mode) and mode & stat.S_IXOTH:
                found += open_to_all(entry.path)
            elif stat.S_ISREG(mode) and mode & stat.S_IROTH:
                found.append(entry.path)
    except FileNotFoundError:
        pass
    return found


def test(root):
    os.umask(0o022)
    cluster = Cluster(root, 2, policy=["--voters", "1"])
    cluster.user("bob")
    cluster.start()
    (root / "study.toml").write_text(STUDY + MEMBERS)
    run = cluster.submit("--wait", "flood", "study.toml", who="bob")
    shared = root / "tmp"
    shared.mkdir()
    shared.chmod(0o1777)
    web = cluster.spawn("web", who="bob", env={"TMPDIR": str(shared)})
    address, answers = web.stdout.readline().strip(), []

    def ask():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            answers.append(
                opener.open(
                    address + (f"files/{run}/max_depth.tif" if CONTROL else f"reports/{run}"), timeout=60
                ).status
            )
        except OSError as error:
            answers.append(error)

    asker, seen = threading.Thread(target=ask), []
    asker.start()
    while asker.is_alive() and not any(name.endswith(".tif") for name in seen):
        seen = open_to_all(shared)
        time.sleep(0.001)
    if not seen and answers != [200]:
        raise SetupFailed(f"the page answered {answers}")
    web.send_signal(signal.SIGINT)
    web.wait(30)
    asker.join()
    cluster.must("ps", who="bob", env={"TMPDIR": str(shared)})
    left = open_to_all(shared)
    say("seen:", [os.path.relpath(it, shared) for it in seen[:3]])
    return bool(
        seen or left
    ), f"every account could read {len(seen)} of the run's files in TMPDIR, and {len(left)} stay there after Ctrl-C"


main(test)
