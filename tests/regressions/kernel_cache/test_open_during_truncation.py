"""A mount truncates a mapped file under its exclusive lease, while another mount opens and extends that file.

CONTROL=1 leaves the other mount out.
"""

import mmap
import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.processes import Worker

FILE_BYTES, READ_OFFSET, DURATION_SECONDS, MAX_DELAY_SECONDS = 64 * KIB, 8 * KIB, 20, 0.003


def test_mapping_has_no_removed_bytes_after_an_open_during_the_truncation():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    worker, end_time, round_count, stale_count = Worker(), time.monotonic() + DURATION_SECONDS, 0, 0
    while time.monotonic() < end_time:
        round_count += 1
        local_path, peer_path = (get_mount_path(index, f"file-{round_count}") for index in (0, 1))
        # With O_SYNC, a save lies between the truncation and its reply.
        descriptor = os.open(local_path, os.O_RDWR | os.O_CREAT | os.O_SYNC)
        os.pwrite(descriptor, b"a" * FILE_BYTES, 0)
        with mmap.mmap(descriptor, FILE_BYTES) as mapping:
            assert mapping[READ_OFFSET] == ord("a")
            growth = f"os.posix_fallocate(file := os.open('{peer_path}', os.O_RDWR), 0, {FILE_BYTES}) or os.close(file)"
            worker.send_expression("None" if IS_CONTROL else growth)
            time.sleep(random.uniform(0, MAX_DELAY_SECONDS))
            os.ftruncate(descriptor, 0)
            if os.fstat(descriptor).st_size == FILE_BYTES:
                stale_count += mapping[READ_OFFSET] == ord("a")
            assert worker.receive_result() is None
        os.close(descriptor)
    assert stale_count == 0, f"the mapping has removed bytes after {stale_count} of {round_count} truncations"
