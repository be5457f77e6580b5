#!/usr/bin/env python3
"""Times what analysis jobs do on two or more mounts of any file system, verifies the data, and prints JSON.

With an executable, it starts a cluster in its own network namespace, and also counts Raft entries and sent bytes.
"""

import argparse
import fcntl
import json
import mmap
import multiprocessing
import os
import random
import re
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
FIELD_BYTES = 130_499
FS_IOC_SETFLAGS, FS_IMMUTABLE_FL = 0x40086602, 0x10
Results = dict[str, float]


@dataclass
class Mounts:
    """`directories` has the same new directory on each mount."""

    directories: list[Path]
    cluster: Path | None

    def get_path(self, mount_index: int, name: str) -> Path:
        return self.directories[mount_index % len(self.directories)] / name

    def read_metrics(self, role: str, name: str) -> list[float]:
        """Returns the value on each node of `role`, or nothing for another file system."""
        values = []
        for path in sorted(self.cluster.glob(f"{role}-*.toml")) if self.cluster else []:
            address = re.findall(r'^metrics_address = "(.+)"', path.read_text(), re.MULTILINE)[0]
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as page:
                lines = page.read().decode().splitlines()
            values.append(sum(float(line.split()[-1]) for line in lines if line.startswith(name)))
        return values

    def count_sent_bytes(self) -> float:
        return sum(self.read_metrics("storage", "epochfs_storage_client_read_bytes_total"))

    def count_raft_entries(self) -> float:
        return max(self.read_metrics("metadata", "epochfs_raft_applied_entries "), default=0)


def time_call(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def check_data(actual: bytes, expected: bytes, description: object) -> None:
    if actual != expected:
        raise SystemExit(f"wrong bytes: {description}")


@contextmanager
def run_processes(function: Callable[[int], object], process_count: int) -> Iterator[None]:
    """Runs `function` with each index in a process, and waits for all of them at the end of the block."""
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=function, args=[index]) for index in range(process_count)]
    for process in processes:
        process.start()
    yield
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise SystemExit("a process has failed")


def time_processes(function: Callable[[int], object], process_count: int) -> float:
    start_time = time.monotonic()
    with run_processes(function, process_count):
        pass
    return time.monotonic() - start_time


def append_records(path: Path, records: list[bytes]) -> None:
    with open(path, "ab", buffering=0) as file:
        for record in records:
            check_data(record[: file.write(record)], record, "a short write")


def time_writer(mounts: Mounts, name: str, records: list[bytes], reader: str) -> tuple[float, float]:
    """Returns the writer's time, and that of the slowest read. `reader` is "none", "idle" or "following"."""
    data, max_read_seconds = b"".join(records), multiprocessing.Value("d")
    is_open, is_written = multiprocessing.Event(), multiprocessing.Event()

    def follow_file(_: int) -> None:
        with open(mounts.get_path(1, name), "rb", buffering=0) as file:
            is_open.set()
            if reader == "idle":
                is_written.wait()
            while (offset := file.tell()) < len(data):
                start_time, part = time.monotonic(), file.read(MIB)
                max_read_seconds.value = max(max_read_seconds.value, time.monotonic() - start_time)
                check_data(part, data[offset : offset + len(part)], f"{name} at offset {offset}")
                time.sleep(0 if part else 0.01)

    mounts.get_path(0, name).touch()
    with run_processes(follow_file, reader != "none"):
        is_open.wait(0 if reader == "none" else None)
        time.sleep(0.1)
        seconds = time_call(lambda: append_records(mounts.get_path(0, name), records))
        is_written.set()
    check_data(mounts.get_path(2, name).read_bytes(), data, name)
    return seconds, max_read_seconds.value


def measure_writers(mounts: Mounts) -> Results:
    results = {}
    kinds = {
        "lines": [b"step %d\n" % index for index in range(4000)],
        "fields": [os.urandom(FIELD_BYTES) for _ in range(1000)],
    }
    for kind, records in kinds.items():
        for reader in ["none", "idle", "following"]:
            seconds, max_read_seconds = time_writer(mounts, f"{kind}-{reader}", records, reader)
            results[f"{kind}_{reader}_seconds"] = seconds
        results[f"{kind}_slowest_read_seconds"] = max_read_seconds
    return results


def measure_reopened_fields(mounts: Mounts) -> Results:
    mounts.get_path(0, "fields").write_bytes(data := os.urandom(64 * MIB))
    offsets = random.sample(range(0, len(data) - FIELD_BYTES, MIB + FIELD_BYTES), 50)

    def read_fields() -> None:
        for offset in offsets:
            with open(mounts.get_path(1, "fields"), "rb") as file:
                file.seek(offset)
                check_data(file.read(FIELD_BYTES), data[offset : offset + FIELD_BYTES], f"field at offset {offset}")

    initial_bytes = mounts.count_sent_bytes()
    read_fields()
    cold_bytes = mounts.count_sent_bytes() - initial_bytes
    seconds = sum(time_call(read_fields) for _ in range(19))
    total_bytes = mounts.count_sent_bytes() - initial_bytes
    field_bytes = len(offsets) * FIELD_BYTES
    return {
        "seconds": seconds,
        "cold_amplification": cold_bytes / field_bytes,
        "amplification": total_bytes / field_bytes,
    }


def measure_opens(mounts: Mounts) -> Results:
    contents = {f"module-{index}": os.urandom(100 * KIB) for index in range(100)}
    for name, data in contents.items():
        mounts.get_path(0, name).write_bytes(data)

    def read_files() -> None:
        for name, data in contents.items():
            check_data(mounts.get_path(1, name).read_bytes(), data, name)

    time.sleep(0.5)
    read_files()
    time.sleep(3)
    initial_count, seconds = mounts.count_raft_entries(), time_call(read_files)
    time.sleep(1.5)
    return {"seconds": seconds, "raft_entries": mounts.count_raft_entries() - initial_count}


def measure_writable_descriptors(mounts: Mounts) -> Results:
    """16 processes on all mounts read one input."""
    data, results = os.urandom(32 * MIB), {}
    for mode, flags in [("read_only", os.O_RDONLY), ("writable", os.O_RDWR)]:
        mounts.get_path(0, mode).write_bytes(data)

        def read_input(index: int, name: str = mode, flags: int = flags) -> None:
            descriptor = os.open(mounts.get_path(index, name), flags)
            for offset in range(0, len(data), 128 * KIB):
                check_data(os.read(descriptor, 128 * KIB), data[offset : offset + 128 * KIB], name)

        initial_bytes = mounts.count_sent_bytes()
        results[f"{mode}_seconds"] = time_processes(read_input, 16)
        results[f"{mode}_sent_mib"] = (mounts.count_sent_bytes() - initial_bytes) / MIB
    return results


def time_reads(path: Path, data: bytes, length: int, offsets: list[int]) -> list[float]:
    """Returns the times of two passes through one descriptor."""
    buffer, pass_seconds = memoryview(bytearray(length * len(offsets))), []
    parts = [([buffer[index * length :][:length]], offset) for index, offset in enumerate(offsets)]
    expected = b"".join(data[offset : offset + length] for offset in offsets)
    with open(path, "rb", buffering=0) as file:
        for _ in range(2):
            buffer[:] = bytes(len(buffer))
            descriptor, start_time = file.fileno(), time.monotonic()
            for part, offset in parts:
                os.preadv(descriptor, part, offset)
            pass_seconds.append(time.monotonic() - start_time)
            check_data(bytes(buffer), expected, path)
    return pass_seconds


def measure_reads_beside_a_mapping(mounts: Mounts) -> Results:
    mounts.get_path(0, "input").write_bytes(data := os.urandom(16 * MIB))
    mounts.get_path(0, "database").write_bytes(bytes(8 * KIB))
    mappings, offsets = [mmap.mmap(-1, 4 * KIB) for _ in range(1400)], list(range(0, len(data), 8 * KIB))
    results = {"alone_seconds": time_reads(mounts.get_path(1, "input"), data, 8 * KIB, offsets)[1]}
    with open(mounts.get_path(1, "database"), "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        results["beside_seconds"] = time_reads(mounts.get_path(1, "input"), data, 8 * KIB, offsets)[1]
    del mappings
    return results


def set_immutable(path: Path) -> None:
    """A file system without the flag keeps an ordinary file."""
    with open(path, "rb") as file, suppress(OSError):
        fcntl.ioctl(file, FS_IOC_SETFLAGS, struct.pack("l", FS_IMMUTABLE_FL))


def measure_immutable_reads(mounts: Mounts) -> Results:
    data = os.urandom(16 * MIB)
    results: Results = {}
    patterns = {
        "sequential_720": (720, list(range(0, 8 * MIB, 720))),
        "sequential_8192": (8 * KIB, list(range(0, len(data), 8 * KIB))),
        "random_4096": (4 * KIB, random.sample(range(0, len(data), 4 * KIB), 4000)),
    }
    for name, (length, offsets) in patterns.items():
        mounts.get_path(0, name).write_bytes(data)
        set_immutable(mounts.get_path(0, name))
        for state, seconds in zip(["cold", "warm"], time_reads(mounts.get_path(1, name), data, length, offsets)):
            results[f"{name}_{state}_reads_per_second"] = round(len(offsets) / seconds)
    return results


def measure_scans(mounts: Mounts) -> Results:
    """Reads a file once, in calls of 4 MiB."""
    data, results = os.urandom(4 * MIB), {}
    for name in ["mutable", "immutable"]:
        append_records(mounts.get_path(0, name), [data] * 128)
        if name == "immutable":
            set_immutable(mounts.get_path(0, name))
        start_time = time.monotonic()
        with open(mounts.get_path(1, name), "rb", buffering=0) as file:
            for _ in range(128):
                check_data(file.read(len(data)), data, name)
        results[f"{name}_mib_per_second"] = 512 / (time.monotonic() - start_time)
    return results


def time_copy(mounts: Mounts) -> Results:
    command = ["cp", str(mounts.get_path(1, "source")), str(mounts.get_path(1, "copy"))]
    return {"seconds": time_call(lambda: subprocess.run(command, check=True))}


def measure_dense_copy(mounts: Mounts) -> Results:
    mounts.get_path(0, "source").write_bytes(data := os.urandom(256 * MIB))
    results = time_copy(mounts)
    check_data(mounts.get_path(2, "copy").read_bytes(), data, "the dense copy")
    return results


def measure_sparse_copy(mounts: Mounts) -> Results:
    with open(mounts.get_path(0, "source"), "wb") as file:
        os.pwrite(file.fileno(), b"end", 8 * GIB)
    results = time_copy(mounts)
    with open(mounts.get_path(2, "copy"), "rb") as copy:
        check_data(os.pread(copy.fileno(), 10, 8 * GIB - 1), b"\0end", "the sparse copy")
    return results


def measure_hot_field(mounts: Mounts) -> Results:
    """16 processes read one field 1,000 times in all. Each `O_DIRECT` open discards the mount's cached data."""
    mounts.get_path(0, "input").write_bytes(data := os.urandom(16 * MIB))
    offset, length = 5 * MIB, 128 * KIB

    def read_field(index: int) -> None:
        with mmap.mmap(-1, length) as buffer:
            for _ in range(index, 1000, 16):
                descriptor = os.open(mounts.get_path(index, "input"), os.O_RDONLY | os.O_DIRECT)
                count = os.preadv(descriptor, [buffer], offset)
                check_data(buffer[:count], data[offset : offset + length], "the hot field")
                os.close(descriptor)

    metric_name = "epochfs_storage_client_read_bytes_total"
    initial_counts = mounts.read_metrics("storage", metric_name)
    results = {"seconds": time_processes(read_field, 16)}
    byte_counts = [new - old for old, new in zip(initial_counts, mounts.read_metrics("storage", metric_name))]
    return results | ({"busiest_server_share": max(byte_counts) / sum(byte_counts)} if any(byte_counts) else {})


def measure_shared_log(mounts: Mounts) -> Results:
    lines = [[b"rank %d step %d\n" % (rank, step) for step in range(300)] for rank in range(16)]
    seconds = time_processes(lambda rank: append_records(mounts.get_path(rank, "log"), lines[rank]), len(lines))
    expected_lines = sorted(line for rank_lines in lines for line in rank_lines)
    check_data(
        b"".join(sorted(mounts.get_path(0, "log").read_bytes().splitlines(True))), b"".join(expected_lines), "log"
    )
    return {"seconds": seconds}


MEASUREMENTS = {
    "writers": measure_writers,
    "reopen": measure_reopened_fields,
    "opens": measure_opens,
    "descriptors": measure_writable_descriptors,
    "mapping": measure_reads_beside_a_mapping,
    "immutable": measure_immutable_reads,
    "scans": measure_scans,
    "cp": measure_dense_copy,
    "sparse": measure_sparse_copy,
    "hot": measure_hot_field,
    "log": measure_shared_log,
}


def run_measurements(mount_points: list[Path], cluster: Path | None, names: list[str]) -> None:
    for name in names:
        directory_name = Path(tempfile.mkdtemp(dir=mount_points[0])).name
        results = MEASUREMENTS[name](Mounts([path / directory_name for path in mount_points], cluster))
        print(json.dumps({name: {key: round(value, 3) for key, value in results.items()}}), flush=True)


def run_on_new_cluster(arguments: argparse.Namespace) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as cluster:
        command = [arguments.executable, "local", "up", cluster, "--servers", "12", "--mounts", "4"]
        try:
            output = subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL)
            run_measurements(list(map(Path, output.splitlines())), Path(cluster), arguments.only)
        finally:
            subprocess.run([arguments.executable, "local", "down", cluster], check=True, capture_output=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("executable", nargs="?", type=Path, help="the epochfs executable of a new cluster")
    target.add_argument("--mounts", nargs="+", type=Path, help="the mount points of a running file system")
    parser.add_argument("--cluster", type=Path, help="the directory of the local cluster of those mount points")
    parser.add_argument("--only", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS))
    parser.add_argument("--directory", default="/dev/shm", help="the parent of the cluster (default: %(default)s)")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.mounts:
        run_measurements(arguments.mounts, arguments.cluster, arguments.only)
    elif arguments.isolated:
        run_on_new_cluster(arguments)
    else:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])


if __name__ == "__main__":
    main()
