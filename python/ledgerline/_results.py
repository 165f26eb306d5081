"""Reads the folder that a run leaves."""

import json
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._native import DEFAULT_OUT, OUT_ENV, Error

_PENDING = (".ledgerline-pending-report", ".ledgerline-pending-tiles")


class Results(Mapping[str, NDArray[Any]]):
    """The arrays that a complete run exported, by name. They are mapped read-only, so they may exceed memory."""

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
        listed = self.report.get("checksums") or [str(path.relative_to(folder)) for path in folder.rglob("*.npy")]
        self._files = {name.removesuffix(".npy"): folder / name for name in sorted(listed) if name.endswith(".npy")}
        self._versions = {file: _version(file) for file in self._files.values()}

    def __getitem__(self, name: str) -> NDArray[Any]:
        file = self._files.get(name.removesuffix(".npy"))
        if file is None:
            raise KeyError(f"{name} was not exported; {self.folder} has: {', '.join(self) or 'no arrays'}")
        if _version(file) != self._versions[file]:
            raise Error(f"{file} has changed since these results were loaded, as a later run does. Load them again")
        return np.asarray(np.load(file, mmap_mode="r"))

    def __iter__(self) -> Iterator[str]:
        return iter(self._files)

    def __len__(self) -> int:
        return len(self._files)

    def __repr__(self) -> str:
        return f"<results in {self.folder}: {', '.join(self)}>"


def _version(file: Path) -> tuple[int, int] | None:
    try:
        status = file.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_mtime_ns


def load(folder: str | os.PathLike[str] | None = None) -> Results:
    """The results in `folder`, which by default is where `python model.py` writes them. A failed run is refused."""
    return Results(Path(os.environ.get(OUT_ENV, DEFAULT_OUT) if folder is None else folder))
