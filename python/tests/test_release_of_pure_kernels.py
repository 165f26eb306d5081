"""Which scripts can't go on from the saves of 0.6.0."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


def is_held(script: str) -> bool:
    Path("model.py").write_text(script)
    probe = Path(__file__).parents[2] / "crates/host/src/software.py"
    env = {**os.environ, "PYTHONPATH": "site"}
    said = subprocess.check_output([sys.executable, probe, "model.py"], text=True, env=env)
    return "uses pure kernels as of 0.6.1\n" in said


@pytest.mark.parametrize(
    ("options", "is_pure"), [("", False), ("pure=False", False), ("pure=True", True), ("**{'pure': True}", True)]
)
def test_only_a_script_with_pure_kernels_is_held_to_their_release(options, is_pure):
    assert is_held(f"import ledgerline as ll, numpy\n@ll.kernel({options})\ndef step(x): ...") == is_pure


@pytest.mark.parametrize("is_installed", [True, False])
@pytest.mark.parametrize(
    ("library", "options", "is_pure"),
    [("ledgerline", "pure=True", True), ("ledgerline", "pure=False", False), ("functools", "pure=True", False)],
)
def test_so_is_a_script_whose_pure_kernels_are_in_a_package(is_installed, library, options, is_pure):
    files = {"drag/__init__.py": f"import {library} as ll", "drag/steps.py": f"@ll.kernel({options})\ndef step(x): ..."}
    if is_installed:
        files["drag-1.dist-info/RECORD"] = "".join(f"{name},,\n" for name in files)
        files["drag-1.dist-info/METADATA"] = "Name: drag\nVersion: 1\n"
    for name, text in files.items():
        Path("site", name).parent.mkdir(parents=True, exist_ok=True)
        Path("site", name).write_text(text)
    assert is_held("import drag.steps") == is_pure
