"""ana holds nothing, and submits a run that fits her quota. It waits for as long as anybody else has a run under way.

Its need counts double then, also against her own quota. On a cluster that is never idle it starves, and `ps` tells
her to `rm`. Right: it starts, or it is refused. With --control the cluster is idle.
"""

import kit


def test(root):
    cluster = kit.Cluster(root, 3).start()
    cluster.user("ana", "bob")
    cluster.must("cluster", "quota", "200MiB")
    if not kit.CONTROL:
        other = cluster.submit("--nodes", 1, "tasks", kit.write_list(root / "small.jsonl", 1, 9000), who="bob")
        kit.need(lambda: cluster.ps(other).get("state") == "running", 20, "bob's run")
    done = cluster.run("submit", "tasks", kit.flat_list(root / "list.jsonl", 4, 30), who="ana")
    if done.returncode == 2:
        return False, "the run is refused"
    run = int(done.stdout)
    if kit.until(lambda: cluster.ps(run).get("state") == "complete", 40, step=1):
        return False, "the run completed"
    cluster.show("ps")
    return True, "a run that completes on the idle cluster waits for its owner's quota while another user has one core"


kit.main(test)
