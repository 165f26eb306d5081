"""The record: a line for each command that a client ran, with all that it got back."""

import hashlib
import json
import threading
from pathlib import Path

from .lists import Json

FORMAT = 1


class Record:
    """Threads may add to it at once. Each line is written whole, so a record that is cut short can still be judged."""

    def __init__(self, path: Path) -> None:
        self.path, self.lock = path, threading.Lock()
        path.write_text(json.dumps({"format": FORMAT}) + "\n")

    def add(self, event: Json) -> None:
        with self.lock, self.path.open("a") as file:
            file.write(json.dumps(event) + "\n")


def load(path: Path) -> list[Json]:
    header, *events = map(json.loads, path.read_text().splitlines())
    if header != {"format": FORMAT}:
        raise ValueError(f"{path} is not a record of format {FORMAT}")
    return events


def contents(folder: Path) -> Json:
    """What a results folder holds: its tiles, its report, and a hash of each other file."""
    found: Json = {"tiles": None, "report": None, "files": {}}
    for path in sorted(folder.rglob("*")):
        name = str(path.relative_to(folder))
        if name == "tiles.jsonl":
            found["tiles"] = [json.loads(line) for line in path.read_text().splitlines()]
        elif name == "report.json":
            found["report"] = json.loads(path.read_text())
        elif path.is_file() and not name.startswith(".ledgerline"):
            found["files"][name] = hashlib.sha256(path.read_bytes()).hexdigest()
    return found
