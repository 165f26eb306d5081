"""A job's right results: worked out here for a task list, and by the one-thread reference for any other program."""

import functools
import json
import subprocess
import tempfile
from pathlib import Path

import xxhash

from . import jobs, lists
from .jobs import Build
from .lists import Json
from .record import contents


def right_results(job: Json, build: Build) -> Json:
    """The folder that a complete run must leave, in the form of `record.contents`."""
    return remembered(json.dumps(job | {"options": {"nodes": job["options"].get("nodes")}}), build)


@functools.cache
def remembered(key: str, build: Build) -> Json:
    job = json.loads(key)
    if lines := jobs.task_list(job):
        tiles = [
            {
                "tile": name,
                "version": tile.version,
                "stamp": f"{tile.stamp:016x}",
                "xxh3": xxhash.xxh3_128_hexdigest(tile.content()),
                "node": tile.group % job["options"]["nodes"],
            }
            for name, tile in lists.final_tiles(lines).items()
        ]
        return {"tiles": tiles, "files": {}, "report": {"tasks": len(lines) - len(tiles)}}
    with tempfile.TemporaryDirectory() as folder:
        if "reference" not in job:
            command = [build.command, "run", "--sequential", "--out=out", *jobs.lay_out(job, build, Path(folder))]
            subprocess.run(command, cwd=folder, check=True, capture_output=True)
        found = contents(Path(job.get("reference", f"{folder}/out")))
    if found["tiles"] is None:
        raise FileNotFoundError(f"{job['reference']} holds no complete run")
    for tile in found["tiles"]:
        del tile["node"]
    return found | {"report": {key: found["report"][key] for key in ("tasks", "list_hash")}}
