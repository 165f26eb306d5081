"""Puts back the files that a trial of an earlier task writes anew, since later tasks may have written them since."""

import contextlib
import functools
import os
import shutil
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

# For each thread in a trial: when that began, what is to be done after it, and the files that it has written.
_trials: dict[int, tuple[float, contextlib.ExitStack, set[Path]]] = {}


@contextlib.contextmanager
def put_back() -> Iterator[None]:
    """A file that is appended to or changed in place stays as it is, since other nodes may write it meanwhile."""
    _listen()
    with contextlib.ExitStack() as afterwards:
        _trials[threading.get_ident()] = time.time(), afterwards, set()
        try:
            yield
        finally:
            del _trials[threading.get_ident()]


@functools.cache
def _listen() -> None:
    # Its first call deletes a file while it holds a lock, which a call from the hook would wait for.
    with contextlib.suppress(OSError):
        tempfile.gettempdir()
    sys.addaudithook(_hear)


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    if not _trials or threading.get_ident() not in _trials:
        return
    match event, arguments:
        case "open", (name, _, flags) if flags & os.O_TRUNC and not isinstance(name, int):
            if not os.fsdecode(name).startswith(("/dev/std", "/dev/fd/", "/proc/")):
                _keep(os.path.realpath(name))
        case "os.rename", (old, new, -1, -1):
            _keep(old)
            _keep(new)
        case "os.remove", (name, -1):
            _keep(name)


def _keep(name: Any) -> None:
    given = Path(os.fsdecode(name))
    path = Path(os.path.realpath(given.parent), given.name)
    # What is done here is not the trial's doing.
    began, afterwards, seen = _trials.pop(threading.get_ident())
    try:
        # What the trial has made itself is its scratch.
        is_earlier = path not in seen and path.lstat().st_mtime <= began
        if is_earlier and path.is_symlink():
            afterwards.callback(_restore_link, path, path.readlink())
        elif is_earlier and path.is_file():
            copy = afterwards.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
            with path.open("rb") as file:
                shutil.copyfileobj(file, copy)
            afterwards.callback(_restore_file, path, path.stat(), copy)
    except OSError:
        pass
    finally:
        _trials[threading.get_ident()] = began, afterwards, seen | {path}


def _restore_link(path: Path, target: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        path.unlink(missing_ok=True)
        path.symlink_to(target)


def _restore_file(path: Path, before: os.stat_result, copy: IO[bytes]) -> None:
    with contextlib.suppress(FileNotFoundError):
        # The name may now be a link to another of the kernel's files.
        if path.is_symlink() or not path.exists() or not os.path.samestat(path.lstat(), before):
            path.unlink(missing_ok=True)
            path.touch(before.st_mode & 0o777)
        copy.seek(0)
        with path.open("wb") as file:
            shutil.copyfileobj(copy, file)
