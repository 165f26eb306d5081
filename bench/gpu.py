#!/usr/bin/env python3
"""Times floods on this machine's GPU and on its cores, from the files to verified maps, and compares their results.

bench/gpu.py LEDGERLINE county town/scenario.toml --beside OLD
bench/gpu.py LEDGERLINE storm --repeats 1 --gpu-alone
"""

import argparse
import hashlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

SIDES = {"county": 4096, "storm": 15812}
RESULTS = {".tif", ".csv", ".png", ".geojson"}


@dataclass
class Solved:
    seconds: float
    report: dict[str, float]
    digests: dict[str, str]


def scenario(name: str, folder: Path) -> Path:
    if name not in SIDES:
        return Path(name).resolve()
    path = folder / f"{name}.toml"
    terrain = f"terrain = {{ seed = 912, rows = {SIDES[name]}, cols = {SIDES[name]}, cell_m = 10 }}"
    path.write_text(f"{terrain}\nduration_s = 3600\nrain_mm_h = [[0, 60], [1800, 0]]\n")
    return path


def digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha1").hexdigest()


def solve(command: Path, options: list[str], flood: Path) -> Solved:
    with tempfile.TemporaryDirectory() as folder:
        out, start = Path(folder, "out"), time.monotonic()
        run = [str(command), "run", *options, "--out", str(out), "--state", f"{folder}/state", "flood", str(flood)]
        for words in run, [str(command), "verify", str(out), "flood", str(flood)]:
            ended = subprocess.run(words, capture_output=True, text=True, check=False)
            if ended.returncode:
                sys.exit(f"{' '.join(words)} failed:\n{ended.stdout}{ended.stderr}")
        seconds = time.monotonic() - start
        results = [path for path in out.rglob("*") if path.suffix in RESULTS or path.name == "volume.json"]
        digests = {str(path.relative_to(out)): digest(path) for path in results}
        return Solved(seconds, json.loads((out / "report.json").read_text()), digests)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", type=Path)
    parser.add_argument("floods", nargs="+", help="county, storm or a scenario's file")
    parser.add_argument("--beside", type=Path, help="another build to time on the cores")
    parser.add_argument("--gpu-alone", action="store_true", help="don't run on the cores, and so compare nothing")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    ways = {"GPU": (args.command, ["--gpu"])}
    if not args.gpu_alone:
        ways["cores"] = (args.command, [])
    if args.beside:
        ways["beside"] = (args.beside, [])
    have_differed = False
    for name in args.floods:
        with tempfile.TemporaryDirectory() as folder:
            flood = scenario(name, Path(folder))
            rounds = [{way: solve(*how, flood) for way, how in ways.items()} for _ in range(args.repeats)]
        for way in ways:
            runs = [each[way] for each in rounds]
            times, report = [run.seconds for run in runs], runs[0].report
            seconds, updates = statistics.median(times), report["cell_updates"]
            line = f"{name}, {way}: {seconds:.2f} s ({min(times):.2f} to {max(times):.2f}), {report['steps']} steps"
            line += f", {updates / seconds / 1e9:.2f} G updates/s"
            if name in SIDES:
                line += f", {SIDES[name] ** 2 * report['steps'] / seconds / 1e9:.1f} G cell-steps/s"
            if way == "GPU":
                line += f", {report['gpu_cell_updates'] / updates:.1%} on the GPU"
            if way == "GPU" and "cores" in ways:
                expected = rounds[0]["cores"].digests
                differing = {file for run in runs for file, _ in expected.items() ^ run.digests.items()}
                line += f", DIFFERS in {sorted(differing)}" if differing else f", {len(expected)} files as on the cores"
                have_differed |= bool(differing)
            print(line, flush=True)
    return int(have_differed)


if __name__ == "__main__":
    sys.exit(main())
