"""Three equal machines, with one user's results at what the default sharing allows. One agent is restarted.

The leader at once copies all that it held onto the other two, until they have no byte left, and another user's run
fails. Right: the run goes on, as it does when the disks are emptier. With --control ana holds a third as much.
"""

import kit

kit.own_mounts()


def test(root):
    cluster = kit.Cluster(root, 3)
    for machine in cluster.machines:
        kit.small_disk(machine.dir, 800)
    cluster.start().user("ana", "bob")

    def free():
        return [kit.free_mib(machine.dir) for machine in cluster.machines]

    cluster.must("submit", "--wait", "--nodes", 3, "tasks", kit.write_list(root / "a.jsonl", 3, 5), who="bob")
    for seed in range(7 if kit.CONTROL else 21):
        tasks = kit.flat_list(root / "results.jsonl", 3, 12, seed)
        cluster.must("submit", "--wait", "--dump", "--nodes", 3, "tasks", tasks, who="ana")
    cluster.whole()
    tasks = kit.write_list(root / "long.jsonl", groups=3, steps=1200, size=6 << 20)
    run = cluster.submit("--nodes", 3, "--save-every", 2, "--stall-timeout", 60, "tasks", tasks, who="bob")
    cluster.saved(run)
    before = free()
    kit.say("MiB free of 800:", before)
    machine = next(it for it in cluster.machines if it is not cluster.leader())
    machine.stop()
    kit.until(lambda: cluster.ps(run).get("state") == "failed", 25, step=0.5)
    during = free()
    kit.say("while", machine.name, "is off:", during)
    machine.start()
    done = cluster.show("wait", run, who="bob", limit=150)
    cluster.show("logs", run)
    if done.returncode == 0:
        return False, f"bob's run completed. The disks had {during} MiB free meanwhile"
    return True, f"a restart of one machine took the free room from {before} to {during} MiB, and bob's run failed"


kit.main(test)
