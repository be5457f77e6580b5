"""`copy_file_range` discards mapped stores to other bytes of its page. CONTROL=1 copies into another page."""

import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL


def test_copy_drops_mapped_stores():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    source = os.open(get_mount_path(0, "source"), os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(8192))
    os.write(source, b"12345678")
    os.fsync(descriptor)
    end_time = time.monotonic() + 10
    if (pid := os.fork()) == 0:
        while time.monotonic() < end_time:
            assert os.copy_file_range(source, descriptor, 8, 0, 6144 if IS_CONTROL else 2048) == 8
            os.fsync(descriptor)
        os._exit(0)
    mapping, store_count, lost_count = mmap.mmap(descriptor, 8192), 0, 0
    while time.monotonic() < end_time:
        lost_count += mapping[0:8] != store_count.to_bytes(8, "little")
        store_count += 1
        mapping[0:8] = store_count.to_bytes(8, "little")
        time.sleep(0.0001)
    assert os.waitpid(pid, 0)[1] == 0, "the copying process failed"
    assert lost_count == 0, f"{lost_count} of {store_count} mapped stores are lost"
