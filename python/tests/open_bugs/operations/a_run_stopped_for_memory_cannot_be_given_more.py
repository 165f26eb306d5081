"""The stop for memory keeps a run's saves, and says "Give the run more --memory". No command can do that.

`resume` has no --memory, and goes back to the small machines that have the saves, though larger ones stand idle.
Another --nodes may move it there by chance. Right: the owner can go on from the saves. With --control the run has
enough --memory from the start.
"""

import kit


def test(root):
    cluster = kit.Cluster(root, 3)
    for machine in cluster.machines:
        machine.memory, machine.env = "400MiB", {"LEDGERLINE_PYTHON": kit.python()}
    cluster.start().user("ana")

    def add_large_machines():
        for name in ("large0", "large1"):
            machine = cluster.add(name)
            machine.memory, machine.env = "4GiB", {"LEDGERLINE_PYTHON": kit.python()}
            machine.start()
        cluster.settle()

    script = kit.write_script(root / "model.py", 80, "step == 70 and (b'1' * (700 << 20), time.sleep(2))")
    if kit.CONTROL:
        add_large_machines()
    size = ["--memory", "1GiB"] if kit.CONTROL else []
    run = cluster.submit("--nodes", 2, *size, "--audit", 0, "--save-every", 1, script, who="ana")
    first = cluster.show("wait", run, who="ana")
    if first.returncode == 0:
        return False, "the run completed"
    if "running out of memory" not in first.stderr or not cluster.ps(run).get("tasks_saved"):
        raise kit.SetupFailed("the run was not stopped for memory after a save")
    add_large_machines()
    for words in (["--memory", "1GiB"], []):
        if cluster.show("resume", run, "--wait", *words, who="ana").returncode == 0:
            return False, f"`resume {' '.join(map(str, words))}` went on from the saves"
    return (
        True,
        f"{cluster.ps(run)['tasks_saved']} of 320 tasks are saved, but `resume` has no --memory, and "
        f"fails again without it",
    )


kit.main(test)
