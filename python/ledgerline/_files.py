"""The files of a complete run, wherever they are."""

import json
import os
import zlib
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

from ._native import Error

_PENDING = (".ledgerline-pending-report", ".ledgerline-pending-tiles")


class Files(Protocol):
    @property
    def names(self) -> Collection[str]: ...

    @property
    def report(self) -> dict[str, Any]: ...

    def read(self, names: Sequence[str]) -> list[bytes]: ...


class FilesOnDisk(Files, Protocol):
    folder: Path

    def paths(self, names: Sequence[str]) -> list[Path]: ...


class InMemory:
    """Those of a flood that this process has solved."""

    def __init__(self, files: Mapping[str, bytes], report: dict[str, Any]) -> None:
        self._files, self.names, self.report = files, files.keys(), report

    def read(self, names: Sequence[str]) -> list[bytes]:
        return [self._files[name] for name in names]


class InFolder:
    """Those that `run --out` or `fetch` has left."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        report, tiles = "report.json", "tiles.jsonl"
        # Only the command completes a sequential run. Until then its own programs may load their latest flow's results.
        if "LEDGERLINE_START" in os.environ and (folder / _PENDING[1]).exists():
            report, tiles = _PENDING
        try:
            self.report: dict[str, Any] = json.loads((folder / report).read_bytes())
        except FileNotFoundError:
            raise Error(f"{folder} holds no results; give the folder of `run --out` or of `fetch`") from None
        if self.report["status"] != "complete" or not (folder / tiles).exists():
            raise Error(f"the run in {folder} is not complete: {self.report.get('error') or 'it has no tiles.jsonl'}")
        # The folder may hold the user's files too. Only the reports of release 0.1.0 don't list the run's.
        self._checksums = self.report.get("checksums") or {}
        self.names = sorted(self._checksums or (str(path.relative_to(folder)) for path in folder.rglob("*.npy")))
        self._versions = {name: _version(folder / name) for name in self.names if name.endswith(".npy")}

    def paths(self, names: Sequence[str]) -> list[Path]:
        for name in names:
            if name in self._versions and _version(self.folder / name) != self._versions[name]:
                raise self._changed(name)
        return [self.folder / name for name in names]

    def read(self, names: Sequence[str]) -> list[bytes]:
        contents = [path.read_bytes() for path in self.paths(names)]
        for name, content in zip(names, contents, strict=True):
            if self._checksums[name] != {"bytes": len(content), "crc32": f"{zlib.crc32(content):08x}"}:
                raise self._changed(name, ", or is damaged")
        return contents

    def _changed(self, name: str, or_else: str = "") -> Error:
        file = self.folder / name
        return Error(
            f"{file} has changed since these results were loaded, as a later run does{or_else}. Load them again"
        )


def _version(file: Path) -> tuple[int, int] | None:
    try:
        status = file.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_mtime_ns
