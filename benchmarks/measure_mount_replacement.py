#!/usr/bin/env python3
"""Measures how long calls wait while `epochfs mount --replace` runs, on a local cluster. It needs root.

Usage: measure_mount_replacement.py EPOCHFS DIRECTORY [--writers COUNT] [--open-files COUNT] [--known-files COUNT]
"""

import argparse
import fcntl
import multiprocessing
import os
import resource
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

CONTEXT = multiprocessing.get_context("fork")
RECORD_BYTES = 1 << 20
FILE_RECORD_COUNT = 128
# Each writer's record at an index is this many bytes further into its random source.
RECORD_SHIFT_BYTES = 4099


class Caller:
    """A process that repeats a call, and records the longest duration."""

    def __init__(self, run_calls: Callable[["Caller"], None]) -> None:
        self.longest_seconds, self.call_count = CONTEXT.RawValue("d"), CONTEXT.RawValue("q")
        self.should_stop = CONTEXT.RawValue("b")
        self.process = CONTEXT.Process(target=run_calls, args=(self,), daemon=True)
        self.process.start()

    def time_call(self, call: Callable[..., object], *arguments: object) -> None:
        start_time = time.monotonic()
        call(*arguments)
        self.longest_seconds.value = max(self.longest_seconds.value, time.monotonic() - start_time)
        self.call_count.value += 1


def write_files(caller: Caller, directory: Path) -> None:
    """Writes and verifies one file after another, without `fsync`."""
    source = memoryview(os.urandom(RECORD_BYTES + FILE_RECORD_COUNT * RECORD_SHIFT_BYTES))
    records = [source[index * RECORD_SHIFT_BYTES :][:RECORD_BYTES] for index in range(FILE_RECORD_COUNT)]
    path = directory / f"rank-{os.getpid()}"
    while not caller.should_stop.value:
        with open(path, "w+b", buffering=0) as file:
            for record in records:
                caller.time_call(file.write, record)
            file.seek(0)
            if any(file.read(RECORD_BYTES) != record for record in records):
                raise ValueError(f"{path} has wrong bytes")


def hold_files(caller: Caller, directory: Path, file_count: int) -> None:
    """Keeps locked files open, and lists an empty directory every millisecond."""
    for index in range(file_count):
        fcntl.flock(os.open(directory / f"open-{index}", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    (directory / "empty").mkdir()
    descriptor = os.open(directory / "empty", os.O_RDONLY)
    while not caller.should_stop.value:
        caller.time_call(os.listdir, descriptor)
        time.sleep(0.001)


def look_up_new_files(arguments: argparse.Namespace, mount_point: Path) -> None:
    """The kernel keeps an inode for each file, and the mount must hand its record of that over."""
    options = ["--files", str(arguments.known_files), "--phase", "create"]
    command = [arguments.epochfs, "--config", arguments.directory / "admin.toml", "bench", "metadata", *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    [tree] = mount_point.iterdir()
    if sum(entry.stat().st_nlink for entry in os.scandir(tree)) != arguments.known_files:
        raise ValueError(f"{tree} does not have {arguments.known_files} files")


def take_longest_seconds(callers: list[Caller]) -> float:
    durations = [caller.longest_seconds.value for caller in callers]
    for caller in callers:
        caller.longest_seconds.value = 0
    return float(max(durations, default=0))


def measure_replacements(arguments: argparse.Namespace, mount_point: Path) -> None:
    if arguments.known_files:
        look_up_new_files(arguments, mount_point)
    holder = Caller(lambda caller: hold_files(caller, mount_point, arguments.open_files))
    while holder.call_count.value == 0 and holder.process.is_alive():
        time.sleep(0.1)
    writers = [Caller(lambda caller: write_files(caller, mount_point)) for _ in range(arguments.writers)]
    for _ in range(arguments.runs):
        time.sleep(2)
        quiet_seconds = [take_longest_seconds(callers) for callers in ([holder], writers)]
        start_time = time.monotonic()
        status = subprocess.call([arguments.epochfs, "mount", "--replace", mount_point])
        command_seconds = time.monotonic() - start_time
        time.sleep(1)
        seconds = [take_longest_seconds(callers) for callers in ([holder], writers)]
        print(
            f"exit status {status} after {command_seconds:.2f} s; longest listing {seconds[0]:.3f} s (before: "
            f"{quiet_seconds[0]:.3f}), longest write {seconds[1]:.3f} s (before: {quiet_seconds[1]:.3f})"
        )
    for caller in [holder, *writers]:
        caller.should_stop.value = 1
    for caller in [holder, *writers]:
        caller.process.join()
        if caller.process.exitcode != 0:
            raise RuntimeError(f"a caller has the exit status {caller.process.exitcode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("epochfs")
    parser.add_argument("directory", type=Path, help="it must not exist, and is removed afterwards")
    parser.add_argument("--writers", type=int, default=4)
    parser.add_argument("--open-files", type=int, default=128)
    parser.add_argument("--known-files", type=int, default=0, help="closed files that the kernel has looked up")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--disk-bandwidth", help="the limit of each server, such as 20MiB")
    arguments = parser.parse_args()
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    arguments.directory.mkdir()
    options = ["--disk-bandwidth", arguments.disk_bandwidth] if arguments.disk_bandwidth else []
    command = [arguments.epochfs, "local", "up", arguments.directory, "--mounts", "1", *options]
    try:
        measure_replacements(arguments, Path(subprocess.check_output(command, text=True).strip()))
    finally:
        subprocess.run([arguments.epochfs, "local", "down", arguments.directory], check=True)
        shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
