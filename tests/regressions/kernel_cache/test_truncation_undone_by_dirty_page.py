"""A truncation makes another mount write its earlier mapped store afterwards, so the file has its old size again.

Mount 0 stores 4 bytes at offset 90,000 of a mapping. Mount 1 then truncates the file to 0 bytes, and reads it.
With CONTROL=1 mount 0 calls msync before the truncation.
"""

import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB

ROUND_COUNT = 6


def test_truncation_undone_by_dirty_page():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    failure_count = 0
    for round_index in range(ROUND_COUNT):
        first = os.open(get_mount_path(0, name := f"file-{round_index}"), os.O_RDWR | os.O_CREAT)
        os.write(first, b"o" * 100_000)
        os.fsync(first)
        second, mapping = os.open(get_mount_path(1, name), os.O_RDWR), mmap.mmap(first, 100_000)
        time.sleep(0.2)
        mapping[90_000:90_004] = b"AAAA"
        if IS_CONTROL:
            mapping.flush()
        if round_index % 2:
            os.close(os.open(get_mount_path(1, name), os.O_WRONLY | os.O_TRUNC))
        else:
            os.ftruncate(second, 0)
        time.sleep(0.2)
        data = os.pread(second, MIB, 0)
        print(
            f"round {round_index}: the truncated file has {len(data)} bytes, of which {data.count(b'o')} are its old contents"
        )
        failure_count += len(data) > 0
    assert failure_count == 0, f"{failure_count} of {ROUND_COUNT} truncations are undone"
