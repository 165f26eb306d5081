"""docs/tutorial.md, done as it is written."""

import contextlib
import json
import os
import re
import shlex
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import COMMAND, PATIENCE, ROOT, started

PAGE = (ROOT / "docs/tutorial.md").read_text()


def follow_the_page() -> None:
    """A block whose fence names a file is added to that file, and any other is run."""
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


def test_the_tutorial_runs_and_gives_the_figures_that_it_quotes() -> None:
    follow_the_page()
    at_the_gauge = ["gdallocationinfo", "-valonly", "-geoloc", "all/flooded_share.tif", "1225", "995"]
    metres, flows = {"abs": 0.1}, {"rel": 0.05}
    members = ["small-flood", "holds", "breach", "big-flood"]
    found = [
        (peak("bare/gauges.csv"), metres),
        (peak("bare/levels.csv"), metres),
        (peak("bare/sections.csv"), flows),
        (json.loads(Path("bare/volume.json").read_text())["infiltration_m3"], flows),
        (readings("today/gauges.csv")[2700], metres),
        (-readings("today/culverts.csv")[2700], flows),
        (peak("today/gauges.csv"), metres),
        (readings("tomorrow/gauges.csv")[7200], metres),
        *[(peak(f"all/{member}/gauges.csv"), metres) for member in members],
        (float(subprocess.check_output(at_the_gauge)), {"abs": 0}),
    ]
    quoted = [float(figure.replace(",", "")) for figure in re.findall(r"\*\*([\d.,]+)\*\*", PAGE)]
    assert quoted == [pytest.approx(value, **tolerance) for value, tolerance in found]
    assert peak("today/gauges.csv") > peak("bare/gauges.csv")
    assert Path("all/breach/max_depth.tif").read_bytes() == Path("today/max_depth.tif").read_bytes()
