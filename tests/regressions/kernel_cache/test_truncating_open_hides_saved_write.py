"""After an open with O_TRUNC has raced with a write on the same mount, sendfile and copy_file_range see an empty
file.

In each round, one process opens the file with O_TRUNC while another writes 1,000 bytes. When both calls have
returned, the writer calls fsync, and compares sendfile and copy_file_range with pread. One mount is used, and no
node fails. With CONTROL=1 the first process uses ftruncate.
"""

import multiprocessing
import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL

ROUND_COUNT = 1500


def test_truncating_open_hides_saved_write():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    path, barrier = get_mount_path(0, "file"), multiprocessing.Barrier(2, timeout=60)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    copy_target, memory_file = os.open(get_mount_path(0, "copy"), os.O_WRONLY | os.O_CREAT), os.memfd_create("target")
    if os.fork() == 0:
        for _ in range(ROUND_COUNT):
            barrier.wait()
            other_descriptor = os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_TRUNC))
            if IS_CONTROL:
                os.ftruncate(other_descriptor, 0)
            barrier.wait()
            barrier.wait()
            os.close(other_descriptor)
        os._exit(0)
    failure_count = nonempty_count = 0
    deadline = time.monotonic() + 150
    for round_index in range(ROUND_COUNT):
        barrier.wait()
        end_time = time.monotonic() + random.uniform(0, 0.010)
        while time.monotonic() < end_time:
            os.pwrite(descriptor, b"x" * 1000, 0)
        barrier.wait()
        os.fsync(descriptor)
        counts = (
            os.sendfile(memory_file, descriptor, 0, 5000),
            os.copy_file_range(descriptor, copy_target, 5000, 0, 0),
        )
        read_count = len(os.pread(descriptor, 5000, 0))
        nonempty_count += read_count > 0
        if counts != (read_count, read_count) and (failure_count := failure_count + 1) <= 3:
            print(f"round {round_index}: pread returned {read_count}; sendfile and copy_file_range returned {counts}")
        if time.monotonic() > deadline:
            break
        barrier.wait()
    assert failure_count == 0, (
        f"saved bytes are missing in {failure_count} of {nonempty_count} rounds that left data in the file"
    )
