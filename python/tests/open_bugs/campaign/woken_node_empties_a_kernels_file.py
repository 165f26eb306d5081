"""A machine is paused until its node has been replaced. On waking, the old node starts tasks that its successor has
finished and saved, and is killed in the middle of one. That task's file stays empty, and the run exits with 0.
--control kills the machine in place of waking it.
"""

import signal

import kit

SCRIPT = """import sys, time
import ledgerline as ll
folder = sys.argv[1]
@ll.kernel
def advance(u: ll.Update, step: int, part: int):
    with open(f"{folder}/step{step}-part{part}.txt", "w") as out:
        time.sleep(0.005)
        u += 1
        print(u[0], file=out)
with ll.Flow() as flow:
    tiles = [flow.tile(f"u{part}", 1, group=part) for part in range(3)]
    for step in range(6000):
        for part, u in enumerate(tiles):
            advance(u, step, part)
"""


def trial(control):
    with kit.Cluster(4, cores=2, voters=3) as c:
        (c.dir / "model.py").write_text(SCRIPT)
        (own := c.dir / "own").mkdir()
        run = c.submit("--nodes", 3, "--save-every", 1, "--output", own, "model.py", own)
        view = c.follow(run, 90, lambda it: it["tasks_saved"] > 600)[-1]
        while view["tasks_done"] < 12000:  # It is a race, so it is tried several times.
            leader = c.leader()
            m = next(m for m in (c.number(it["machine"]) for it in view["nodes"]) if m != leader)
            pids = kit.send(c.processes(m), signal.SIGSTOP)
            c.follow(
                run,
                90,
                lambda it, old=view: (
                    it["recoveries"] > old["recoveries"] and it["tasks_saved"] > old["tasks_done"] + 900
                ),
            )
            (c.kill(m), c.start(m)) if control else kit.send(pids, signal.SIGCONT)
            kit.until(c.is_whole, 30)
            view = c.ps(run)
        code = c.call("wait", run)[0]
        print(*c.events(run), sep="\n")
        wrong = [
            (it.name, it.read_text())
            for step in range(6000)
            for part in range(3)
            if (it := own / f"step{step}-part{part}.txt").read_text() != f"{step + 1.0}\n"
        ]
        return code == 0 and bool(wrong), f"exit code {code}; wrong files: {wrong}"


kit.main(trial)
