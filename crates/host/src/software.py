"""Prints what a script's results may depend on, a line each. Its arguments are the script and its own modules.

That is this Python, the installed packages that they import, and all that those require. Nothing is imported from them.
"""

import sys

sys.path[:] = filter(None, sys.path)

import ast  # noqa: E402
import base64  # noqa: E402
import hashlib  # noqa: E402
import json  # noqa: E402
import re  # noqa: E402
import sysconfig  # noqa: E402
from collections.abc import Iterator  # noqa: E402
from importlib import metadata, util  # noqa: E402
from pathlib import Path  # noqa: E402

# In an environment that Ledgerline has built: the hash of the file that each package came from, and of its build.
LISTED = Path(sys.prefix, "ledgerline-sources.json")
SOURCES: dict[str, str] = json.loads(LISTED.read_bytes()) if LISTED.exists() else {}


def imports(file: str) -> Iterator[str]:
    try:
        tree = ast.parse(Path(file).read_bytes())
    except (SyntaxError, ValueError):
        return
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name.partition(".")[0] for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            yield node.module.partition(".")[0]


def code_of(module: str) -> list[Path]:
    spec = util.find_spec(module)
    if spec and spec.submodule_search_locations:
        files = (file for folder in spec.submodule_search_locations for file in sorted(Path(folder).rglob("*")))
        return [file for file in files if file.suffix in (".py", ".so") and file.is_file()]
    return [Path(spec.origin)] if spec and spec.origin and Path(spec.origin).is_file() else []


def is_own_source(file: Path) -> bool:
    """Whether its imports count. An installed package and a test import much that a run never uses."""
    is_a_test = file.name == "conftest.py" or file.name.startswith("test_")
    return file.suffix == ".py" and not is_a_test and not {"site-packages", "dist-packages"} & set(file.parts)


def installers(module: str) -> list[metadata.Distribution]:
    """The distributions that put a module where Python finds it."""
    spec = util.find_spec(module)
    places = (spec.submodule_search_locations or [spec.origin or ""]) if spec else []
    folders = {str(Path(place).parent) for place in places}
    listed = re.compile(rf"\n{module}[/.]")
    return [it for it in metadata.distributions(path=list(folders)) if listed.search(f"\n{it.read_text('RECORD')}")]


def unreleased_code(distribution: metadata.Distribution) -> list[Path]:
    """The files that its version doesn't vouch for: those replaced, or all if it came from no index."""
    is_a_build = distribution.read_text("direct_url.json") is not None
    # No two compilations give the same file, so there the builder's hash of the machine code stands for it.
    is_a_wheel = '.whl"' in (distribution.read_text("direct_url.json") or "")
    is_pinned = distribution.metadata["Name"] in SOURCES
    is_compiled_here = is_pinned and not is_a_wheel
    found = []
    for listed in sorted(distribution.files or []):
        file = Path(str(listed.locate()))
        is_code = file.suffix == ".py" or (file.suffix == ".so" and not is_compiled_here)
        is_data = listed.hash and file.suffix != ".pyc" and not listed.parts[0].endswith(".dist-info")
        if listed.parts[0] == ".." or not (is_code or is_data) or not file.is_file():
            continue
        is_vouched = not is_a_build or (not is_code and is_pinned)
        if not is_vouched or not is_as_listed(file, listed.hash):
            found.append(file)
    return found


def is_as_listed(file: Path, listed: metadata.FileHash | None) -> bool:
    if listed is None:
        return False
    with file.open("rb") as contents:
        digest = hashlib.file_digest(contents, listed.mode).digest()
    return listed.value == base64.urlsafe_b64encode(digest).rstrip(b"=").decode()


def with_hash(code: list[Path]) -> str:
    digest = hashlib.sha256(b"".join(hashlib.sha256(file.read_bytes()).digest() for file in code))
    return f"with hash {digest.hexdigest()[:12]}"


def describe(files: list[str]) -> dict[str, str]:
    found, unread = {"Python": "{}.{}.{}".format(*sys.version_info)}, []
    modules, seen = {name for file in files for name in imports(file)}, {"__main__", *sys.stdlib_module_names}
    while modules := modules - seen:
        seen.add(module := modules.pop())
        if distributions := installers(module):
            unread += distributions
        elif code := code_of(module):
            # It is on PYTHONPATH, or installed to be edited, so no version vouches for it.
            found[module] = with_hash(code)
            if module != "ledgerline":
                modules.update(name for file in code if is_own_source(file) for name in imports(str(file)))
    while unread:
        distribution = unread.pop()
        about = distribution.metadata
        name = re.sub(r"[-_.]+", "-", str(about["Name"])).lower()
        if name not in found:
            code = unreleased_code(distribution) if name != "ledgerline" else []
            found[name] = f"{about['Version']} {with_hash(code)}" if code else str(about["Version"])
            for need in about.get_all("Requires-Dist") or []:
                # An extra is used only by a script that imports it.
                if not re.search(r";.*\bextra\b", need):
                    unread += list(metadata.distributions(name=re.split(r"[^\w.-]", need)[0]))[:1]
    # A kernel may start any pinned package's command. A build without a compiler may have left its speed-up out.
    for name in SOURCES.keys() - {"ledgerline"}:
        site = [sysconfig.get_path("platlib")]
        listed = (file for it in metadata.distributions(name=name, path=site) for file in it.files or [])
        compiled = sum(file.suffix == ".so" for file in listed)
        found[f"{name} from the file"] = f"{SOURCES[name]} with {compiled} compiled modules"
    # Its own releases say whether they can go on from a save.
    found.pop("ledgerline", None)
    return found


for line in sorted(describe(sys.argv[1:]).items()):
    print("uses", *line)
