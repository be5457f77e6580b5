#!/usr/bin/env python3
"""Times checkpoints and single calls on a new local cluster of any release, verifies their data, and prints JSON."""

import argparse
import fcntl
import functools
import json
import mmap
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MIB = 1 << 20
PAGE_BYTES = 4096
PATTERNS = ["file-per-process", "segments", "interleaved", "slabs"]


def run_program(*arguments: str | Path) -> str:
    return subprocess.check_output(arguments, text=True, stderr=subprocess.DEVNULL)


def time_call(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def time_threads(function: Callable[[int], object], thread_count: int) -> float:
    with ThreadPoolExecutor(thread_count) as executor:
        return time_call(lambda: list(executor.map(function, range(thread_count))))


def check_contents(path: Path, expected_data: bytes) -> None:
    if path.read_bytes() != expected_data:
        raise SystemExit(f"{path} has wrong bytes")


def measure_copy(first: Path, second: Path) -> float:
    (first / "source").write_bytes(data := os.urandom(256 * MIB))
    seconds = time_call(lambda: run_program("cp", first / "source", first / "copy"))
    check_contents(second / "copy", data)
    return 256 / seconds


def measure_unbuffered_writes(first: Path, second: Path) -> float:
    """8 threads on each mount write 200 pages each, in random order, so that each needs a claim."""
    data, indexes = os.urandom(3200 * PAGE_BYTES), random.sample(range(3200), 3200)
    (first / "file").write_bytes(bytes(len(data)))
    with open(first / "file", "r+b") as first_file, open(second / "file", "r+b") as second_file:

        def write_pages(thread_index: int) -> None:
            for index in indexes[thread_index::16]:
                page = data[index * PAGE_BYTES : (index + 1) * PAGE_BYTES]
                os.pwrite([first_file, second_file][thread_index % 2].fileno(), page, index * PAGE_BYTES)

        seconds = time_threads(write_pages, 16)
    check_contents(second / "file", data)
    return 3200 / seconds


def measure_mapped_loads(first: Path, second: Path) -> float:
    (second / "file").write_bytes(data := os.urandom(512 * MIB))
    offsets = [random.randrange(len(data)) for _ in range(20_000)]
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        if mapping[::PAGE_BYTES] != data[::PAGE_BYTES]:
            raise SystemExit("the mapping has wrong bytes")
        start_time = time.monotonic()
        values = [mapping[offset] for offset in offsets]
        seconds = time.monotonic() - start_time
    if values != [data[offset] for offset in offsets]:
        raise SystemExit("the mapping has wrong bytes")
    return len(offsets) / seconds


def measure_mapped_stores(first: Path, second: Path) -> float:
    (first / "file").write_bytes(bytes(len(data := os.urandom(8 * MIB))))
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        seconds = time_call(lambda: mapping.write(data)) + time_call(mapping.flush)
    check_contents(second / "file", data)
    return 8 / seconds


def measure_locked_stores(first: Path, second: Path) -> float:
    (first / "file").write_bytes(bytes(200))
    with open(first / "file", "r+b") as file, open(second / "file", "r+b"), mmap.mmap(file.fileno(), 0) as mapping:
        start_time = time.monotonic()
        for index in range(200):
            fcntl.flock(file, fcntl.LOCK_EX)
            mapping[index] = index
            fcntl.flock(file, fcntl.LOCK_UN)
        seconds = time.monotonic() - start_time
    check_contents(second / "file", bytes(range(200)))
    return 200 / seconds


def measure_appends(first: Path, second: Path) -> float:
    records = [b"%099d\n" % index for index in range(1000)]
    with open(first / "file", "ab", buffering=0) as first_file, open(second / "file", "ab", buffering=0) as second_file:
        seconds = time_threads(lambda index: list(map([first_file, second_file][index].write, records[index::2])), 2)
    if sorted((first / "file").read_bytes().splitlines(keepends=True)) != records:
        raise SystemExit("the appended records are wrong")
    return len(records) / seconds


def measure_creates(first: Path, second: Path) -> float:
    data = os.urandom(PAGE_BYTES)
    seconds = time_call(lambda: [(first / str(index)).write_bytes(data) for index in range(1000)])
    for index in range(1000):
        check_contents(second / str(index), data)
    return 1000 / seconds


CALL_MEASUREMENTS = {
    "copy_mib_per_second": measure_copy,
    "unbuffered_writes_per_second": measure_unbuffered_writes,
    "mapped_loads_per_second": measure_mapped_loads,
    "mapped_store_mib_per_second": measure_mapped_stores,
    "locked_stores_per_second": measure_locked_stores,
    "appends_per_second": measure_appends,
    "creates_per_second": measure_creates,
}


def measure_checkpoints(executable: Path, generator: Path, cluster: Path, mounts: list[str]) -> dict[str, float]:
    def write_checkpoint(pattern: str, *options: str) -> float:
        command = ["bench", "checkpoint", *mounts, "--json", "--size", "96MiB", "--pattern", pattern, *options]
        return float(json.loads(run_program(generator, *command))["write"]["wall_seconds"])

    # This one warms up, and stays as long-lived data.
    write_checkpoint(PATTERNS[0], "--phase", "write")
    results = {f"{pattern}_seconds": write_checkpoint(pattern) for pattern in PATTERNS}
    for index, pattern in enumerate(["file-per-process", "slabs"]):
        run_program(executable, "local", "add-server", cluster)
        drain_command = ["--config", str(cluster / "admin.toml"), "server", "drain", f"storage-{index}", "--wait"]
        with ThreadPoolExecutor(1) as executor:
            drain = executor.submit(time_call, functools.partial(run_program, executable, *drain_command))
            durations = [write_checkpoint(pattern)]
            while not drain.done():
                time.sleep(2)
                durations.append(write_checkpoint(pattern))
        results |= {f"{pattern}_replacement_seconds": max(durations), f"{pattern}_drain_seconds": drain.result()}
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the epochfs executable of the cluster")
    parser.add_argument("--generator", type=Path, help="the executable that runs `epochfs bench` (default: the same)")
    parser.add_argument("--directory", default="/dev/shm", help="the parent of the cluster (default: %(default)s)")
    arguments = parser.parse_args()
    executable = arguments.executable.resolve()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as cluster:
        mounts = run_program(executable, "local", "up", cluster, "--servers", "12", "--mounts", "4").splitlines()
        try:
            results = measure_checkpoints(executable, arguments.generator or executable, Path(cluster), mounts)
            for name, measure in CALL_MEASUREMENTS.items():
                Path(mounts[0], name).mkdir()
                results[name] = measure(Path(mounts[0], name), Path(mounts[1], name))
        finally:
            run_program(executable, "local", "down", cluster)
    print(json.dumps({name: round(value, 2) for name, value in results.items()}))


if __name__ == "__main__":
    main()
