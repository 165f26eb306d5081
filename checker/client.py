"""One modeler's terminal. It runs the real command and records what happens, and it judges nothing."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from . import jobs
from .jobs import Build
from .lists import Json
from .record import Record, contents

ENDED = ("complete", "failed", "cancelled", "lost")
# Exit codes.
REFUSED, TILES_MISSING = 2, 3
KEPT_OF_A_NODE = ("node", "pid", "machine", "dir", "backups", "incarnation", "state", "saving")
# `submit` asks about each set variable whose name is in an executable, even by chance.
BARE = {"PATH": os.environ["PATH"]}


@dataclass(frozen=True)
class Client:
    who: str
    build: Build
    cluster: str
    credentials: Path
    scratch: Path
    record: Record
    patience: float = 20
    # The words that run a command on the client's side of the network.
    prefix: tuple[str, ...] = ()

    def ask(self, op: str, *words: str, cwd: Path | None = None, kill_after: float | None = None) -> Json:
        """Runs a command without recording it. Its code is None if it was killed, as a modeler's laptop may be."""
        reach = [f"--cluster={self.cluster}", f"--credentials={self.credentials}", f"--patience={self.patience}"]
        command = [*self.prefix, self.build.command, *op.split(), *reach, *words]
        event: Json = {"who": self.who, "op": op, "words": words, "began": time.monotonic()}
        try:
            done = subprocess.run(
                command, cwd=cwd, env=BARE, capture_output=True, text=True, timeout=kill_after, check=False
            )
            replies = [json.loads(line) for line in done.stdout.splitlines()]
            reply = replies if op == "logs" else replies[0] if replies else None
            event |= {"code": done.returncode, "reply": reply, "said": done.stderr}
        except subprocess.TimeoutExpired:
            event |= {"code": None, "reply": None, "said": ""}
        return event | {"ended": time.monotonic()}

    def note(self, event: Json) -> Json:
        self.record.add(event)
        return event

    def submit(self, token: str, job: Json, kill_after: float | None = None) -> Json:
        """The run is named after its owner and token, so that a second run of one submission shows in lists."""
        name = f"{self.who}/{token}"
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            program = jobs.lay_out(job, self.build, Path(folder))
            words = ["--json", f"--token={token}", f"--name={name}", *jobs.options(job), *program]
            event = self.ask("submit", *words, cwd=Path(folder), kill_after=kill_after)
        return self.note(event | {"name": name, "job": job})

    def about(self, op: str, run: int) -> Json:
        """`ps`, `cancel` or `rm` of one run."""
        event = self.ask(op, "--json", str(run))
        if event["reply"] and "nodes" in event["reply"]:
            event["reply"]["nodes"] = [{key: node[key] for key in KEPT_OF_A_NODE} for node in event["reply"]["nodes"]]
        return self.note(event | {"run": run})

    def logs(self, run: int) -> Json:
        """Follows a run's log to its end."""
        return self.note(self.ask("logs", "--json", "--follow", str(run)) | {"run": run})

    def list_runs(self, last: bool = False) -> Json:
        return self.note(self.ask("ps", "--json") | {"op": "list", "last": last})

    def fetch(self, run: int, op: str = "fetch") -> Json:
        """`fetch` or `wait`, into a new folder, whose contents are recorded."""
        folder = Path(tempfile.mkdtemp(dir=self.scratch))
        event = self.ask(op, "--json", f"--out={folder}", str(run))
        event |= {"op": "fetch", "run": run, "folder": contents(folder)}
        shutil.rmtree(folder)
        return self.note(event)
