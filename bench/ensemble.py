"""Times 20 small floods as one ensemble, by `run` and by `submit`, against the ideal: separate sequential runs.

taskset -c 0-5 python3 bench/ensemble.py target/release/ledgerline storm
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MEMBERS = 20
MACHINES = 3
# What all members share, and the key of the member with a number. Later members are wetter.
KINDS = {
    "storm": (
        "terrain = { seed = 7, rows = 360, cols = 600, cell_m = 20 }\nduration_s = 3600\nmanning = 0.04\n",
        [f"rain_mm_h = [[0, {20 + 4 * number}], [1800, 0]]\n" for number in range(MEMBERS)],
    ),
    "river": (
        "terrain = { seed = 7, rows = 960, cols = 500, cell_m = 10 }\nduration_s = 3600\nmanning = 0.04\n"
        'edges = "closed"\nboundary = [{ edge = "east", kind = "free" }]\n',
        [f"inflow = [{{ x = 5, y = 4800, m3_s = {400 + 80 * number} }}]\n" for number in range(MEMBERS)],
    ),
}


def timed(*command: str | Path) -> float:
    start = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return time.monotonic() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ledgerline", type=lambda path: Path(path).resolve())
    parser.add_argument("kind", choices=KINDS)
    args = parser.parse_args()
    command, (shared, keys), cores = args.ledgerline, KINDS[args.kind], len(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)

        def alone(number: int) -> float:
            (folder / f"{number}.toml").write_text(shared + keys[number])
            return timed(
                command, "run", "--sequential", "--out", folder / str(number), "flood", folder / f"{number}.toml"
            )

        with ThreadPoolExecutor(cores) as pool:
            ideal = sum(pool.map(alone, range(MEMBERS))) / cores
        print(f"{args.kind} on {cores} cores: ideal {ideal:.1f} s")

        scenario = folder / "all.toml"
        scenario.write_text(shared + "".join(f"[[member]]\nname = '{n}'\n{key}" for n, key in enumerate(keys)))

        def together(verb: str, *options: str | Path) -> None:
            out = folder / verb
            seconds = timed(command, verb, *options, "--out", out, "flood", scenario)
            for number in range(MEMBERS):
                depths = f"{number}/max_depth.tif"
                assert (out / depths).read_bytes() == (folder / depths).read_bytes()
            tasks = json.loads((out / "report.json").read_text())["run_seconds"]
            print(f"  {verb}: {seconds:.1f} s, {ideal / seconds:.0%} of the ideal rate; {tasks:.1f} s for the tasks")

        together("run")
        demo = folder / "cluster"
        up = [command, "cluster", "up", "--dir", demo, "--machines", str(MACHINES), "--cores", str(cores // MACHINES)]
        with subprocess.Popen(up, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as cluster:
            try:
                assert cluster.stdout
                address = cluster.stdout.readline().strip().split("=")[1]
                together("submit", "--cluster", address, "--credentials", demo / "admin.pem")
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
