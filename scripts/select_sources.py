#!/usr/bin/python3
"""Prints the .cc files that clang-tidy must read to check the given C++ files.

A header is checked through one .cc file that includes it, directly or not.
"""

import argparse
import collections
import re
from pathlib import Path

INCLUDE_PATTERN = re.compile(r'^#include "([^"]+)"', re.MULTILINE)


def read_direct_includers() -> dict[Path, list[Path]]:
    files = sorted(file for root in ("src", "tests", "benchmarks") for pattern in ("*.cc", "*.h")
                   for file in Path(root).rglob(pattern))
    files_by_name = collections.defaultdict(list)
    for file in files:
        files_by_name[file.name].append(file)
    includers = collections.defaultdict(list)
    for file in files:
        for include in INCLUDE_PATTERN.findall(file.read_text()):
            for header in files_by_name[Path(include).name]:
                if header.match(include):
                    includers[header].append(file)
    return includers


def find_including_sources(header: Path, direct_includers: dict[Path, list[Path]]) -> list[Path]:
    """Return the .cc files that include `header`, the direct includers first."""
    reached = [header]
    for file in reached:
        reached += [includer for includer in direct_includers.get(file, []) if includer not in reached]
    return [file for file in reached if file.suffix == ".cc"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--includers", choices=["one", "all"], default="one",
                        help="`all` also finds what a changed header causes in unchanged files")
    parser.add_argument("files", metavar="FILE", type=Path, nargs="*", help="relative to the repository")
    arguments = parser.parse_args()
    direct_includers = read_direct_includers()
    selected = {file for file in arguments.files if file.suffix == ".cc"}
    for header in (file for file in arguments.files if file.suffix == ".h"):
        sources = find_including_sources(header, direct_includers)
        if arguments.includers == "all":
            selected.update(sources)
        elif selected.isdisjoint(sources):
            own_source = header.with_suffix(".cc")
            selected.update([own_source] if own_source in sources else sources[:1])
    for source in sorted(selected):
        print(source)


if __name__ == "__main__":
    main()
