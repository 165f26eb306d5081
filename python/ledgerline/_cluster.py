"""A standing cluster, and its runs."""

import contextlib
import json
import os
import shutil
import tempfile
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, ClassVar, Generic, NamedTuple, TypeVar, Unpack, cast, overload

from . import _command, _notebook
from ._command import Options, StrPath
from ._files import FilesOnDisk, InFolder, read_once
from ._flood_result import LazyResult, Result, checked
from ._native import Client, Error, NoAnswer
from ._results import Results
from ._scenario import Document

_R = TypeVar("_R", covariant=True)
Progress = bool | Callable[[dict[str, Any]], object] | None
_POLL_SECONDS = 0.3
# So that `wait(timeout=0)` can find that a run has ended.
_FIRST_ANSWER_SECONDS = 5


class Line(NamedTuple):
    """A line of a run's log."""

    at: float
    """When the cluster heard it, in Unix seconds."""
    printed: bool
    """Whether the program printed it. Otherwise it says what happened to the run."""
    text: str
    withdrawn: bool
    """Whether it came from work that may have used a damaged input."""


class RunFailed(Error):
    """A run has failed, in whole or in part, or was cancelled."""

    status: dict[str, Any]
    """How it ended, as `Run.status` gives it. See "exit_code", "error" and "resumable"."""


class Cluster:
    """A standing cluster. The arguments are the command's options, and default to the same variables.

    Bad input and the cluster's refusals raise `ValueError`. If it is silent for `patience` seconds, a call raises
    `NoAnswer`. Any call can be interrupted, which leaves its run going. Threads may share a cluster and its runs.
    """

    def __init__(
        self,
        cluster: str | Sequence[str] | None = None,
        credentials: StrPath | None = None,
        *,
        patience: float | None = None,
    ) -> None:
        self._client = Client(_command.words({"cluster": cluster, "credentials": credentials, "patience": patience}))

    @overload
    def submit(
        self, job: Mapping[str, object], /, *, token: str | None = None, **options: Unpack[Options]
    ) -> "Run[Result]": ...

    @overload
    def submit(
        self, job: StrPath, /, *arguments: StrPath | float, token: str | None = None, **options: Unpack[Options]
    ) -> "Run[Any]": ...

    def submit(
        self,
        job: Mapping[str, object] | StrPath,
        /,
        *arguments: StrPath | float,
        token: str | None = None,
        **options: Unpack[Options],
    ) -> "Run[Any]":
        """Ships a flood's dict or `.toml` file, or a program with its `arguments`.

        It returns once the run would survive the loss of a machine. Your submissions with one `token` are one run. An
        exception that leaves it in doubt whether the run is queued has a `token`, with which to repeat the call.
        """
        token = os.urandom(16).hex() if token is None else token
        explain: Callable[[str], str] = str
        may_be_queued = False
        try:
            with contextlib.ExitStack() as stack:
                if isinstance(job, Mapping):
                    document = Document(job)
                    job = stack.enter_context(document.in_working_folder())
                    explain, options["name"] = document.explanation(), options.get("name") or "flood"
                program = [_command.word(word) for word in (job, *arguments)]
                program = ["flood", *program] if program[0].endswith(".toml") else program
                words = [*_command.words({**options, "token": token}), "--", *program]
                command, may_be_queued = _command_for(program), True
                try:
                    number = self._client.submit(_tell, words, command)
                except (ValueError, TypeError) as refusal:
                    may_be_queued = False
                    raise type(refusal)(explain(str(refusal))) from None
            return Run(self, number, explain)
        except BaseException as doubt:
            if may_be_queued or not isinstance(doubt, Exception):
                doubt.token = token  # type: ignore[attr-defined]
                doubt.add_note(f"The run may be queued. To submit it at most once, repeat the call with {token=}")
            raise

    def run(self, number: int) -> "Run[Any]":
        """The run with this number, whoever submitted it and however."""
        run: Run[Any] = Run(self, number)
        run.status()
        return run

    def runs(self, owner: str | None = None) -> list[dict[str, Any]]:
        """The status of each run, or of one modeler's, oldest first. They leave out nodes and notes."""
        return list(json.loads(self._client.runs(_tell, owner)))

    def __repr__(self) -> str:
        return f"Cluster({','.join(self._client.addresses)!r})"


class Run(Generic[_R]):
    """A run on a cluster. It goes on without this object, and its results stay until it is removed."""

    def __init__(self, cluster: Cluster, number: int, explain: Callable[[str], str] = str) -> None:
        self.cluster, self.number = cluster, number
        self._client, self._explain = cluster._client, explain

    def status(self) -> dict[str, Any]:
        """What `ledgerline ps RUN --json` prints, such as "state", "fraction" and "exit_code"."""
        return dict(json.loads(self._client.status(_tell, self.number, None)))

    def wait(self, timeout: float | None = None, *, progress: Progress = None) -> dict[str, Any]:
        """Returns the run's last status once it is complete. If it ends in any other way, it raises `RunFailed`.

        After `timeout` seconds it raises `TimeoutError`, though the cluster always has 5 s for its first answer. A
        notebook shows the run meanwhile, unless `progress` is `False`. A function as `progress` gets the status
        instead, about once a second.
        """
        left, began = None, time.monotonic()
        complaint = f"the cluster has not answered within {timeout} s. Run {self.number} may go on"
        try:
            if timeout is not None:
                status = json.loads(self._client.status(_tell, self.number, max(timeout, _FIRST_ANSWER_SECONDS)))
                left = timeout - (time.monotonic() - began) if status["ended"] is None else None
            complaint = f"run {self.number} has not ended within {timeout} s, and goes on"
            return self._conclude(lambda tell: self._client.wait(tell, self.number, None, left), progress)
        except TimeoutError as error:
            error.args = error.args or (complaint,)
            raise

    def result(self, timeout: float | None = None, *, progress: Progress = None) -> _R:
        """Waits, and returns what `ll.flood.run` gives for a flood, or `ll.load` for a program.

        Each file is fetched when it is first used, so keep the run on the cluster until then.
        """
        return self._result(
            lambda: self.wait(timeout, progress=progress), lambda: _OnCluster(self._client, self.number)
        )

    def fetch(self, folder: StrPath, only: str | Sequence[str] = (), *, progress: Progress = None) -> _R:
        """Like `result`, but it first copies all files into `folder`, or `only` those that match some patterns.

        That leaves what `ledgerline fetch` does. An `s3://` address in place of a folder has the machines write there.
        """
        out, patterns = os.fspath(folder), [only] if isinstance(only, str) else list(only)

        def copy(tell: Callable[[str, str], None]) -> None:
            if not patterns:
                return self._client.wait(tell, self.number, out, None)
            with contextlib.suppress(RunFailed):
                self.wait(progress=progress)
            return self._client.fetch(tell, self.number, out, patterns)

        def files() -> FilesOnDisk:
            return _OnCluster(self._client, self.number) if "://" in out else InFolder(Path(out).absolute())

        return self._result(lambda: self._conclude(copy, progress), files)

    def logs(self) -> list[Line]:
        """What the program has printed so far, and what has happened to the run."""
        return [Line(*line) for line in self._client.log(_tell, self.number, 0)[0]]

    def follow(self) -> Iterator[Line]:
        """The same lines, and then each new one until the run ends."""
        first = 0
        while True:
            lines, first, are_last = self._client.log(_tell, self.number, first)
            yield from (Line(*line) for line in lines)
            if are_last:
                return
            time.sleep(_POLL_SECONDS)

    def node_log(self, node: int) -> dict[str, str]:
        """The end of one node's output, on each machine that has run it."""
        return dict(self._client.node_log(_tell, self.number, node))

    def trace(self) -> list[dict[str, Any]]:
        """The last events of a run that has `trace=True` and is not complete. As JSON, Perfetto opens them."""
        return list(json.loads(self._client.timeline(_tell, self.number)))

    def cancel(self) -> None:
        """Stops the run, unless it has ended. Its saves stay."""
        self._client.cancel(_tell, self.number)

    def resume(self, *, nodes: int | None = None, output: StrPath | Sequence[StrPath] = ()) -> None:
        """Queues a failed or cancelled run again, to go on from its last save. The options are the command's."""
        outputs = [output] if isinstance(output, str | os.PathLike) else [*output]
        self._client.resume(_tell, self.number, nodes, outputs, _command_for(self.status()["command"]))

    def remove(self, *, force: bool = False) -> None:
        """Removes a run that has ended, with its results, saves and logs."""
        self._client.remove(_tell, self.number, force)

    def _conclude(self, call: Callable[[Callable[[str, str], None]], None], progress: Progress) -> dict[str, Any]:
        """Makes a call whose outcome is the run's."""
        display = _notebook.Display() if progress in (None, True) and _notebook.Display.is_possible() else None
        last: dict[str, Any] = {}

        def tell(kind: str, text: str) -> None:
            if kind == "concluded":
                last.update(json.loads(text))
            elif kind == "view" and callable(progress):
                progress(json.loads(text))
            elif kind == "view" and display:
                display.show(json.loads(text))
            elif kind == "line" and display:
                display.lines.append(text)
            else:
                _tell(kind, text)

        try:
            call(tell)
        except (ValueError, Error) as error:
            if not last.get("exit_code") or isinstance(error, NoAnswer):
                raise
            failure = RunFailed(self._explain(str(error)))
            failure.status = last
            raise failure from None
        return last

    def _result(self, conclude: Callable[[], dict[str, Any]], files: Callable[[], FilesOnDisk]) -> _R:
        error = None
        try:
            status = conclude()
        except RunFailed as failure:
            status, error = failure.status, failure.status["error"]
            if status["state"] != "complete" or not _is_flood(status):
                raise
        return cast("_R", checked(LazyResult(files(), self._explain), error) if _is_flood(status) else Results(files()))

    def __repr__(self) -> str:
        return f"<run {self.number} on {self.cluster}>"

    def _repr_html_(self) -> str | None:
        with contextlib.suppress(ValueError, Error):
            return _notebook.html(self.status())
        return None


class _OnCluster:
    """A complete run's files. Those that are used are copied to a temporary folder, which goes with this object."""

    not_fetched = ()
    # Zarr reads a store that is gone as nodata. So those whose paths are known stay until the process ends.
    _kept: ClassVar[set["_OnCluster"]] = set()

    def __init__(self, client: Client, number: int) -> None:
        self._client, self._number, self._list = client, number, client.files(_tell, number)
        self.names, self.folder = self._list.names(), Path(tempfile.mkdtemp(prefix="ledgerline-results-"))
        weakref.finalize(self, _remove_unless_forked, self.folder, os.getpid())

    @read_once
    def report(self) -> dict[str, Any]:
        return dict(json.loads(self._client.report(_tell, self._number)))

    def paths(self, names: Sequence[str]) -> list[Path]:
        if missing := [name for name in names if not (self.folder / name).exists()]:
            self._client.copy(_tell, self._list, missing, self.folder)
        return [self.folder / name for name in names]

    def keep(self) -> None:
        self._kept.add(self)

    def read(self, names: Sequence[str]) -> list[bytes]:
        return [path.read_bytes() for path in self.paths(names)]


def _remove_unless_forked(folder: Path, owner: int) -> None:
    if os.getpid() == owner:
        shutil.rmtree(folder, ignore_errors=True)


def _is_flood(status: Mapping[str, Any]) -> bool:
    return bool(status["command"]) and status["command"][0] == "flood"


def _command_for(program: Sequence[str] | None) -> Path | None:
    return _command.file() if program and program[0] in ("flood", "tasks") else None


def _tell(kind: str, text: str) -> None:
    if kind == "note":
        # Every node imports this module, and has no use for that one.
        import logging

        logging.getLogger("ledgerline").warning("%s", text)
