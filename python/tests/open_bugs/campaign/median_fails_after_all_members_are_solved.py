"""An ensemble with a median is accepted under --memory 16MiB, solves all 30 members, and then fails. --control takes
their mean.
"""

import subprocess
import tempfile
from pathlib import Path

import kit


def trial(control):
    with tempfile.TemporaryDirectory() as d:
        (Path(d) / "s.toml").write_text(
            "terrain = { seed = 3, rows = 256, cols = 256, cell_m = 10 }\nduration_s = 60\n[matrix]\npattern = { "
            + ", ".join(f"p{k}.rain_mm_h = {30 + k}" for k in range(30))
            + f" }}\n[reduce]\npattern = '{'mean' if control else 'median'}'\n"
        )
        done = subprocess.run(
            [kit.COMMAND, "run", "--nodes=2", "--workers=1", "--memory=16MiB", "--out=out", "flood", "s.toml"],
            cwd=d,
            capture_output=True,
            text=True,
            timeout=200,
        )
        return done.returncode == 1, f"exit code {done.returncode}: {done.stderr.splitlines()[-1]}"


kit.main(trial)
