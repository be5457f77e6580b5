"""A store under a lock replaces the next lock holder's saved write.

Mount 0 locks, stores to its mapping and unlocks. Mount 1 then locks, replaces those bytes, calls fsync and reads them.
No calls overlap, and no node fails. With CONTROL=1, msync precedes the first unlock.
"""

import fcntl
import mmap
import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file

ROUND_COUNT = 20


def is_write_lost(name, set_lock, variant):
    """Except for "same_file", a separate file has the lock. With "late_open", mount 1 opens the data under its lock."""

    def open_file(mount_index, file_name):
        return os.open(get_mount_path(mount_index, file_name), os.O_RDWR | os.O_CREAT)

    write_file(get_mount_path(0, name), bytes(4096))
    lock_name = name if variant == "same_file" else f"{name}.lock"
    mapper, first_lock, second_lock = open_file(0, name), open_file(0, lock_name), open_file(1, lock_name)
    writer = None if variant == "late_open" else open_file(1, name)
    with mmap.mmap(mapper, 4096) as mapping:
        set_lock(first_lock, fcntl.LOCK_EX)
        mapping[:3] = b"old"
        if IS_CONTROL:
            mapping.flush()
        if variant == "close":
            os.close(first_lock)
        else:
            set_lock(first_lock, fcntl.LOCK_UN)
        set_lock(second_lock, fcntl.LOCK_EX)
        writer = writer or open_file(1, name)
        os.pwrite(writer, b"NEW", 0)
        os.fsync(writer)
        return os.pread(writer, 3, 0) != b"NEW"


@pytest.mark.parametrize("lock_function_name", ["flock", "lockf"])
def test_unlock_keeps_dirty_page(lock_function_name):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    set_lock = getattr(fcntl, lock_function_name)
    lost_counts = {
        variant: sum(is_write_lost(f"{variant}-{index}", set_lock, variant) for index in range(ROUND_COUNT))
        for variant in ("same_file", "lock_file", "close", "late_open")
    }
    assert not any(lost_counts.values()), f"saved writes that a store has replaced, of {ROUND_COUNT}: {lost_counts}"
