"""One `ledgerline run` after another, whose nodes and launcher are harmed, and which is resumed until it completes.

The record has the form of a standing cluster's, so that one judge serves both: the first launch is the submission,
`status` is `ps`, the launcher's output is the log, and the results folder is what was fetched.
"""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from . import jobs
from .client import KEPT_OF_A_NODE
from .jobs import KINDS, LONG_KINDS, Build
from .lists import Json
from .modelers import HANG
from .network import Network
from .record import Record, contents
from .stand_in import damage, family, is_alive, send, wait_for
from .volume import Volume

FAULTS = ["kill_node", "pause_node", "wipe", "rot", "kill_launcher", "stop_launcher", "pause_launcher"]


class Launches:
    def __init__(self, build: Build, folder: Path, seed: str, volume: Volume | None) -> None:
        self.build, self.folder, self.volume = build, folder, volume
        self.dice, self.record, self.run = random.Random(seed), Record(folder / "record.jsonl"), 0
        self.prefix = volume.network.prefix() if volume else ()
        self.state, self.out = folder / "disk/state", folder / "disk/out"

    def reach(self, path: Path) -> Path:
        return self.volume.network.inside(path) if self.volume else path

    def note(self, op: str, **fields: object) -> None:
        now = time.monotonic()
        self.record.add({"who": "ana", "op": op, "run": self.run, "code": 0, "began": now, "ended": now} | fields)

    def look(self) -> Json | None:
        command = [*self.prefix, self.build.command, "status", "--json", f"--state={self.state}"]
        began, done = time.monotonic(), subprocess.run(command, capture_output=True, check=False)
        # Until a launcher is up, the answer is about the last one.
        if done.returncode or (view := json.loads(done.stdout))["state"] in ("failed", "complete"):
            return None
        view["nodes"] = [{key: node[key] for key in KEPT_OF_A_NODE} for node in view["nodes"]]
        self.note("ps", began=began, reply=view | {"exit_code": None})
        return dict(view)

    def one_run(self, job: Json) -> None:
        self.run += 1
        job["options"] |= {"machines": self.dice.randint(2, 4), "silence": 1, "stall-timeout": 20}
        self.note("submit", name=f"ana/{self.run}", job=job, reply={"run": self.run})
        self.program = jobs.lay_out(job, self.build, self.folder / "inputs")
        shutil.rmtree(self.reach(self.state), ignore_errors=True)
        self.faults_left = self.dice.randint(2, 8)
        while not self.launch(job):
            other = jobs.draw(self.dice, job["kind"])["options"]
            job = job | {
                "options": job["options"] | {key: other[key] for key in ("save-every", "workers") if key in other}
            }

    def launch(self, job: Json) -> bool:
        """Says whether the run came to an end of its own."""
        words = ["run", "--resume", f"--state={self.state}", f"--out={self.out}", *jobs.options(job), *self.program]
        with (self.folder / "printed").open("w") as printed, (self.folder / "said.log").open("a") as said:
            print("launching run", self.run, *words, file=said, flush=True)
            command = [*self.prefix, self.build.command, *words]
            self.launcher = subprocess.Popen(command, cwd=self.folder / "inputs", stdout=printed, stderr=said)
        self.stopped = False
        due, give_up = time.monotonic() + self.dice.uniform(0.2, 2), time.monotonic() + HANG
        while self.launcher.poll() is None and time.monotonic() < give_up:
            if (view := self.look()) and self.faults_left and time.monotonic() > due:
                self.faults_left -= 1
                self.note("fault", what=(fault := self.dice.choice(FAULTS)))
                getattr(self, fault)(view)
                due = time.monotonic() + self.dice.choice([0, 0.1, 0.5, 1, 2])
            time.sleep(0.05)
        code = self.launcher.poll()
        self.kill_launcher({}, by_choice=False)
        found = contents(self.reach(self.out))
        if self.stopped and found["tiles"] is None:
            return False
        self.conclude(0 if self.stopped else code, found)
        return True

    def conclude(self, code: int | None, found: Json) -> None:
        report = found["report"] or {"status": "failed", "error": "it left no report", "missing_tiles": []}
        view: Json = {"error": None, "missing_tiles": [], "recoveries": 0} | report
        view |= {"run": self.run, "name": f"ana/{self.run}", "state": report["status"], "exit_code": code}
        # A report doesn't say how much was saved.
        view["tasks_saved"] = float("inf")
        self.note("list", reply=[view], last=True)
        self.note("fetch", code=code, reply=view, folder=found, said=view["error"])
        if not self.stopped:
            lines = (self.folder / "printed").read_text().splitlines()
            self.note("logs", reply=[{"printed": True, "text": line} for line in lines])

    def some_nodes(self, view: Json) -> list[int]:
        ours = set(family(self.launcher.pid))
        return [node["pid"] for node in view["nodes"] if self.dice.random() < 0.4 and node["pid"] in ours]

    def kill_node(self, view: Json) -> None:
        send(self.some_nodes(view), signal.SIGKILL)

    def pause_node(self, view: Json) -> None:
        send(self.some_nodes(view), signal.SIGSTOP)

    def harm_a_machine(self, view: Json, wipe: bool) -> None:
        if view["state"] != "running" or view["short_of_copies"]:
            return
        machine = self.dice.choice(view["nodes"])["machine"]
        nodes = [node for node in view["nodes"] if node["machine"] == machine]
        pids = send({node["pid"] for node in nodes} & set(family(self.launcher.pid)), signal.SIGSTOP)
        for folder in (self.reach(Path(node["dir"])) for node in nodes):
            if wipe:
                shutil.rmtree(folder, ignore_errors=True)
            for path in folder.glob("saves/*"):
                with contextlib.suppress(OSError):
                    damage(path)
        send(pids, signal.SIGKILL)
        wait_for("their restart", lambda: self.launcher.poll() is not None or self.has_restarted(nodes))

    def has_restarted(self, nodes: list[Json]) -> bool:
        view = self.look()
        return bool(view and all(view["nodes"][node["node"]]["incarnation"] > node["incarnation"] for node in nodes))

    def wipe(self, view: Json) -> None:
        self.harm_a_machine(view, wipe=True)

    def rot(self, view: Json) -> None:
        self.harm_a_machine(view, wipe=False)

    def pause_launcher(self, _: Json) -> None:
        self.launcher.send_signal(signal.SIGSTOP)
        time.sleep(self.dice.choice([0.5, 3]))
        self.launcher.send_signal(signal.SIGCONT)

    def stop_launcher(self, _: Json) -> None:
        self.stopped = True
        self.launcher.send_signal(self.dice.choice([signal.SIGINT, signal.SIGTERM, signal.SIGHUP]))
        self.launcher.wait(HANG)

    def kill_launcher(self, _: Json, by_choice: bool = True) -> None:
        """With a volume, the power goes too, even after a complete run."""
        self.stopped |= by_choice
        pids = list(family(self.launcher.pid)) if self.launcher.poll() is None else []
        if self.volume:
            send(pids, signal.SIGSTOP)
            self.volume.cut_power()
        self.launcher.kill()
        self.launcher.wait()
        with contextlib.suppress(TimeoutError):
            wait_for("the nodes' end", lambda: not any(map(is_alive, pids)))
        self.note("search", when="after the launcher's end", found=[f"process {pid}" for pid in pids if is_alive(pid)])
        if self.volume:
            self.volume.boot()


def round_of(build: Build, folder: Path, seed: str, seconds: float, power: bool = False) -> Path:
    """Runs one job of each kind, and more until `seconds` are up. Gives the record."""
    with contextlib.ExitStack() as stack:
        volume = None
        if power:
            volume = Volume(stack.enter_context(contextlib.closing(Network(0, as_root=True))), folder / "disk")
            stack.callback(volume.image.unlink)
        launches, until = Launches(build, folder, seed, volume), time.monotonic() + seconds
        kinds = [kind for kind in LONG_KINDS + KINDS if kind not in ("crash", "rust")]
        while launches.run < len(kinds) or time.monotonic() < until:
            launches.one_run(jobs.draw(launches.dice, kinds[launches.run % len(kinds)]))
    return launches.record.path
