"""A saved mapped store is lost after another mount's write under the same lock. CONTROL=1 saves that write."""

import fcntl
import mmap
import os
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL

ROUND_COUNT = 30


@pytest.mark.parametrize("lock_name", ["lockf", "flock"])
def test_locked_store_replaces_earlier_write(lock_name):
    set_lock = getattr(fcntl, lock_name)
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    get_mount_path(0, "state").write_bytes(b"idle")
    writer, mapper = (os.open(get_mount_path(index, "state"), os.O_RDWR) for index in range(2))
    mapping, results = mmap.mmap(mapper, 4), []
    for _ in range(ROUND_COUNT):
        os.fsync(writer)
        mapping[:] = b"idle"
        mapping.flush()
        time.sleep(0.1)
        assert mapping[:] == b"idle"
        set_lock(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"busy", 0)
        if IS_CONTROL:
            os.fsync(writer)
        set_lock(writer, fcntl.LOCK_UN)
        set_lock(mapper, fcntl.LOCK_EX)
        mapping[:] = b"idle"
        mapping.flush()
        os.fsync(mapper)
        set_lock(mapper, fcntl.LOCK_UN)
        results.append(os.pread(writer, 4, 0))
    print(f"{results.count(b'busy')} of {ROUND_COUNT} stores are lost")
    assert set(results) == {b"idle"}
