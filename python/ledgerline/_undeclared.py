"""Tells the command or the agent which files and variables a script asks for, for a resume to compare.

A record is a letter, a name and a zero byte: `r` for a file that is read, `w` for one that is written, `m` for a name
that a file is moved or linked to, `a` for one that is found absent, `l` for a folder that is listed, and `v` for a
variable. `s` only says that there is a script.
"""

import contextlib
import functools
import os
import sys
from collections.abc import Callable
from pathlib import Path
from types import CodeType
from typing import Any

_FILE = os.environ.get("LEDGERLINE_UNDECLARED_1", "")
_WRITES = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND
# The system's and Python's own files, and the caches and settings in the home folder.
_NOT_DATA = (
    *("/proc/", "/sys/", "/etc/", "/usr/lib", "/usr/share/", "/var/cache/"),
    *(f"{Path(file).parent}/" for file in (contextlib.__file__, __file__)),
    os.environ.get("HOME", "") + "/.",
)
_LISTINGS = {"os.listdir", "os.scandir"}
# These list for their callers. Imports list too, but look for no data.
_LISTERS = ("/glob.py", "/pathlib", "<frozen os>")
_LOOKUPS = {"get", "getenv", "__contains__", "pop", "setdefault", "expandvars"}

_told = {("w", _FILE)}
# The calls that take all variables, as `dict(os.environ)` does for a child.
_copiers: set[tuple[CodeType, int]] = set()


def listen() -> None:
    """Begins to tell, if the command has asked for that."""
    if _FILE:
        _tell("s", "")
        sys.addaudithook(_hear)
        kind: Any = type(os.environ)
        kind.__getitem__, kind.keys = _telling(kind.__getitem__), _copying(kind.keys)
        stat: Any = _Stat(os.stat)
        for functions in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks:
            functions.add(stat)
        os.stat = stat


def _is_users(path: str) -> bool:
    is_installed = "/site-packages/" in path or "/dist-packages/" in path
    return not is_installed and not path.startswith((*_NOT_DATA, "<frozen"))


def _tell(kind: str, name: str) -> None:
    if (kind, name) not in _told:
        _told.add((kind, name))
        with contextlib.suppress(OSError, ValueError), Path(_FILE).open("ab", buffering=0) as file:
            file.write(os.fsencode(f"{kind}{name}\0"))


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _LISTINGS:
        lister = sys._getframe(1).f_code.co_filename
        if _is_users(lister) or any(module in lister for module in _LISTERS):
            with contextlib.suppress(OSError, TypeError):
                folder = str(Path(os.fsdecode(arguments[0] or ".")).absolute())
                if _is_users(f"{folder}/"):
                    _tell("l", folder)
    if event in ("os.rename", "os.link"):
        with contextlib.suppress(OSError, TypeError):
            _tell("m", str(Path(os.fsdecode(arguments[1])).absolute()))
    if event == "ctypes.dlopen" and "/" in str(arguments[0]):
        event, arguments = "open", (arguments[0], None, os.O_RDONLY)
    if event != "open" or isinstance(arguments[0], int):
        return
    name, _, flags = arguments
    with contextlib.suppress(OSError, TypeError):
        path = str(Path(os.fsdecode(name)).absolute())
        # A file that is opened for update may be either.
        if _is_users(path) and (flags & _WRITES or not flags & os.O_RDWR):
            _tell("w" if flags & _WRITES else "r", path)


class _Stat:
    """`os.stat`, which has no audit event. Like that, and unlike a function, it does not become a method in a class."""

    def __init__(self, stat: Callable[..., os.stat_result]) -> None:
        functools.update_wrapper(self, stat)
        self._stat = stat

    def __call__(self, path: Any, **options: Any) -> os.stat_result:
        try:
            return self._stat(path, **options)
        except FileNotFoundError:
            with contextlib.suppress(OSError, TypeError):
                absent = str(Path(os.fsdecode(path)).absolute())
                if _is_users(absent) and options.get("dir_fd") is None:
                    _tell("a", absent)
            raise

    def __reduce__(self) -> tuple[Any, ...]:
        return _Stat, (self._stat,)


def _telling(look_up: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    def tell_and_look_up(variables: Any, name: Any) -> Any:
        asker = sys._getframe(1)
        while asker.f_back and asker.f_code.co_name in _LOOKUPS and not _is_users(asker.f_code.co_filename):
            asker = asker.f_back
        is_copied = (asker.f_code, asker.f_lasti) in _copiers
        if isinstance(name, str) and _is_users(asker.f_code.co_filename) and not is_copied:
            _tell("v", name)
        return look_up(variables, name)

    return tell_and_look_up


def _copying(keys: Callable[[Any], Any]) -> Callable[[Any], Any]:
    def note_and_list(variables: Any) -> Any:
        asker = sys._getframe(1)
        _copiers.add((asker.f_code, asker.f_lasti))
        return keys(variables)

    return note_and_list
