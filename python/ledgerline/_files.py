"""The files of a complete run, wherever they are."""

import json
import os
import zlib
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, Generic, Protocol, TypeVar

from ._native import Error, file_checksums, is_report_altered

_PENDING = (".ledgerline-pending-report", ".ledgerline-pending-tiles")
_T = TypeVar("_T")


class read_once(Generic[_T]):
    """Like `cached_property`, but without the one lock for all objects, which a fork may copy while it is held."""

    def __init__(self, read: Callable[[Any], _T]) -> None:
        self._read = read

    def __get__(self, owner: object, _: type | None = None) -> _T:
        if owner is None:
            raise AttributeError(self._read.__name__)
        value: _T = vars(owner).setdefault(self._read.__name__, self._read(owner))
        return value


class Files(Protocol):
    @property
    def names(self) -> Collection[str]:
        """All of the run's."""

    @property
    def not_fetched(self) -> Collection[str]:
        """Those of them that raise an error when they are used."""

    @property
    def report(self) -> dict[str, Any]: ...

    def read(self, names: Sequence[str]) -> list[bytes]: ...


def refuse_unfetched(files: Files, names: Collection[str]) -> None:
    for name in names:
        if name in files.not_fetched:
            raise Error(f"the run has {name}, but it was not fetched. Fetch the run again, with that among `only`")


class FilesOnDisk(Files, Protocol):
    folder: Path

    def paths(self, names: Sequence[str]) -> list[Path]: ...

    def keep(self) -> None:
        """A path has been handed out, and may be read at any later time."""


class InMemory:
    """Those of a flood that this process has solved or read."""

    def __init__(self, files: Mapping[str, bytes], report: dict[str, Any], not_fetched: Collection[str] = ()) -> None:
        self._files, self.names, self.report, self.not_fetched = files, [*files, *not_fetched], report, not_fetched

    def read(self, names: Sequence[str]) -> list[bytes]:
        refuse_unfetched(self, names)
        return [self._files[name] for name in names]


class InFolder:
    """Those that `run --out` or `fetch` has left. Each is held to the report that was there when they were loaded."""

    def __init__(self, folder: Path) -> None:
        self.folder, self._place = folder, folder.absolute()
        report, tiles = "report.json", "tiles.jsonl"
        # Only the command completes a sequential run. Until then its own programs may load their latest flow's results.
        if "LEDGERLINE_START" in os.environ and (folder / _PENDING[1]).exists():
            report, tiles = _PENDING
        self.report = _read_report(folder / report)
        if self.report["status"] != "complete" or not (folder / tiles).exists():
            raise Error(f"the run in {folder} is not complete: {self.report.get('error') or 'it has no tiles.jsonl'}")
        sums = self.report.get("checksums") or {}
        self._checksums = {name: (it["bytes"], int(it["crc32"], 16)) for name, it in sums.items()}
        self.not_fetched: Collection[str] = self.report.get("not_fetched") or {}
        # The folder may hold the user's files too. Only the reports of release 0.1.0 don't list the run's.
        unlisted = [] if sums else [str(path.relative_to(folder)) for path in folder.rglob("*.npy")]
        self.names = sorted({*sums, *self.not_fetched, *unlisted})
        # The version in which each file was found right, so that it is read through only once.
        self._right = {name: _version(folder / name) for name in unlisted}

    def paths(self, names: Sequence[str]) -> list[Path]:
        refuse_unfetched(self, names)
        versions = {name: _version(self._place / name) for name in names}
        unknown = [name for name in names if name not in self._right or self._right[name] != versions[name]]
        for name, found in zip(unknown, file_checksums(self._place, unknown), strict=True):
            self._check(name, found)
            self._right[name] = versions[name]
        return [self._place / name for name in names]

    def read(self, names: Sequence[str]) -> list[bytes]:
        refuse_unfetched(self, names)
        return [self._read(name) for name in names]

    def keep(self) -> None:
        """They are the user's."""

    def _read(self, name: str) -> bytes:
        try:
            content = (self._place / name).read_bytes()
        except FileNotFoundError:
            raise self._gone(name) from None
        self._check(name, (len(content), zlib.crc32(content)))
        return content

    def _gone(self, name: str) -> Error:
        return Error(f"{self.folder / name} is among the results, but it is gone or can't be read")

    def _check(self, name: str, found: tuple[int, int] | None) -> None:
        if found is None:
            raise self._gone(name)
        if found != self._checksums.get(name):
            raise Error(
                f"{self.folder / name} has changed since these results were loaded, as a later run does, or is "
                "damaged. Load or fetch them again"
            )


def _read_report(file: Path) -> dict[str, Any]:
    try:
        report = json.loads(file.read_bytes())
    except FileNotFoundError:
        raise Error(f"{file.parent} holds no results; give the folder of `run --out` or of `fetch`") from None
    except ValueError as why:
        raise Error(f"{file} is damaged: {why}") from None
    if not isinstance(report, dict) or "status" not in report:
        raise Error(f"{file} is damaged, or is not the report of a run")
    if file.name not in _PENDING and is_report_altered(file.parent):
        raise Error(f"{file} is damaged, or has been edited: its own checksum doesn't hold")
    return report


def _version(file: Path) -> tuple[int, ...] | None:
    try:
        status = file.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def listed(names: Mapping[str, Collection[str]], files: Files) -> list[str]:
    """Those of some things that have a file which was fetched. If none has, that is an error, and no empty list."""
    fetched = [name for name, own in names.items() if any(file not in files.not_fetched for file in own)]
    if not fetched:
        refuse_unfetched(files, [file for own in names.values() for file in own])
    return fetched
