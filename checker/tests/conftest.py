"""Clusters for the tests. `LEDGERLINE_BUILD` names the folder of the build under test, if it is not target/debug."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from .. import network
from ..jobs import ROOT, Build
from ..stand_in import StandIn


@pytest.fixture(scope="session")
def build() -> Build:
    found = Build(Path(os.environ.get("LEDGERLINE_BUILD", ROOT / "target/debug")).resolve())
    assert Path(found.programs).exists(), "first run: cargo build -p ledgerline-cli --bins --examples"
    return found


@pytest.fixture
def cluster(build: Build, tmp_path: Path) -> Iterator[StandIn]:
    """Five machines, whose agents have yet to start. Their logs are shown if the test fails."""
    with StandIn(build, tmp_path) as cluster:
        yield cluster
    for log in sorted(tmp_path.glob("*.log")):
        print(log.name, log.read_text(), sep="\n")


@pytest.fixture
def powered(build: Build, tmp_path: Path) -> Iterator[StandIn]:
    """The same, with a file system of its own for each."""
    try:
        cluster = StandIn(build, tmp_path, power=True)
    except (OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"this needs root, namespaces and loop devices: {error}")
    with cluster:
        yield cluster


@pytest.fixture
def net(cluster: StandIn) -> network.Network:
    if not cluster.network:
        pytest.skip(str(network.refusal()))
    return cluster.network
