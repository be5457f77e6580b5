"""A mapped header's stores clear the bytes that another mount saves after a truncation. CONTROL=1 does not truncate."""

import mmap
import os
import struct
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL

HEADER_BYTES, TAIL, DURATION_SECONDS = 100, b"x" * 200, 18


@pytest.mark.parametrize(
    ("truncating_index", "writing_index", "has_msync"), [(1, 1, False), (1, 1, True), (1, 0, False), (0, 1, True)]
)
def test_saved_tail_survives_header_stores(truncating_index, writing_index, has_msync):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    get_mount_path(1, "file").write_bytes(bytes(HEADER_BYTES))
    deadline = time.monotonic() + DURATION_SECONDS
    if (process_id := os.fork()) == 0:
        mapping = mmap.mmap(os.open(get_mount_path(0, "file"), os.O_RDWR), HEADER_BYTES)
        while time.monotonic() < deadline:
            mapping[:8] = struct.pack("d", time.monotonic())
            if has_msync:
                mapping.flush()
            time.sleep(0.0001)
        os._exit(0)
    descriptors, tails = [os.open(get_mount_path(index, "file"), os.O_RDWR) for index in (0, 1)], []
    writer = descriptors[writing_index]
    while time.monotonic() < deadline:
        if not IS_CONTROL:
            os.ftruncate(descriptors[truncating_index], HEADER_BYTES)
        os.pwrite(writer, TAIL, HEADER_BYTES)
        os.fsync(writer)
        time.sleep(0.005)
        tails.append(os.pread(writer, 4096, HEADER_BYTES))
    os.waitpid(process_id, 0)
    wrong_tails = [(len(tail), tail.count(0)) for tail in tails if tail != TAIL]
    print(f"{len(wrong_tails)} of {len(tails)}: {wrong_tails[:5]}")
    assert not wrong_tails, f"(length, zero count) of the wrong tails: {wrong_tails}"
