"""Which scripts can't go on from the saves of 0.6.0."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(("options", "is_pure"), [("", False), ("pure=False", False), ("pure=True", True)])
def test_only_a_script_with_pure_kernels_is_held_to_their_release(options, is_pure):
    Path("model.py").write_text(f"@ll.kernel({options})\ndef step(x): ...")
    probe = Path(__file__).parents[2] / "crates/host/src/software.py"
    said = subprocess.check_output([sys.executable, probe, "model.py"], text=True)
    assert ("uses pure kernels as of 0.6.1\n" in said) == is_pure
