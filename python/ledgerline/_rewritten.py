"""Puts back the files that a trial of an earlier task writes anew, since later tasks may have written them since."""

import contextlib
import functools
import os
import shutil
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# For each thread in a trial: what is to be done after it, and the files that it has written.
_trials: dict[int, tuple[contextlib.ExitStack, set[Path]]] = {}


@contextlib.contextmanager
def put_back() -> Iterator[None]:
    """A file that is appended to or changed in place stays as it is, since other nodes may write it meanwhile."""
    _listen()
    with contextlib.ExitStack() as afterwards:
        _trials[threading.get_ident()] = afterwards, set()
        try:
            yield
        finally:
            del _trials[threading.get_ident()]


@functools.cache
def _listen() -> None:
    sys.addaudithook(_hear)


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open" and arguments[2] & os.O_TRUNC:
        _keep(arguments[0])
    elif event == "os.rename":
        _keep(arguments[1])


def _keep(name: Any) -> None:
    if isinstance(name, int) or threading.get_ident() not in _trials:
        return
    (afterwards, seen), path = _trials[threading.get_ident()], Path(os.fsdecode(name)).absolute()
    if path not in seen and path.is_file() and not str(path).startswith(("/dev/std", "/dev/fd/", "/proc/")):
        with contextlib.suppress(OSError), path.open("rb") as file:
            copy = afterwards.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
            shutil.copyfileobj(file, copy)
            afterwards.callback(_restore, copy, path)
    seen.add(path)


def _restore(copy: Any, path: Path) -> None:
    copy.seek(0)
    with contextlib.suppress(FileNotFoundError), path.open("wb") as file:
        shutil.copyfileobj(copy, file)
