"""Copies the licence texts of the toolchain's packages whose code the archive contains."""

import argparse
import json
import sys
from pathlib import Path
from typing import Any

TOOLCHAIN = (Path(__file__).parents[1] / ".toolchain").resolve()
# These are compiled into the binary, so none of their files is in the archive.
HEADER_ONLY_PACKAGES = {"cli11", "libboost-headers"}
# The packages of GCC's libraries have only the exception to their licence.
GPL_PACKAGE = "binutils_impl_linux-64"
# GCC's sanitizer libraries come without a text, and declare the same licence as this package.
LICENSE_SOURCES = {"libsanitizer": "libstdcxx"}

Package = dict[str, Any]


def find_license_files(package: Package) -> list[Path]:
    """conda keeps most licence texts in its package cache, and does not install them."""
    installed_paths = [TOOLCHAIN / name for name in package["files"] if name.startswith("share/licenses/")]
    cached_paths = sorted(Path(package["extracted_package_dir"], "info/licenses").rglob("*"))
    return [path for path in installed_paths + cached_paths if path.is_file()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("files", type=Path, nargs="+", help="the toolchain's files that the archive contains")
    arguments = parser.parse_args()
    records = (json.loads(path.read_text()) for path in TOOLCHAIN.glob("conda-meta/*.json"))
    packages = {package["name"]: package for package in records}
    owners = {TOOLCHAIN / file: name for name, package in packages.items() for file in package["files"]}
    for name in HEADER_ONLY_PACKAGES | {owners[path.resolve()] for path in arguments.files}:
        package = packages[name]
        paths = find_license_files(packages[LICENSE_SOURCES.get(name, name)])
        if not paths:
            sys.exit(f"conda's cache has no licence text for {name}; remove .toolchain and run make again")
        if package["license"].startswith("GPL-3.0"):
            paths.append(
                next(path for path in find_license_files(packages[GPL_PACKAGE]) if path.name == "COPYING3")
            )
        texts = [f"{name} {package['version']} from conda-forge: {package['license']}\n".encode()]
        arguments.output_directory.mkdir(exist_ok=True)
        (arguments.output_directory / f"{name}.txt").write_bytes(
            b"\n".join(texts + [path.read_bytes() for path in paths])
        )


if __name__ == "__main__":
    main()
