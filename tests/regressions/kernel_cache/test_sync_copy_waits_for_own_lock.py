"""A synchronous copy into a file holds a range lock, and waits for another mount's page writes, which wait for that lock.

No node fails. With CONTROL=1, msync precedes the copy.
"""

import mmap
import os
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file

FILE_BYTES, COPY_OFFSET, COPY_BYTES = 131072, 1000, 66000


@pytest.mark.xfail(reason="known issue")
def test_sync_copy_waits_for_own_lock():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(1, "source"), b"s" * COPY_BYTES)
    write_file(get_mount_path(0, "data"), bytes(FILE_BYTES))
    source = os.open(get_mount_path(1, "source"), os.O_RDONLY)
    target = os.open(get_mount_path(1, "data"), os.O_RDWR | os.O_SYNC)
    mapping = mmap.mmap(os.open(get_mount_path(0, "data"), os.O_RDWR), FILE_BYTES)
    mapping[69632:] = b"x" * (FILE_BYTES - 69632)  # These pages follow the copy's range.
    if IS_CONTROL:
        mapping.flush()
    start_time = time.monotonic()
    assert os.copy_file_range(source, target, COPY_BYTES, 0, COPY_OFFSET) == COPY_BYTES
    duration = time.monotonic() - start_time
    assert duration < 2, f"copy_file_range took {duration:.2f} s"
