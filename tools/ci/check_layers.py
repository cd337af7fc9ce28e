"""Rejects an #include that runs against the order of the modules of src, or of the parts of src/storage.

All modules share one include path, so the compiler accepts any of them.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

from tools.ci.job import REPOSITORY

# A part is a directory or a top-level file. It may include itself and the parts before it.
STORAGE_PARTS = (
    "retry_policy",
    "storage_options",
    "table",
    "space",
    "log",
    "files",
    "read",
    "core",
    "write",
    "compaction",
    "tablet",
    "shard_storage",
)
INCLUDE = re.compile(r'#include "([^"]+)"')


def list_allowed_modules(source_directory: Path, module: str) -> set[str]:
    """Returns `module`, the modules that its add_module() call names, and those that they may use."""
    text = (source_directory / module / "CMakeLists.txt").read_text()
    arguments = re.findall(r"add_module\(([^)]*)\)", text)[0]
    dependencies = re.findall(r"\btabletdb_(\w+)", arguments)
    return {module}.union(*(list_allowed_modules(source_directory, name) for name in dependencies))


def check_storage_include(path: PurePosixPath, included_path: PurePosixPath) -> str | None:
    part, included_part = (PurePosixPath(name.parts[1]).stem for name in (path, included_path))
    for name in (part, included_part):
        if name not in STORAGE_PARTS:
            return f"add storage/{name} to STORAGE_PARTS in tools/ci/check_layers.py"
    if STORAGE_PARTS.index(included_part) > STORAGE_PARTS.index(part):
        return f"storage/{part} must not include {included_path}, because {included_part} is a higher layer"
    return None


def check_include(path: PurePosixPath, included_path: PurePosixPath, allowed_modules: set[str]) -> str | None:
    """Returns the violation, if any. Both paths are relative to src."""
    module, included_module = path.parts[0], included_path.parts[0]
    if included_module not in allowed_modules:
        return f"{module} must not include {included_path}, because it does not link to {included_module}"
    return check_storage_include(path, included_path) if module == included_module == "storage" else None


def find_violations(source_directory: Path) -> Iterator[str]:
    for build_file in sorted(source_directory.glob("*/CMakeLists.txt")):
        allowed_modules = list_allowed_modules(source_directory, build_file.parent.name)
        for file in sorted([*build_file.parent.rglob("*.h"), *build_file.parent.rglob("*.cc")]):
            path = PurePosixPath(file.relative_to(source_directory))
            for line_number, line in enumerate(file.read_text().splitlines(), 1):
                match = INCLUDE.match(line)
                if match and (violation := check_include(path, PurePosixPath(match[1]), allowed_modules)):
                    yield f"src/{path}:{line_number}: {violation}"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(REPOSITORY / "src")) or 0)
