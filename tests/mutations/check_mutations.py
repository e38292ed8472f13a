#!/usr/bin/python3
"""Proves that fault exploration can fail: breaks one safety mechanism at a time and expects a violation.

It works on a copy of the checkout in WORK_DIRECTORY, and leaves the checkout unchanged.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Edit:
    path: str  # Relative to src/core.
    old_text: str
    new_text: str


MUTATIONS = {
    "ledger_admits_too_much": [
        Edit("ledger/link_ledger.cc", "if (total_mbps > admission_limit_mbps_)",
             "if (total_mbps > admission_limit_mbps_ + 100)"),
        Edit("ledger/link_ledger.cc", "POMONA_CHECK(reserved_mbps_ <= reservable_mbps_,",
             "POMONA_CHECK(true,"),
    ],
    "replica_acknowledges_before_sync": [
        Edit("request_log/replica_host.cc", "deferred.storage_sequence = is_storage_failing_ ?",
             "deferred.storage_sequence = true ?"),
    ],
    "commit_needs_no_replica": [
        Edit("request_log/log_owner.cc", "if (!sessions_.empty()) {", "if (false) {"),
    ],
    "catch_up_ignores_newer_state": [
        Edit("request_log/catch_up.cc", "status->position > highest_position", "false"),
    ],
    "catch_up_trusts_restarted_replicas": [
        Edit("request_log/catch_up.cc", "session.find_status()->is_caught_up;", "true;"),
    ],
    "no_version_jump": [
        Edit("link_state/version_counter.cc", "if (version.incarnation < incarnation_) {", "if (true) {"),
    ],
    "lease_outlasts_the_deadline": [
        Edit("adjacency/lease.cc", "earliest_send_time + timers.hold_time",
             "earliest_send_time + 3 * timers.hold_time"),
    ],
    "adjacency_loss_keeps_downstream_state": [
        Edit("signaling/signaling.cc", "} else if (hop.in_link == link) {", "} else if (false) {"),
    ],
}


def apply_edit(source_directory: Path, edit: Edit) -> None:
    path = source_directory / "src/core" / edit.path
    text = path.read_text()
    if (match_count := text.count(edit.old_text)) != 1:
        sys.exit(f"{edit.path} contains {edit.old_text!r} {match_count} times, expected once")
    path.write_text(text.replace(edit.old_text, edit.new_text))


def find_failure(source_directory: Path, seed_count: int, job_count: int) -> str | None:
    """Builds the copy and returns a description of its first failing seed, or None."""
    build_directory = source_directory / "build"
    subprocess.run(["cmake", "--build", build_directory, "--target", "pomona", "--parallel", str(job_count)],
                   check=True, stdout=subprocess.DEVNULL)
    exploration = subprocess.run(
        [build_directory / "bin/pomona", "--json", "sim", "explore", "--seed-count", str(seed_count),
         "--jobs", str(job_count), "--max-failures", "1"], stdout=subprocess.PIPE, check=False)
    failures = json.loads(exploration.stdout)["failures"]
    if not failures:
        return None
    failure = min(failures, key=lambda entry: entry["seed"])
    return f"seed {failure['seed']}: {failure['output'].splitlines()[0]}"


def check_mutation(name: str, source_directory: Path, seed_count: int, job_count: int) -> bool:
    for edit in MUTATIONS[name]:
        apply_edit(source_directory, edit)
    failure = find_failure(source_directory, seed_count, job_count)
    for edit in MUTATIONS[name]:
        shutil.copy(REPOSITORY / "src/core" / edit.path, source_directory / "src/core" / edit.path)
    print(f"{name}: {failure or f'NOT DETECTED in {seed_count} seeds'}", flush=True)
    return failure is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", metavar="WORK_DIRECTORY", type=Path)
    parser.add_argument("--mutation", action="append", choices=MUTATIONS, help="default: all")
    parser.add_argument("--seed-count", type=int, default=20_000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()

    source_directory = arguments.work_directory.resolve() / "source"
    if source_directory.is_relative_to(REPOSITORY):
        parser.error(f"WORK_DIRECTORY must be outside {REPOSITORY}")
    # shutil.copy renews each timestamp, so no object of an earlier mutation is reused.
    shutil.copytree(REPOSITORY, source_directory, ignore=shutil.ignore_patterns(".git", "build", "build-*"),
                    copy_function=shutil.copy, dirs_exist_ok=True)
    subprocess.run(["cmake", "-S", source_directory, "-B", source_directory / "build", "-G", "Ninja",
                    "-DPOMONA_TESTS=OFF"], check=True, stdout=subprocess.DEVNULL)

    results = [check_mutation(name, source_directory, arguments.seed_count, arguments.jobs)
               for name in arguments.mutation or MUTATIONS]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
