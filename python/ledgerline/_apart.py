"""Makes a check in a forked process, so that it changes none of the script's variables and none of the user's files."""

import gc
import os
import pickle
import random
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

from ._native import apart

_Answer = TypeVar("_Answer")

# A check may take this many seconds, and this many times its function's longest task. Without one, it has ten minutes.
_PATIENCE_S, _MOST_TASKS, _FIRST_PATIENCE_S = 10.0, 10, 600.0


class Forks:
    """Makes the checks of one function."""

    def __init__(self) -> None:
        self._longest_s = 0.0
        self._has_hung = self._needs_folders = False

    def note_task(self, began: float) -> None:
        """One of its tasks has just ended."""
        if (seconds := time.monotonic() - began) > self._longest_s:
            self._longest_s = seconds

    def ask(self, check: Callable[[], _Answer]) -> _Answer | None:
        """What it returns. There is no answer if it raises an exception, crashes, hangs or can't be confined,
        or if a process fails that it has started.
        """
        seconds = _PATIENCE_S + _MOST_TASKS * self._longest_s if self._longest_s else _FIRST_PATIENCE_S
        draws = random.getstate()

        def in_the_child() -> bytes:
            # A fork seeds Python's generator anew.
            random.setstate(draws)
            sys.dont_write_bytecode = True
            gc.freeze()
            _revive_executors()
            failures = _note_failed_processes()
            answer = check()
            # A process may have failed only since it could not write here.
            return pickle.dumps(None if failures else answer)

        if self._has_hung:
            return None
        try:
            # Few kernels write files, and private folders cost more. Some systems have none.
            answer = b"" if self._needs_folders else apart(in_the_child, seconds, None)
            if not answer:
                answer = apart(in_the_child, seconds, _folders())
                self._needs_folders = bool(answer)
            return cast(_Answer, pickle.loads(answer))
        except TimeoutError:
            self._has_hung = True
        except (OSError, EOFError, pickle.UnpicklingError):
            pass
        return None


def _folders() -> list[str]:
    """Where kernels keep their own files."""
    temporary = tempfile.tempdir or os.environ.get("TMPDIR") or "/tmp"
    return sorted({os.path.realpath(folder) for folder in (".", temporary) if Path(folder).is_dir()})


def _note_failed_processes() -> list[int]:
    """A list that gets the status of each that `os.system` or `subprocess` runs from now on."""
    failures: list[int] = []

    def noting(function: Callable[..., Any]) -> Callable[..., Any]:
        def call(*args: Any, **keywords: Any) -> Any:
            if status := function(*args, **keywords):
                failures.append(status)
            return status

        return call

    system, noting_system = os.system, noting(os.system)
    # Modules that have imported the function have it under their own names.
    for names in [vars(it) for it in sys.modules.values() if type(it) is type(os)]:
        if names.get("system") is system:
            names["system"] = noting_system
    if module := sys.modules.get("subprocess"):
        module.Popen.wait, module.Popen.poll = noting(module.Popen.wait), noting(module.Popen.poll)
    return failures


def _revive_executors() -> None:
    """Their threads were not forked. Libraries read files through them, as dask does."""
    if module := sys.modules.get("concurrent.futures.thread"):
        kind = module.ThreadPoolExecutor
        submit, executor = kind.submit, kind(max_workers=256)
        kind.submit = lambda _, /, *args, **keywords: submit(executor, *args, **keywords)
