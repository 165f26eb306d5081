"""Tells a node's watch which listings of folders are for imports, so that a new file beside a script stops no resume.

No system call shows that: `os.path.isdir` and `os.listdir` make just the same ones. So an import first looks for a
name that the watch knows, and any other listing counts. On a node, `ledgerline.pth` loads this before the program.
"""

import os
import sys
from importlib.machinery import FileFinder


def _announce(kind: type, method: str, attribute: str) -> None:
    """The `method` of a class lists the folder that an `attribute` names."""
    lists = getattr(kind, method, None)
    if lists is None or lists.__module__ == __name__:
        return

    def announced(self: object) -> object:
        os.access(f"{getattr(self, attribute) or '.'}/.ledgerline-import", os.F_OK)
        return lists(self)

    setattr(kind, method, announced)


class _BeforeMetadata:
    """A finder that finds nothing. It is asked first, once a module that searches for packages' metadata is loaded."""

    @staticmethod
    def find_spec(*_: object, **__: object) -> None:
        return None

    @staticmethod
    def find_distributions(*_: object, **__: object) -> tuple[()]:
        for module in "importlib.metadata", "importlib_metadata":
            if kind := getattr(sys.modules.get(module), "FastPath", None):
                _announce(kind, "children", "root")
        return ()


_announce(FileFinder, "_fill_cache", "path")
sys.meta_path.insert(0, _BeforeMetadata)
os.access("/.ledgerline-started", os.F_OK)
