"""A saved store is lost if the lock between two mounts' changes is on a separate lock file.

Mount 0 locks, writes "busy" with pwrite and unlocks. Mount 1 locks, stores "idle" to its mapping, calls msync and fsync,
and reads "busy". No calls overlap, and no node fails. With CONTROL=1 the lock is on the data file.
"""

import fcntl
import mmap
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file

ROUND_COUNT = 30


def is_store_lost(name):
    write_file(get_mount_path(0, name), b"idle")
    lock_name = name if IS_CONTROL else f"{name}.lock"
    descriptors = [os.open(get_mount_path(index, name), os.O_RDWR) for index in range(2)]
    lock_descriptors = [os.open(get_mount_path(index, lock_name), os.O_RDWR | os.O_CREAT) for index in range(2)]
    with mmap.mmap(descriptors[1], 4) as mapping:
        assert mapping[:] == b"idle"
        fcntl.flock(lock_descriptors[0], fcntl.LOCK_EX)
        os.pwrite(descriptors[0], b"busy", 0)
        fcntl.flock(lock_descriptors[0], fcntl.LOCK_UN)

        fcntl.flock(lock_descriptors[1], fcntl.LOCK_EX)
        mapping[:] = b"idle"
        mapping.flush()
        os.fsync(descriptors[1])
        data = os.pread(descriptors[1], 4, 0)
    for descriptor in descriptors + lock_descriptors:
        os.close(descriptor)
    return data != b"idle"


def test_lock_file_keeps_stale_page():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    lost_count = sum(is_store_lost(f"file-{index}") for index in range(ROUND_COUNT))
    assert lost_count == 0, f"{lost_count} of {ROUND_COUNT} saved stores are lost"
