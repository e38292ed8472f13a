#!/usr/bin/python3
"""Proves that the checkers can fail: breaks one safety mechanism at a time, and expects a violation.

Each patch beside this script is one mutation. It is applied to a copy of the checkout in WORK_DIRECTORY, and
`sim explore`, `sim run` and `lab run` then run on that copy. The unchanged copy must pass all three.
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
# Exploration must detect every mutation. One short workload reaches only these.
WORKLOAD_MUTATIONS = {"adjacency_loss_keeps_downstream_state", "catch_up_ignores_newer_state",
                      "evidence_outlasts_the_deadline", "ledger_admits_too_much"}


def make_patch_command(name: str, *options: str) -> list[str]:
    """Requires the exact context, because a hunk could otherwise change a similar line elsewhere."""
    return ["patch", "--strip=1", "--force", "--fuzz=0", "--no-backup-if-mismatch", *options,
            f"--input={PATCH_DIRECTORY / name}.patch"]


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
        self.run_tool(*make_patch_command(name, *options))

    def build_programs(self) -> Path:
        """Returns the path of `pomona`."""
        self.run_tool("cmake", "--build", self.build_directory, "--target", "pomona", "pomonad",
                      f"-j{self.job_count}")
        return self.build_directory / "bin/pomona"


def explore_seeds(pomona: Path, seed_count: int, job_count: int) -> dict | None:
    """Returns the `seed` and the `output` of the first failing seed, or None."""
    exploration = subprocess.run([pomona, "--json", "sim", "explore", f"--seed-count={seed_count}",
                                  f"--jobs={job_count}", "--max-failures=1"], stdout=subprocess.PIPE,
                                 check=False)
    return min(json.loads(exploration.stdout)["failures"], key=lambda entry: entry["seed"], default=None)


def find_violation(*command) -> str | None:
    """Returns the first violation of the report. A router that aborts a simulation leaves no report."""
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        return f"status {result.returncode}: {result.stderr.splitlines()[-1]}"
    violations = json.loads(result.stdout)["violations"]
    return next((f"{entry['promise']}: {entry['message']}" for entry in violations), None)


def run_workloads(pomona: Path, directory: Path) -> dict[str, str | None]:
    """Returns what each command finds in the workload beside this script."""
    workload = PATCH_DIRECTORY / "workload"
    return {"sim run": find_violation(pomona, "--json", "sim", "run", workload),
            "lab run": find_violation(pomona, "--json", "--lab", directory / "lab", "lab", "run", workload,
                                      "--fresh")}


def format_failure(failure: dict | None) -> str | None:
    return failure and f"seed {failure['seed']}: {failure['output'].splitlines()[0]}"


def main() -> int:
    names = sorted(path.stem for path in PATCH_DIRECTORY.glob("*.patch"))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", metavar="WORK_DIRECTORY", type=Path)
    parser.add_argument("--mutation", action="append", choices=names, help="default: all")
    parser.add_argument("--seed-count", type=int, default=20_000, help="the most seeds for one mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()

    source = SourceCopy(arguments.work_directory.resolve(), arguments.jobs)
    missed_count = 0
    seeds = []
    for name in arguments.mutation or names:
        source.apply_patch(name)
        pomona = source.build_programs()
        failure = explore_seeds(pomona, arguments.seed_count, arguments.jobs)
        seeds += [failure["seed"]] if failure else []
        findings = {"sim explore": format_failure(failure), **run_workloads(pomona, source.directory)}
        source.apply_patch(name, "--reverse")
        for command, finding in findings.items():
            is_required = command == "sim explore" or name in WORKLOAD_MUTATIONS
            missed_count += is_required and not finding
            print(f"{name}, {command}: {finding or ('NOT DETECTED' if is_required else 'not reached')}",
                  flush=True)

    pomona = source.build_programs()
    for finding in [format_failure(explore_seeds(pomona, max(seeds, default=1), arguments.jobs)),
                    *run_workloads(pomona, source.directory).values()]:
        if finding:
            sys.exit(f"The unchanged source fails too, so the results prove nothing: {finding}")
    print(f"{missed_count} required detections missed; the unchanged source passes")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
