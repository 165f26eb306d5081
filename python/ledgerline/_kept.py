"""The state that one flood keeps and another continues from."""

import json
import zlib
from collections.abc import Collection, Mapping
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _labels
from ._files import Files
from ._native import Error, MemoryInput, read_map

_INDEX, _DEPTH, _LEVEL = "state/state.json", "state/end/depth.tif", "max_level.tif"
_CORRECTED = "end/corrected_depth.array"


class State:
    """A flood at the end of a run that had `keep_state`. Give it as the `continue_from` of any number of others.

    It never changes, and it can be pickled. An ensemble's state continues each member from its namesake.
    """

    def __init__(self, files: Mapping[str, bytes], changed_depth: NDArray[np.float32] | None = None) -> None:
        self._files, self._changed_depth = files, changed_depth

    @classmethod
    def _among(cls, files: Files, folder: str, names: Collection[str]) -> Self | None:
        """That of the `names` in a folder of the results, if they have one."""
        owners = {name.removesuffix(_INDEX) for name in names if f"/{name}".endswith(f"/{_INDEX}")}

        def is_kept(name: str) -> bool:
            owner = "" if "" in owners else name.partition("/")[0] + "/"
            return owner in owners and (name.startswith(f"{owner}state/") or name == owner + _LEVEL)

        # Only a run that maps the highest levels needs the earlier ones, and it asks for them.
        spared = {name for name in names if name.endswith(_LEVEL) and "state/" not in name}
        kept = [it for it in names if is_kept(it) and not (it in spared and folder + it in files.not_fetched)]
        return cls(dict(zip(kept, files.read([folder + name for name in kept]), strict=True))) if kept else None

    @property
    def time_s(self) -> float:
        """When that run ended. The next one's `duration_s` must be more, since it counts from the first run's start."""
        indices = (content for name, content in self._files.items() if name.endswith(_INDEX))
        return max(float(json.loads(index)["time_s"]) for index in indices)

    @property
    def depth(self) -> NDArray[np.float32]:
        """A copy of the depths. Row 0 is the northernmost, and NaN is nodata."""
        return self._map()[0] if self._changed_depth is None else self._changed_depth.copy()

    def with_depth(self, depth: ArrayLike) -> "State":
        """This state with other depths, as a filter finds them. Cells that are NaN or masked keep theirs.

        Velocities, maxima, readings and the soil carry over. The water that is added or taken counts in `initial_m3`.
        """
        (mapped, transform), what = self._map(), "the array of depths"
        own, cells = mapped if self._changed_depth is None else self._changed_depth, _labels.cells(depth, what)
        if (found := cells.on(_labels.Grid(own.shape, transform))) is None:
            raise ValueError(f"{what} has coordinates that are not the centres of the state's cells")
        _labels.refuse_a_stale_unit(depth, "m", what)
        new = _labels.in_unit(found[0], cells.unit, "m", what).astype(np.float32)
        if json.loads(self._files[_INDEX]).get("subgrid"):
            raise ValueError("the depths of sub-grid cells can't be changed")
        if new.shape != own.shape:
            raise ValueError(f"the depths have the shape {new.shape}, and the state's {own.shape}")
        new = np.where(np.isnan(new) | np.isnan(own), own, new)
        if (is_wrong := (new < 0) | np.isinf(new)).any():
            row, column = np.argwhere(is_wrong)[0]
            raise ValueError(f"the depth in row {row}, column {column} is {new[row, column]}. Give 0 or more")
        return State(self._files, new)

    def _map(self) -> tuple[NDArray[np.float32], list[float]]:
        if _DEPTH not in self._files:
            raise ValueError("this is an ensemble's state. Take one member's, as in result.members[name].state")
        return read_map(_DEPTH, self._files[_DEPTH])

    def _as_results(self) -> MemoryInput:
        """What `continue_from` reads."""
        files = dict(self._files)
        if self._changed_depth is not None:
            own, transform = self._map()
            # With no change it goes on as one longer run would.
            if not np.array_equal(own, self._changed_depth, equal_nan=True):
                index = json.loads(files[_INDEX])
                files[_INDEX] = json.dumps({**index, "files": [*index["files"], _CORRECTED]}).encode()
                changed = MemoryInput.raster(np.ascontiguousarray(self._changed_depth), transform, "", "")
                files[f"state/{_CORRECTED}"] = changed.content()
        return MemoryInput.results(files)

    def _checksum(self) -> int:
        parts = [
            part for name, content in self._files.items() for part in (repr((name, len(content))).encode(), content)
        ]
        depths = b"" if self._changed_depth is None else self._changed_depth.tobytes()
        return zlib.crc32(repr([zlib.crc32(part) for part in (*parts, depths)]).encode())

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickled, (dict(self._files), self._changed_depth, self._checksum())

    def __repr__(self) -> str:
        return f"<a flood's state at {self.time_s:g} s>"


def _unpickled(files: Mapping[str, bytes], changed_depth: NDArray[np.float32] | None, checksum: int) -> State:
    """Stored pickles name this function."""
    state = State(files, changed_depth)
    if state._checksum() != checksum:
        raise Error("this pickle of a flood's state is damaged")
    return state
