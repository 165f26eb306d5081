"""`cluster init` is given on three machines at once, each to its own agent, as a deployment script does.

All agents have the same --join. Each asks the others, hears of no cluster, and makes its own. They never merge. A
third of plain tries show it. Here one agent answers half a second late, which makes it certain. Right: there is one
cluster, which takes runs through every agent. With --control the commands come a second apart.
"""

import signal
import time

import kit


def test(root):
    cluster = kit.Cluster(root, 6)
    for machine in cluster.machines:
        machine.found = False
        machine.start()
    kit.need(lambda: all("listens on" in it.log.read_text() for it in cluster.machines), 20, "the agents")
    time.sleep(2)
    commands = []
    for machine in cluster.machines[:3]:
        if not kit.CONTROL:
            cluster["m5"].send(signal.SIGSTOP)
        commands.append(cluster.spawn("cluster", "init", "--cluster", machine.address))
        time.sleep(1 if kit.CONTROL else 0)
    time.sleep(0.5)
    cluster["m5"].send(signal.SIGCONT)
    made = sum("is made" in it.communicate()[1] for it in commands)

    def members():
        views = [cluster.json("cluster", "status", "--cluster", it.address) for it in cluster.machines]
        return {" ".join(it["name"] for it in view["machines"]) for view in views if view}

    if kit.until(lambda: members() == {"m0 m1 m2 m3 m4 m5"}, 40, step=1):
        return False, "there is one cluster"
    tasks = kit.write_list(root / "list.jsonl", 2, 5)
    for machine in cluster.machines[:3]:
        cluster.show("submit", "--cluster", machine.address, "--nodes", 2, "tasks", tasks, patience=5)
    return True, f"{made} commands made a cluster, and after 40 s the agents show these machines: {sorted(members())}"


kit.main(test)
