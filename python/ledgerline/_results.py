"""What a program's run has exported."""

import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._files import FilesOnDisk, InFolder, listed
from ._flood_result import checked
from ._native import DEFAULT_OUT, OUT_ENV


class Results(Mapping[str, NDArray[Any]]):
    """The arrays that a complete run exported, by name. They are mapped read-only, so they may exceed memory."""

    def __init__(self, folder: Path | FilesOnDisk) -> None:
        self._files: FilesOnDisk = InFolder(folder) if isinstance(folder, Path) else folder
        self._arrays = {name.removesuffix(".npy"): name for name in self._files.names if name.endswith(".npy")}
        self.folder = self._files.folder
        """Where the files are. For a cluster's run it is temporary, and has only those that have been used."""

    @property
    def report(self) -> dict[str, Any]:
        """What `report.json` holds."""
        return self._files.report

    def path(self, name: str) -> Path:
        """Where a file or folder of the results is, such as "maps.zarr". It is checked or fetched first."""
        inside = [file for file in self._files.names if f"{file}/".startswith(f"{name.rstrip('/')}/")]
        if not inside:
            raise KeyError(f"{name} is not among the results")
        self._files.paths(inside)
        self._files.keep()
        return self.folder / name

    def __getitem__(self, name: str) -> NDArray[Any]:
        file = self._arrays.get(name.removesuffix(".npy"))
        if file is None:
            raise KeyError(f"{name} was not exported; {self.folder} has: {', '.join(self._arrays) or 'no arrays'}")
        array = np.asarray(np.load(self._files.paths([file])[0], mmap_mode="r"))
        # Another run may have replaced the file between the check and the mapping.
        self._files.paths([file])
        return array

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and name.removesuffix(".npy") in self._arrays

    def __iter__(self) -> Iterator[str]:
        return iter(listed({name: [file] for name, file in self._arrays.items()}, self._files))

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def __repr__(self) -> str:
        return f"<results in {self.folder}: {', '.join(self._arrays)}>"


def load(folder: str | os.PathLike[str] | None = None) -> Results:
    """The results in `folder`, which by default is where `python model.py` writes them. A failed run is refused."""
    results = Results(Path(os.environ.get(OUT_ENV, DEFAULT_OUT) if folder is None else folder))
    return checked(results, results.report.get("error"))
