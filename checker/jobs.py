"""What modelers submit. A job is a small JSON object, from which its inputs can be made again."""

import random
import shlex
from dataclasses import dataclass
from pathlib import Path

from . import lists
from .lists import Json

ROOT = Path(__file__).resolve().parent.parent
KINDS = ["tasks", "flood", "rust", "python", "crash"]
# These last for several saves, so that a fault finds them with saved work. The programs print as they go.
LONG_KINDS = ["spill", "paced-rust", "paced-python"]
# A spilling list's tiles have about this size, at which they are also relayed, and a node has room for seven.
SPILL_TILE = 250 << 10

BASIN = """terrain = {{ seed = {seed}, rows = 200, cols = 320, cell_m = 20 }}
duration_s = 3600
manning = 0.04
edges = "closed"
output_every_s = 1800
{water}
"""
# A river's flood declares its tiles as the water spreads, so its list depends on what it has read.
WATERS = ["rain_mm_h = [[0, 90], [1800, 0]]", "inflow = [{ x = 10.0, y = 2000.0, m3_s = [[0, 800]] }]"]

# A terrain in tiles has this many along each side, and each tile as many cells. That makes several chunks a tile.
TILES, TILE_CELLS = 5, 64


@dataclass(frozen=True)
class Build:
    """A folder that holds `ledgerline` and `examples/test_programs`."""

    folder: Path

    @property
    def command(self) -> str:
        return str(self.folder / "ledgerline")

    @property
    def programs(self) -> str:
        return str(self.folder / "examples" / "test_programs")


def draw(dice: random.Random, kind: str) -> Json:
    """A job of this kind, with options that vary how it is run."""
    options = {"nodes": dice.randint(2, 7), "save-every": dice.choice([0.2, 0.5, 1, "auto"])}
    if dice.random() < 0.3:
        options["recovery"] = "roll-back"
    if dice.random() < 0.2:
        options["copies"] = 3
    if kind == "tasks" and dice.random() < 0.5:
        options |= {"memory": 1 << 20, "receive-buffer": 1 << 19}
    if kind == "spill":
        options |= {"memory": 8 * SPILL_TILE, "dump": True, "replay-budget": dice.choice([2, 64]) * SPILL_TILE}
        options |= {"receive-buffer": 5 * SPILL_TILE, "workers": dice.randint(1, 2)}
    # The reference of a paced program takes seconds, so few are drawn.
    return {"kind": kind, "seed": dice.getrandbits(3 if kind.startswith("paced") else 32), "options": options}


def task_list(job: Json) -> list[Json] | None:
    match job["kind"]:
        case "tasks":
            return lists.tangle(job["seed"])
        case "spill":
            return lists.tangle(job["seed"], SPILL_TILE, first=60)
        case "ring":
            return lists.ring(job["options"]["nodes"], job["rounds"], sleep_us=job.get("sleep_us", 0))
    return None


def options(job: Json) -> list[str]:
    given = job["options"] | ({"output": job["watched"]} if "watched" in job else {})
    return [f"--{key}" if value is True else f"--{key}={value}" for key, value in given.items()]


def write_tiles(seed: int, folder: Path) -> None:
    """A bumpy slope as ASCII grids."""
    folder.mkdir(exist_ok=True)
    dice = random.Random(seed)
    for number in range(TILES * TILES):
        x, y = (20 * TILE_CELLS * place for place in divmod(number, TILES))
        header = f"ncols {TILE_CELLS}\nnrows {TILE_CELLS}\nxllcorner {x}\nyllcorner {y}\ncellsize 20\n"
        heights = (300 - 0.01 * (x + 20 * (cell % TILE_CELLS)) + dice.random() for cell in range(TILE_CELLS**2))
        (folder / f"{number}.asc").write_text(header + " ".join(f"{height:.4f}" for height in heights))


def lay_out(job: Json, build: Build, folder: Path) -> list[str]:
    """Writes the job's inputs into `folder`, and gives the words that run it from there."""
    folder.mkdir(parents=True, exist_ok=True)
    if lines := task_list(job):
        (folder / "list.jsonl").write_text(lists.text(lines))
        if "watched" in job:
            return [build.programs, "watched", "list.jsonl", str(job["free"]), job["watched"]]
        return ["tasks", "list.jsonl"]
    match job["kind"]:
        case "flood":
            (folder / "basin.toml").write_text(BASIN.format(seed=job["seed"], water=WATERS[job["seed"] % 2]))
            return ["flood", "basin.toml"]
        case "snapshots":
            basin = BASIN.format(seed=job["seed"], water=WATERS[job["seed"] % 2])
            solver = f"solver.block = {job['block']}\n" if "block" in job else ""
            (folder / "basin.toml").write_text(solver + basin.replace("duration_s = 3600", "duration_s = 72000"))
            return ["flood", "basin.toml"]
        case "tiles":
            write_tiles(job["seed"], folder / "tiles")
            _, _, keys = BASIN.format(seed=0, water=WATERS[job["seed"] % 2]).partition("\n")
            (folder / "tiles.toml").write_text(f'terrain = "tiles"\n{keys}')
            return ["flood", "tiles.toml"]
        case "rust":
            return [build.programs, "random", str(job["seed"])]
        case "paced-rust":
            return [build.programs, "paced", str(job["seed"])]
        case "paced-python":
            return [str(ROOT / "checker/programs/drift.py"), str(job["seed"])]
        case "crash":
            return [build.programs, "bad-task", "segfault"]
        case "python":
            return [
                str(ROOT / "examples/python/cg.py"),
                "--size=20000",
                "--tile=2000",
                f"--shift={(1 + job['seed'] % 9) / 100}",
            ]
        case "given":
            return shlex.split(job["line"])
    raise ValueError(f"there is no kind of job called {job['kind']}")
