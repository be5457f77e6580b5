"""io_uring operations at the descriptor's offset (-1) do not advance it, so consecutive writes overwrite each other.

One process on one mount writes ten records, one after another, and reads a file in the same way. With CONTROL=1
it passes explicit offsets. The same steps run on a local file system first.
"""

import ctypes
import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.io_uring import Ring, probe_offset_advance
from harness.operations import mount_outside_pid_namespace

RECORDS = [b"record %d\n" % index for index in range(10)]


def check_records(path):
    """Returns whether the writes are in the file, and whether the reads are correct."""
    ring, written_data, read_data = Ring(), b"", b""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for record in RECORDS:
        buffer, offset = ctypes.create_string_buffer(record), len(written_data) if IS_CONTROL else 2**64 - 1
        written_data += record[
            : max(0, ring.run_operation(Ring.WRITE, descriptor, ctypes.addressof(buffer), len(record), offset))
        ]
    os.fsync(descriptor)
    os.close(descriptor)
    with open(path, "rb") as file:
        stored_data = file.read()
    with open(path, "wb") as file:
        file.write(b"".join(RECORDS))
    descriptor = os.open(path, os.O_RDONLY)
    for record in RECORDS:
        buffer, offset = ctypes.create_string_buffer(len(record)), len(read_data) if IS_CONTROL else 2**64 - 1
        count = ring.run_operation(Ring.READ, descriptor, ctypes.addressof(buffer), len(record), offset)
        read_data += buffer.raw[: max(0, count)]
    print(
        f"{len(written_data)} bytes were confirmed, and the file has {len(stored_data)}; the reads start with {read_data[:18]}"
    )
    return stored_data == written_data, b"".join(RECORDS).startswith(read_data)


def test_offset_does_not_advance():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    assert all(check_records(f"{CLUSTER_DIRECTORY}/local-file")), "the local file system fails the test"
    results = check_records(get_mount_path(0, "file"))
    assert all(results), f"writes are kept: {results[0]}; reads are correct: {results[1]}; Linux {os.uname().release}"


def test_offset_of_untraceable_caller_does_not_advance():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    results = check_records(f"{mount_outside_pid_namespace()}/file")
    if not probe_offset_advance() and not all(results):
        pytest.xfail("known issue: this kernel does not advance the offsets")
    assert all(results), f"writes are kept: {results[0]}; reads are correct: {results[1]}; Linux {os.uname().release}"
