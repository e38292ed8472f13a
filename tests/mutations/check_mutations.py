#!/usr/bin/python3
"""Proves that the checkers can fail: breaks one safety mechanism at a time, and expects a violation.

Each patch beside this script is one mutation. It is applied to a copy of the checkout in WORK_DIRECTORY, and
fault exploration then runs on that copy. The unchanged copy must pass the same seeds.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

PATCH_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = PATCH_DIRECTORY.parents[1]


class SourceCopy:
    def __init__(self, directory: Path, job_count: int):
        self.directory = directory
        self.build_directory = directory / "build"
        self.job_count = job_count
        for name in ("src", "cmake", "packaging", "workloads"):
            shutil.rmtree(directory / name, ignore_errors=True)
            # shutil.copy renews each timestamp, so no object of an interrupted mutation is reused.
            shutil.copytree(REPOSITORY / name, directory / name, copy_function=shutil.copy)
        shutil.copy(REPOSITORY / "CMakeLists.txt", directory)
        self.run_tool("cmake", "-B", self.build_directory, "-G", "Ninja", "-DPOMONA_TESTS=OFF")

    def run_tool(self, *command):
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            sys.exit(f"{' '.join(map(str, command))} failed:\n{result.stdout}{result.stderr}")

    def apply_patch(self, name: str, *options: str):
        self.run_tool("patch", "--strip=1", "--force", "--no-backup-if-mismatch", *options,
                      f"--input={PATCH_DIRECTORY / name}.patch")

    def find_failure(self, seed_count: int) -> dict | None:
        """Builds the copy, and returns the `seed` and the `output` of its first failing seed, or None."""
        self.run_tool("cmake", "--build", self.build_directory, "--target=pomona", f"-j{self.job_count}")
        exploration = subprocess.run(
            [self.build_directory / "bin/pomona", "--json", "sim", "explore", f"--seed-count={seed_count}",
             f"--jobs={self.job_count}", "--max-failures=1"], stdout=subprocess.PIPE, check=False)
        return min(json.loads(exploration.stdout)["failures"], key=lambda entry: entry["seed"], default=None)


def format_failure(failure: dict) -> str:
    return f"seed {failure['seed']}: {failure['output'].splitlines()[0]}"


def main() -> int:
    names = sorted(path.stem for path in PATCH_DIRECTORY.glob("*.patch"))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", metavar="WORK_DIRECTORY", type=Path)
    parser.add_argument("--mutation", action="append", choices=names, help="default: all")
    parser.add_argument("--seed-count", type=int, default=20_000, help="the most seeds for one mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()

    source = SourceCopy(arguments.work_directory.resolve(), arguments.jobs)
    failures = {}
    for name in arguments.mutation or names:
        source.apply_patch(name)
        failure = failures[name] = source.find_failure(arguments.seed_count)
        source.apply_patch(name, "--reverse")
        print(f"{name}: {format_failure(failure) if failure else 'NOT DETECTED'}", flush=True)

    seeds = [failure["seed"] for failure in failures.values() if failure]
    if failure := source.find_failure(max(seeds, default=1)):
        sys.exit(f"The unchanged source fails too, so the results prove nothing: {format_failure(failure)}")
    print(f"{len(seeds)} of {len(failures)} mutations detected, by seeds that the unchanged source passes")
    return 0 if len(seeds) == len(failures) else 1


if __name__ == "__main__":
    sys.exit(main())
