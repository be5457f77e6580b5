#!/usr/bin/env python3
"""Times `ftruncate` and `SEEK_END` by every rank of one shared file, for each executable in turn. It needs root."""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import get_context
from multiprocessing.connection import Connection
from pathlib import Path

RECORD_BYTES = 4096


def build_phases(rank_count: int) -> dict[str, Callable[[int, int], object]]:
    """Returns each phase's call, whose arguments are a descriptor and a rank."""
    size = rank_count * RECORD_BYTES

    def check_size(descriptor: int, expected_size: int) -> None:
        if (actual_size := os.lseek(descriptor, 0, os.SEEK_END)) != expected_size:
            raise RuntimeError(f"SEEK_END returned {actual_size}, and expected_size is {expected_size}")

    def write_record(descriptor: int, rank: int) -> None:
        os.pwrite(descriptor, os.urandom(RECORD_BYTES), rank * RECORD_BYTES)

    def grow_and_write(descriptor: int, rank: int) -> None:
        os.ftruncate(descriptor, 2 * size)
        write_record(descriptor, rank)

    return {
        "grow": lambda descriptor, _: os.ftruncate(descriptor, size),
        "write": write_record,
        "seek": lambda descriptor, _: check_size(descriptor, size),
        "grow and write": grow_and_write,
        "shrink": lambda descriptor, _: os.ftruncate(descriptor, size),
        "seek again": lambda descriptor, _: check_size(descriptor, size),
        "close": lambda descriptor, _: os.close(descriptor),
    }


def run_ranks(connection: Connection, path: Path, ranks: range, rank_count: int) -> None:
    """Runs the phases that `connection` names on the ranks of one mount."""
    phases = build_phases(rank_count)
    with ThreadPoolExecutor(len(ranks)) as pool:
        connection.recv()
        descriptors = list(pool.map(lambda _: os.open(path, os.O_RDWR | os.O_CREAT), ranks))
        connection.send(None)
        for _ in phases:
            list(pool.map(phases[connection.recv()], descriptors, ranks))
            connection.send(None)


def measure_phases(paths: list[Path], ranks_per_mount: int) -> dict[str, float]:
    """Returns the seconds until the slowest rank has finished each phase."""
    context, rank_count, connections, seconds = get_context("fork"), len(paths) * ranks_per_mount, [], {}
    for index, path in enumerate(paths):
        connection, child_connection = context.Pipe()
        ranks = range(index * ranks_per_mount, (index + 1) * ranks_per_mount)
        context.Process(target=run_ranks, args=(child_connection, path, ranks, rank_count), daemon=True).start()
        child_connection.close()
        connections.append(connection)
    for phase in ["open", *build_phases(rank_count)]:
        start_time = time.monotonic()
        for connection in connections:
            connection.send(phase)
        for connection in connections:
            connection.recv()
        seconds[phase] = round(time.monotonic() - start_time, 3)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("executables", nargs="+")
    parser.add_argument("--mounts", type=int, default=200)
    parser.add_argument("--ranks-per-mount", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    directory = arguments.state_directory
    if directory.exists():
        parser.error(f"state_directory {directory} exists")
    for executable in arguments.executables * arguments.runs:
        try:
            options = ["--mounts", str(arguments.mounts), "--memory-limit", "256MiB", "--groups", "1024"]
            subprocess.run([executable, "local", "up", directory, *options], check=True, capture_output=True)
            paths = [directory / f"mount-{index}/checkpoint" for index in range(arguments.mounts)]
            print(
                json.dumps({"executable": executable, **measure_phases(paths, arguments.ranks_per_mount)}), flush=True
            )
        finally:
            subprocess.run([executable, "local", "down", directory], check=True, capture_output=True)
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
