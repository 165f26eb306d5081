"""The agents have an account of their own, as the manual advises. Ana gives a run a store in her folder, fetches the
results, and removes the run. The manual then tells her to delete the store.

She must be able to, by `rm -r` or by `ledgerline rm`. In the control she has the agents' account. It needs root,
and two accounts.
"""

import os
import shutil
import subprocess

from kit import CONTROL, Cluster, SetupFailed, as_account, main, say, write_list

AGENTS, ANA = "nobody", "nobody" if CONTROL else "daemon"


def test(root):
    if os.geteuid() != 0:
        raise SetupFailed("it needs root")
    root.chmod(0o755)
    cluster = Cluster(root, 2, policy=["--voters", "1"])
    cluster.user("ana")
    cluster.account = as_account(AGENTS)
    for path in cluster.keys, cluster.keys / "machine.pem", *(it.dir for it in cluster.machines):
        path.exists() or path.mkdir()
        shutil.chown(path, AGENTS)
    cluster.start()
    # Her own folder, in which the agents may write too.
    store = root / "store"
    store.mkdir()
    store.chmod(0o777)
    shutil.chown(store, ANA)
    run = cluster.submit(
        "--store",
        store,
        "--dump",
        "--out",
        "out",
        "tasks",
        write_list(root / "list.jsonl", 2, 5, size=4 << 20),
        who="ana",
    )
    cluster.must("rm", run, who="ana")
    done = subprocess.run([*as_account(ANA), "rm", "-rf", store / "ledgerline-store"], capture_output=True, text=True)
    say(done.stderr.strip())
    left = sum(it.stat().st_size for it in store.rglob("*") if it.is_file())
    return left > 0, f"after `rm -rf`, {left / 2**20:.0f} MiB are left in ana's store"


main(test)
