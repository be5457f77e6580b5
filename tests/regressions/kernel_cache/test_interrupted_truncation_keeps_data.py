"""Truncations beside dirty pages on several mounts may fail with EINTR, but they end, take effect, and lose no store.

CONTROL=1 calls `msync` before the truncations.
"""

import ctypes
import errno
import mmap
import os
import threading

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import read_file, write_file
from harness.processes import Call

ROUND_COUNT, CALL_TIMEOUT_SECONDS, STORE_DISTANCE_BYTES = 4, 60, MIB // 4
libc = ctypes.CDLL(None, use_errno=True)


def store_and_truncate(descriptor, mapping, offset, barrier):
    barrier.wait()
    mapping[offset] = ord("s")
    if IS_CONTROL:
        mapping.flush()
    barrier.wait()
    # `os.ftruncate` repeats the call after EINTR.
    return libc.ftruncate(descriptor, ctypes.c_long(MIB)) and ctypes.get_errno()


@pytest.mark.parametrize("mount_count", [2, 3])
def test_concurrent_truncations_end_and_keep_the_stores(mount_count):
    start_cluster("--servers", 3, "--mounts", mount_count, "--groups", 8)
    for round_index in range(ROUND_COUNT):
        paths = [get_mount_path(index, f"file-{round_index}") for index in range(mount_count)]
        write_file(paths[0], b"a" * 2 * MIB)
        descriptors = [os.open(path, os.O_RDWR) for path in paths]
        mappings = [mmap.mmap(descriptor, MIB) for descriptor in descriptors]
        barrier, expected, calls = threading.Barrier(mount_count), bytearray(b"a" * MIB), []
        for index, mapping in enumerate(mappings):
            expected[index * STORE_DISTANCE_BYTES] = ord("s")
            calls.append(Call(store_and_truncate, descriptors[index], mapping, index * STORE_DISTANCE_BYTES, barrier))
        for call in calls:
            assert call.wait_for_end(CALL_TIMEOUT_SECONDS) and call.result in (0, errno.EINTR), call.describe_outcome()
        print(f"round {round_index}: errno values {[call.result for call in calls]}")
        for descriptor in descriptors:
            os.fsync(descriptor)
        for path in paths:
            data = read_file(path)
            assert data == expected, f"{path} has {len(data)} bytes and {data.count(b's')} of {mount_count} stores"
