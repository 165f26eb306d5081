"""Makes a check in a forked process, so that it changes none of the script's variables and none of the user's files."""

import gc
import math
import os
import pickle
import random
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

from ._native import apart

_Answer = TypeVar("_Answer")

# A check may take this many seconds, and this many times its function's longest task.
_PATIENCE_S, _MOST_TASKS = 10.0, 10


class Run(NamedTuple, Generic[_Answer]):
    """What came of a check."""

    answer: _Answer
    # Whether it has written no file and started no process, so that nothing had to stand in for the real thing.
    is_plain: bool
    # The statuses of the processes that it has started and that have failed.
    failures: frozenset[int]


class Forks:
    """Makes the checks of one function."""

    def __init__(self) -> None:
        self._longest_s = self._waited_in_vain_s = 0.0
        self._needs_folders = False

    def note_task(self, began: float) -> None:
        """One of its tasks has just ended."""
        if (seconds := time.monotonic() - began) > self._longest_s:
            self._longest_s = seconds

    def run(self, check: Callable[[], _Answer]) -> Run[_Answer] | None:
        """There is no answer if it raises an exception, crashes, hangs or can't be confined."""
        seconds = _PATIENCE_S + _MOST_TASKS * self._longest_s
        draws = random.getstate()

        def in_the_child() -> bytes:
            # A fork seeds Python's generator anew.
            random.setstate(draws)
            sys.dont_write_bytecode = True
            gc.freeze()
            _revive_executors()
            failures = _note_failed_processes()
            return pickle.dumps((check(), frozenset(failures)))

        # A check that came before the function's first task may just have needed more time.
        if self._waited_in_vain_s > _MOST_TASKS * self._longest_s:
            return None
        try:
            # Few kernels write files, and private folders cost more. Some systems have none.
            data, is_plain = (b"", False) if self._needs_folders else apart(in_the_child, seconds, None)
            if not data:
                data, is_plain = apart(in_the_child, seconds, _folders())
                self._needs_folders = bool(data)
            answer, failures = pickle.loads(data)
            return Run(answer, is_plain, failures)
        except TimeoutError:
            self._waited_in_vain_s = math.inf if self._longest_s else seconds
        except (OSError, EOFError, pickle.UnpicklingError):
            pass
        return None


def _folders() -> list[str]:
    """Kernels keep their own files in these, or near them. Pools keep their locks in the last."""
    temporary = tempfile.tempdir or os.environ.get("TMPDIR") or "/tmp"
    folders = ".", temporary, os.environ.get("HOME", "."), "/dev/shm"
    return sorted({os.path.realpath(folder) for folder in folders if Path(folder).is_dir()})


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
