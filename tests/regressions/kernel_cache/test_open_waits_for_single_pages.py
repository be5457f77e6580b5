"""Another mount's read-only open waits while each dirty mapped page is locked and written separately.

No node fails. With CONTROL=1, msync precedes the open, and its time is included.
"""

import mmap
import os
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL

FILE_BYTES = 64 << 20


@pytest.mark.xfail(reason="known issue")
def test_open_waits_for_single_pages():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    descriptor = os.open(get_mount_path(0, "data"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    for _ in range(FILE_BYTES >> 20):
        mapping.write(b"x" * (1 << 20))
    start_time = time.monotonic()
    if IS_CONTROL:
        mapping.flush()
    os.open(get_mount_path(1, "data"), os.O_RDONLY)
    duration = time.monotonic() - start_time
    assert duration < 2, f"open took {duration:.2f} s"
