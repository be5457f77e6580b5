"""A mapped store undoes a saved hole punch of other bytes of its page. CONTROL=1 punches in another page."""

import ctypes
import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL


def test_mapped_store_undoes_hole_punch():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(8192))
    os.fsync(descriptor)
    end_time = time.monotonic() + 40
    if (pid := os.fork()) == 0:
        mapping = mmap.mmap(descriptor, 8192)
        while time.monotonic() < end_time:
            mapping[0:8] = os.urandom(8)
            time.sleep(0.0001)
        os._exit(0)
    offset, punch_count, lost_count = 6144 if IS_CONTROL else 2048, 0, 0
    while time.monotonic() < end_time:
        punch_count += 1
        os.pwrite(descriptor, b"12345678", offset)
        assert libc.fallocate(descriptor, 3, ctypes.c_long(offset), ctypes.c_long(8)) == 0
        os.fsync(descriptor)
        lost_count += os.pread(descriptor, 8, offset) != bytes(8)
    assert os.waitpid(pid, 0)[1] == 0, "the storing process failed"
    assert lost_count == 0, f"{lost_count} of {punch_count} saved hole punches are undone"
