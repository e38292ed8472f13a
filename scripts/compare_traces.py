#!/usr/bin/python3
"""Checks that two builds behave alike: each seed of `pomona sim explore` must give the same trace and frames.

A recording is a directory with one hash for each seed, and a copy of the program. The copy reproduces the
trace of a seed that differs.
"""

import argparse
import hashlib
import itertools
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HASHES_FILE_NAME = "hashes.json"
PROGRAM_FILE_NAME = "pomona"
MAX_PRINTED_LINE_LENGTH = 600


def get_program(source: Path) -> Path:
    return (source / PROGRAM_FILE_NAME if source.is_dir() else source).absolute()


def run_seed(source: Path, seed: int) -> bytes:
    """Return the trace with the exit status, so that a seed may fail in both builds in the same way."""
    command = [str(get_program(source)), "sim", "explore", "--first-seed", str(seed), "--trace", "--frames"]
    result = subprocess.run(command, capture_output=True, check=False)
    if not result.stdout:
        sys.exit(f"{' '.join(command)} printed no trace: {result.stderr.decode(errors='replace')}")
    return result.stdout + f"exit status {result.returncode}\n".encode()


def get_hashes(source: Path, seeds: range) -> dict[str, str]:
    """Return the hash of each seed. Only the seeds that `source` has not recorded are run."""
    recorded = json.loads((source / HASHES_FILE_NAME).read_text()) if source.is_dir() else {}

    def get_hash(seed: int) -> str:
        return recorded.get(str(seed)) or hashlib.sha256(run_seed(source, seed)).hexdigest()

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return dict(zip(map(str, seeds), executor.map(get_hash, seeds)))


def record_hashes(program: Path, recording: Path, seeds: range) -> int:
    recording.mkdir(parents=True, exist_ok=True)
    (recording / HASHES_FILE_NAME).unlink(missing_ok=True)
    hashes = get_hashes(shutil.copy(program, recording / PROGRAM_FILE_NAME), seeds)
    (recording / HASHES_FILE_NAME).write_text(json.dumps(hashes, indent=0) + "\n")
    print(f"Recorded {len(hashes)} seeds in {recording}")
    return 0


def print_first_difference(old: Path, new: Path, seed: int) -> None:
    traces = (run_seed(source, seed).decode(errors="replace").splitlines() for source in (old, new))
    for line_number, lines in enumerate(itertools.zip_longest(*traces, fillvalue="(end of the trace)"), 1):
        if lines[0] != lines[1]:
            print(f"Seed {seed} first differs in line {line_number}:")
            for sign, line in zip("-+", lines):
                print(sign, line[:MAX_PRINTED_LINE_LENGTH])
            return
    print(f"Seed {seed} gave equal traces in a second run, so one of the programs is not deterministic")


def compare_hashes(old: Path, new: Path, seeds: range) -> int:
    old_hashes, new_hashes = get_hashes(old, seeds), get_hashes(new, seeds)
    differing_seeds = [seed for seed in old_hashes if old_hashes[seed] != new_hashes[seed]]
    if not differing_seeds:
        print(f"All {len(seeds)} seeds give equal traces")
        return 0
    print(f"{len(differing_seeds)} of {len(seeds)} seeds differ: {' '.join(differing_seeds)}")
    print_first_difference(old, new, int(differing_seeds[0]))
    return 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="run PROGRAM, and save its hashes in the directory RECORDING")
    record.add_argument("first", metavar="PROGRAM", type=Path)
    record.add_argument("second", metavar="RECORDING", type=Path)
    record.set_defaults(run=record_hashes)
    compare = commands.add_parser("compare", help="compare OLD and NEW, each a program or a recording")
    compare.add_argument("first", metavar="OLD", type=Path)
    compare.add_argument("second", metavar="NEW", type=Path)
    compare.set_defaults(run=compare_hashes)
    for command in record, compare:
        command.add_argument("--first-seed", type=int, default=1)
        command.add_argument("--seed-count", type=int, default=200)
    arguments = parser.parse_args()
    if arguments.seed_count < 1:
        parser.error("--seed-count must be at least 1")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    try:
        return int(arguments.run(arguments.first, arguments.second, seeds))
    except OSError as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
