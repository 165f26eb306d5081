"""The `ledgerline` command, whose options the client shares, and whose file a cluster's machines run for a flood."""

import functools
import os
import shutil
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Literal, TypedDict

import numpy as np

from ._native import Error, __version__

StrPath = str | os.PathLike[str]


class Options(TypedDict, total=False):
    """The options of `ledgerline submit`, with `_` for `-`. Sizes may be text such as "2GiB", and times are seconds."""

    name: str | None
    priority: Literal["low", "normal", "high"] | None
    input: StrPath | Sequence[StrPath] | None
    output: StrPath | Sequence[StrPath] | None
    shared: StrPath | Sequence[StrPath] | None
    requirements: StrPath | None
    python: StrPath | None
    env: str | Sequence[str] | None
    no_env: str | Sequence[str] | None
    unwatched: bool
    store: StrPath | None
    store_every: float | None
    resume: bool
    fresh: bool
    nodes: int | None
    workers: int | None
    memory: int | str | None
    receive_buffer: int | str | None
    save_every: float | Literal["auto", "never"] | None
    copies: int | None
    recovery: Literal["replay", "roll-back"] | None
    balance: Literal["auto", "never"] | None
    replay_budget: int | str | None
    stall_timeout: float | None
    time_limit: float | None
    audit: float | None
    dump: bool
    trace: bool


def word(value: object) -> str:
    if isinstance(value, str | bytes | os.PathLike):
        return os.fsdecode(value)
    if not isinstance(value, int | float | np.number):
        raise TypeError(f"a command takes text, paths and numbers, and not {value!r:.60}. Put that in a file")
    return str(value)


def words(options: Mapping[str, object]) -> list[str]:
    """`True` is a bare option, a list repeats its option, and `None` or `False` leaves it out."""
    given = []
    for key, values in options.items():
        option = "--" + key.replace("_", "-")
        for value in values if isinstance(values, list | tuple) else [values]:
            if value is not None and value is not False:
                given.append(option if value is True else f"{option}={word(value)}")
    return given


@functools.cache
def file() -> Path:
    """The command that was installed with this package, or else one of the same release on the `PATH`."""
    beside = [f"{folder}/bin/ledgerline" for folder in Path(__file__).absolute().parents[1:5]]
    for command in filter(None, map(shutil.which, [*beside, "ledgerline"])):
        if subprocess.run([command, "--version"], capture_output=True).stdout.split()[-1:] == [__version__.encode()]:
            return Path(command).resolve()
    raise Error(f"the `ledgerline` command of release {__version__} is neither beside this package nor on the PATH")
