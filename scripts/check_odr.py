#!/usr/bin/python3
"""Fails if two of the C++ files define the same name with external linkage.

The linker merges inline functions and the members of types with one name without a word, and keeps only one.
"""

import argparse
import collections
import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

CTAGS_COMMAND = ["ctags", "--output-format=json", "--language-force=C++", "--kinds-C++=csugfv", "--fields=+S",
                 "--fields-C++=+{properties}{specialization}{template}", "--sort=no", "-f", "-"]


def list_definitions(files: list[Path]) -> Iterator[tuple[str, Path]]:
    """Yield each qualified name with its file, apart from those whose duplicates the linker reports."""
    output = subprocess.run([*CTAGS_COMMAND, *files], stdout=subprocess.PIPE, check=True).stdout
    for tag in map(json.loads, output.splitlines()):
        name = f"{tag.get('scope', '')}::{tag['name']}".removeprefix("::")
        properties = tag.get("properties", "").split(",")
        is_inline = "inline" in properties or (tag["kind"] == "function" and "constexpr" in properties)
        is_merged = tag["kind"] not in ("function", "variable") or "template" in tag or is_inline
        if is_merged and "__anon" not in name and "static" not in properties:
            yield name + tag.get("specialization", "") + tag.get("signature", ""), Path(tag["path"])


def may_link_together(first: Path, second: Path) -> bool:
    """Each directory of tests or benchmarks is one program, which may link any part of src."""
    return first.parent == second.parent or any(
        path.parts[0] == "src" or path.parent.name == "support" for path in (first, second))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", metavar="FILE", type=Path, nargs="+", help="relative to the repository")
    files_by_name = collections.defaultdict(set)
    for name, file in list_definitions(parser.parse_args().files):
        files_by_name[name].add(file)
    errors = [f"{name} is defined in both {first} and {second}" for name, files in files_by_name.items()
              for first in files for second in files if first < second and may_link_together(first, second)]
    for error in sorted(errors):
        print(error)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
