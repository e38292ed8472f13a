#!/usr/bin/python3
"""Usage: generate_fuzz_inputs.py SEED_DIRECTORY OUTPUT_DIRECTORY INPUT_COUNT

Writes fuzzer inputs that depend only on the files of SEED_DIRECTORY: their mutations, or random bytes if
there is none. A file named crash-* repeats a past failure, and is not mutated.
"""
import random
import re
import sys
from pathlib import Path

MAX_RANDOM_INPUT_BYTES = 224  # 32 edits of a frame fuzzer.
MAX_MUTATION_COUNT = 4
MAX_RANGE_BYTES = 16
BOUNDARY_NUMBERS = [b"0", b"-1", b"1e400", b"0.5", b"4294967296", b"18446744073709551615"]


def mutate_input(data: bytes, generator: random.Random) -> bytes:
    """Replace a number by a boundary value, or a range by nothing, random bytes or another range."""
    numbers = list(re.finditer(rb"\d+", data))
    if numbers and generator.randrange(4) == 0:
        start, end = generator.choice(numbers).span()
        return data[:start] + generator.choice(BOUNDARY_NUMBERS) + data[end:]
    start, source = generator.randint(0, len(data)), generator.randint(0, len(data))
    removed_size = generator.choice([0, 1, generator.randint(2, MAX_RANGE_BYTES)])
    copied_range = data[source:source + generator.randint(1, MAX_RANGE_BYTES)]
    replacement = generator.choice([b"", generator.randbytes(1), copied_range])
    return data[:start] + replacement + data[start + removed_size:]


def generate_input(seeds: list[bytes], generator: random.Random) -> bytes:
    if not seeds:
        return generator.randbytes(generator.randint(1, MAX_RANDOM_INPUT_BYTES))
    data = generator.choice(seeds)
    for _ in range(generator.randint(1, MAX_MUTATION_COUNT)):
        data = mutate_input(data, generator)
    return data


def write_inputs(seed_directory: Path, output_directory: Path, input_count: int) -> None:
    seeds = [path.read_bytes() for path in sorted(seed_directory.glob("*")) if not path.match("crash-*")]
    output_directory.mkdir(parents=True)
    for index in range(input_count):
        (output_directory / str(index)).write_bytes(generate_input(seeds, random.Random(index)))


if __name__ == "__main__":
    write_inputs(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
