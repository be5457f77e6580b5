"""A store to a shared mapping undoes a saved pwrite of other bytes of its page, on the same mount.

One process stores a counter in bytes 0 to 7 of a mapping. Another one on the same mount writes a counter to bytes
2048 to 2055 with pwrite, calls fsync, and reads them with pread. No other mount opens the file, and no node
fails. With CONTROL=1 the pwrite goes to the next page.
"""

import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL

DURATION_SECONDS = 10


def count_lost_writes(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(8192))
    os.fsync(descriptor)
    write_offset, end_time = 6144 if IS_CONTROL else 2048, time.monotonic() + DURATION_SECONDS
    if (child_pid := os.fork()) == 0:
        mapping, store_count = mmap.mmap(descriptor, 8192), 0
        while time.monotonic() < end_time:
            store_count += 1
            mapping[0:8] = store_count.to_bytes(8, "little")
            time.sleep(0.0001)
        os._exit(0)
    write_count = lost_count = 0
    while time.monotonic() < end_time:
        write_count += 1
        assert os.pwrite(descriptor, write_count.to_bytes(8, "little"), write_offset) == 8
        os.fsync(descriptor)
        value = int.from_bytes(os.pread(descriptor, 8, write_offset), "little")
        if value != write_count and (lost_count := lost_count + 1) <= 3:
            print(f"{path}: wrote and saved {write_count}, and then read {value}")
    os.waitpid(child_pid, 0)
    return lost_count, write_count


def test_mapped_store_undoes_local_write():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    lost_count, write_count = count_lost_writes(f"{CLUSTER_DIRECTORY}/local-file")
    print(f"local file system: {lost_count} of {write_count} writes are lost")
    assert lost_count == 0, "the local file system fails the test"
    lost_count, write_count = count_lost_writes(get_mount_path(0, "file"))
    assert lost_count == 0, f"{lost_count} of {write_count} saved writes are lost"
