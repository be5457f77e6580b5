"""A lock orders mapped stores with another mount's writes. No node fails."""

import fcntl
import mmap
import os
import signal
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.processes import start_process

ROUND_COUNT, PAGE_BYTES, MAPPED_BYTES = 20, 4096, 262144


def open_file(mount_index, name):
    return os.open(get_mount_path(mount_index, name), os.O_RDWR | os.O_CREAT)


def store_to_appended_record(name):
    """The previous holder appends within the mapped last page. With CONTROL=1, fstat follows the grant."""
    mapper, writer = open_file(0, name), open_file(1, name)
    with mmap.mmap(mapper, PAGE_BYTES) as mapping:
        os.ftruncate(mapper, 100)  # Python refuses a mapping beyond the file's size.
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"old", 100)
        fcntl.flock(writer, fcntl.LOCK_UN)
        fcntl.flock(mapper, fcntl.LOCK_EX)
        if IS_CONTROL:
            os.fstat(mapper)
        mapping[100:103] = b"NEW"
        mapping.flush()
        os.fsync(mapper)
        fcntl.flock(mapper, fcntl.LOCK_UN)
    return os.pread(writer, 3, 100)


def store_under_shared_lock(name):
    """The store is under LOCK_SH, and the write under LOCK_EX. With CONTROL=1, both take LOCK_EX."""
    mapper, writer = open_file(0, name), open_file(1, name)
    with mmap.mmap(mapper, PAGE_BYTES) as mapping:
        fcntl.flock(mapper, fcntl.LOCK_EX if IS_CONTROL else fcntl.LOCK_SH)
        mapping[:3] = b"old"
        fcntl.flock(mapper, fcntl.LOCK_UN)
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"NEW", 0)
        os.fsync(writer)
    return os.pread(writer, 3, 0)


def allocate_repeatedly(descriptor):
    while not IS_CONTROL:
        os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, PAGE_BYTES)


def open_beside_allocation(name):
    """The next holder opens the file while the mapper's mount preallocates it. CONTROL=1 omits the preallocation."""
    mapper = open_file(0, name)
    first_lock, second_lock = (open_file(index, f"{name}.lock") for index in range(2))
    os.ftruncate(mapper, MAPPED_BYTES)
    with mmap.mmap(mapper, MAPPED_BYTES) as mapping:
        fcntl.flock(first_lock, fcntl.LOCK_EX)
        mapping[:] = b"o" * MAPPED_BYTES
        fcntl.flock(first_lock, fcntl.LOCK_UN)
        pid = start_process(allocate_repeatedly, mapper)
        time.sleep(0.02)
        fcntl.flock(second_lock, fcntl.LOCK_EX)
        writer = open_file(1, name)
        os.pwrite(writer, b"NEW", MAPPED_BYTES - 3)
        os.kill(pid, signal.SIGKILL)
        os.fsync(writer)
    return os.pread(writer, 3, MAPPED_BYTES - 3)


def test_lock_misses_mapped_stores():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    lost_counts = {}
    for run_round in (store_to_appended_record, store_under_shared_lock, open_beside_allocation):
        lost_counts[run_round.__name__] = 0
        for index in range(ROUND_COUNT):
            name = f"{run_round.__name__}-{index}"
            write_file(get_mount_path(0, name), bytes(PAGE_BYTES))
            lost_counts[run_round.__name__] += run_round(name) != b"NEW"
    assert not any(lost_counts.values()), f"lost changes, of {ROUND_COUNT}: {lost_counts}"
