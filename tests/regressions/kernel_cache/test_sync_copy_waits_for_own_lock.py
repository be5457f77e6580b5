"""A synchronous copy into a file does not wait for the timeout of its own range lock, which page writes could need.

No node fails. With CONTROL=1, msync precedes the copy.
"""

import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file

FILE_BYTES, COPY_OFFSET, COPY_BYTES = 131072, 1000, 66000
LOCK_TIMEOUT_SECONDS, ROUND_COUNT = 2, 10


def test_sync_copy_waits_for_own_lock():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(1, "source"), b"s" * COPY_BYTES)
    write_file(get_mount_path(0, "data"), bytes(FILE_BYTES))
    source = os.open(get_mount_path(1, "source"), os.O_RDONLY)
    target = os.open(get_mount_path(1, "data"), os.O_RDWR | os.O_SYNC)
    mapping = mmap.mmap(os.open(get_mount_path(0, "data"), os.O_RDWR), FILE_BYTES)
    durations = []
    # A busy machine can delay some rounds, but the timeout delays all.
    for _ in range(ROUND_COUNT):
        mapping[69632:] = os.urandom(FILE_BYTES - 69632)  # These pages follow the copy's range.
        if IS_CONTROL:
            mapping.flush()
        start_time = time.monotonic()
        assert os.copy_file_range(source, target, COPY_BYTES, 0, COPY_OFFSET) == COPY_BYTES
        durations.append(time.monotonic() - start_time)
    assert min(durations) < LOCK_TIMEOUT_SECONDS, f"copy_file_range took {durations} s"
