"""docs/tutorial.md, done as it is written."""

import contextlib
import json
import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import COMMAND, PATIENCE, ROOT, started

PAGE = (ROOT / "docs/tutorial.md").read_text()


def follow_the_page() -> None:
    """A block whose fence names a file is added to that file, and any other is run."""
    shutil.copytree(ROOT / "examples/study", ".", dirs_exist_ok=True)
    environment = {**os.environ, "PATH": f"{COMMAND.parent}:{os.environ['PATH']}"}
    with contextlib.ExitStack() as terminals:
        for language, role, text in re.findall(r"^```(\w+) ?(\S*)\n(.*?)^```", PAGE, re.MULTILINE | re.DOTALL):
            if language != "sh":
                with Path(role).open("a") as file:
                    file.write(text)
            elif role == "background":
                terminals.enter_context(started(*shlex.split(text)[1:]))
            else:
                subprocess.run(["bash", "-ec", text], env=environment, check=True, timeout=PATIENCE)


def readings(path: str) -> dict[float, float]:
    return dict(np.loadtxt(path, delimiter=",", skiprows=1))


def peak(path: str) -> float:
    return max(readings(path).values())


def at_the_gauge(path: str) -> float:
    command = ["gdallocationinfo", "-valonly", "-geoloc", path, "501735", "5400845"]
    return float(subprocess.check_output(command))


def test_the_tutorial_runs_and_gives_the_figures_that_it_quotes() -> None:
    assert not re.search("gdal|ogr", PAGE, re.IGNORECASE)
    follow_the_page()
    metres, flows = {"abs": 0.03}, {"rel": 0.05}
    volume = json.loads(Path("bare/volume.json").read_text())
    depths = [at_the_gauge(f"design/{it}/max_depth.tif") for it in re.findall(r"^\| `(q10.*?)`", PAGE, re.MULTILINE)]
    found = [
        (volume["rain_m3"], flows),
        (volume["infiltration_m3"], flows),
        (peak("bare/gauges.csv"), metres),
        (peak("bare/sections.csv"), flows),
        (peak("planned/culverts.csv"), flows),
        (peak("planned/gauges.csv"), metres),
        (readings("later/gauges.csv")[14400], metres),
        *[(-at_the_gauge(f"compared/{it}/level_change.tif"), metres) for it in ("two-culverts", "basin")],
        *[(depth, metres) for depth in depths],
    ]
    quoted = [float(figure.replace(",", "")) for figure in re.findall(r"\*\*([\d.,]+)\*\*", PAGE)]
    assert quoted == [pytest.approx(value, **tolerance) for value, tolerance in found]
    *patterns, long, short, worst, _ = depths
    assert (long, worst) == (sorted(patterns)[1], max(long, short))
