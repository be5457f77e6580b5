"""`close` keeps the time that `futimens` has set after the last mapped store. With CONTROL=1, msync precedes it."""

import mmap
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL

EXPECTED_TIME = 1_000_000_000


def write_file_with_time(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 4)
    with mmap.mmap(descriptor, 4) as mapping:
        mapping[:] = b"data"
        if IS_CONTROL:
            mapping.flush()
        os.utime(descriptor, (EXPECTED_TIME, EXPECTED_TIME))
    os.close(descriptor)
    return os.stat(path).st_mtime


def test_page_write_replaces_set_mtime():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    modification_time = write_file_with_time(get_mount_path(0, "file"))
    assert modification_time == EXPECTED_TIME, f"{modification_time=}"
