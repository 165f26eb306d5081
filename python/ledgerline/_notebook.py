"""How a cluster's run looks in a notebook."""

import base64
import collections
import importlib
import struct
import sys
import zlib
from collections.abc import Iterable, Mapping, Sequence
from html import escape
from typing import Any

# From nothing to the most, as on the cluster's page.
_SHADES = ["dad6b0", "b0e2f4", "84cbee", "56aee4", "308dd4", "1c6bbe", "16489e", "1e2874", "3e0c54", "1a0524"]
_LINES_SHOWN = 10


class Display:
    """One place in a cell's output, which shows a run as it goes. It appears with the first status."""

    def __init__(self) -> None:
        self.lines: collections.deque[str] = collections.deque(maxlen=_LINES_SHOWN)
        self._handle: Any = None

    @staticmethod
    def is_possible() -> bool:
        ipython = sys.modules.get("IPython")
        return hasattr(ipython and ipython.get_ipython(), "kernel")

    def show(self, status: Mapping[str, Any]) -> None:
        output = {"text/html": html(status, self.lines), "text/plain": headline(status)}
        if self._handle:
            self._handle.update(output, raw=True)
        else:
            self._handle = importlib.import_module("IPython.display").display(output, raw=True, display_id=True)


def headline(status: Mapping[str, Any]) -> str:
    line = f"run {status['run']} ({status['name']}): {status['state']}"
    if status["waiting"]:
        return f"{line}: {status['waiting']}"
    if status["ended"] is None and status["fraction"] is not None:
        line += f", {int(100 * status['fraction'])}%"
    if status["ended"] is None and status["seconds_left"] is not None:
        line += f", about {status['seconds_left']:.0f} s left"
    return line


def html(status: Mapping[str, Any], lines: Iterable[str] = ()) -> str:
    """Any text may be another user's, so all of it is escaped."""
    done = 1 if status["state"] == "complete" else status["fraction"]
    value = "" if done is None and status["ended"] is None else f' value="{float(done or 0):.3f}"'
    parts = [f"<progress{value}></progress> {escape(headline(status))}"]
    if figures := status["readout"]["figures"]:
        parts.append(" &middot; ".join(f"{escape(label)}: <b>{escape(text)}</b>" for label, text in figures))
    if (small := status["readout"]["map"]) and any(small["rows"]):
        source = "data:image/png;base64," + base64.b64encode(_png(small["rows"])).decode()
        key = (f'<span style="color:#{it}">&#9632;</span> {escape(text)}' for it, text in zip(_SHADES, small["key"]))  # noqa: B905
        parts += [f'<img src="{source}" style="height:256px;image-rendering:pixelated">']
        parts += [" ".join([escape(small["caption"]), *key])]
    if text := "\n".join(lines):
        parts.append(f"<pre>{escape(text)}</pre>")
    return "".join(f"<div>{part}</div>" for part in parts)


def _png(rows: Sequence[str]) -> bytes:
    """A picture with a pixel for each digit."""
    width = len(rows[0])
    lines = (b"\0" + bytes(max(0, "0123456789".find(it)) for it in row.ljust(width)[:width]) for row in rows)
    chunks = [
        b"IHDR" + struct.pack(">IIBBBBB", width, len(rows), 8, 3, 0, 0, 0),
        b"PLTE" + bytes.fromhex("".join(_SHADES)),
        b"IDAT" + zlib.compress(b"".join(lines)),
        b"IEND",
    ]
    framed = (struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks)
    return b"\x89PNG\r\n\x1a\n" + b"".join(framed)
