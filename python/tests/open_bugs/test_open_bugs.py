"""Open bugs that take a whole script to show. The README's known issues describe each.

A script exits with 1 while its bug shows. It exits with 0 once that is fixed, or if `--control` leaves the trigger out.
Whoever fixes one replaces its script by an ordinary test. Each folder's `kit.py` has what its scripts share.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import COMMAND, PATIENCE, open_bug

HERE = Path(__file__).parent
SCRIPTS = sorted(str(path.relative_to(HERE)) for path in HERE.glob("*/*.py") if path.name != "kit.py")


def marked(script):
    """A script that goes by the clock may miss its bug on a busy machine, so its passing proves nothing."""
    is_timed = re.search(r"\btime\.|\.seconds\b|Cluster\(|Agents\(|\bcost\(", (HERE / script).read_text())
    return pytest.param(script, marks=open_bug(strict=not is_timed))


@pytest.mark.parametrize("script", [marked(script) for script in SCRIPTS])
def test_the_bug_is_gone(script):
    env = {**os.environ, "LEDGERLINE": str(COMMAND), "PYTHONDONTWRITEBYTECODE": "1"}
    words = ["timeout", "--signal=INT", "--kill-after=30", str(3 * PATIENCE), sys.executable, HERE / script]
    done = subprocess.run(words, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    verdict = done.stdout.rstrip().rpartition("\n")[2]
    assert not verdict.startswith("BUG"), f"known issue: {verdict}"
    assert done.returncode == 0, done.stdout + done.stderr
