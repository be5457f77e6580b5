"""A writer replaces a short file with ever longer versions, each in one `pwrite` within the first block.

Expected: each `pread` of that block returns one whole version. With CONTROL=1, all versions have the same length.
"""

import os
import struct
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, log_message

BLOCK_BYTES = 65536


def encode_version(version):
    return struct.pack("q", version) * (4000 if IS_CONTROL else version)


def check_reads(reader_mount_index):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    wrong_reads, read_count, deadline = [], 0, time.monotonic() + 10
    for file_index in range(10**6):
        if len(wrong_reads) >= 3 or time.monotonic() > deadline:
            break
        get_mount_path(0, name := f"file-{file_index}").write_bytes(encode_version(1))
        if (writer_pid := os.fork()) == 0:
            descriptor = os.open(get_mount_path(0, name), os.O_WRONLY)
            for version in range(2, 2000):
                os.pwrite(descriptor, encode_version(version), 0)
            os._exit(0)
        descriptor = os.open(get_mount_path(reader_mount_index, name), os.O_RDONLY)
        while os.waitpid(writer_pid, os.WNOHANG)[0] == 0:
            data, read_count = os.pread(descriptor, BLOCK_BYTES, 0), read_count + 1
            version = struct.unpack("q", data[:8])[0]
            if data != encode_version(version):
                wrong_reads.append(f"{len(data)} of the {len(encode_version(version))} bytes of version {version}")
        os.close(descriptor)
    log_message(f"{read_count} reads")
    assert not wrong_reads, f"{len(wrong_reads)} of {read_count} reads return a part of a write: {wrong_reads[:2]}"


def test_read_on_another_mount_returns_whole_writes():
    check_reads(1)


def test_read_on_the_same_mount_returns_whole_writes():
    check_reads(0)
