"""SEEK_HOLE follows a returned write of a process outside the mount's PID namespace.

With CONTROL=1 the mount is in the caller's PID namespace.
"""

import os

from harness.cluster import start_cluster
from harness.operations import mount_outside_pid_namespace

WRITE_BYTES, ROUND_COUNT = 70000, 200


def test_seek_misses_last_block():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mount_point, failure_count = mount_outside_pid_namespace(), 0
    for index in range(ROUND_COUNT):
        descriptor = os.open(f"{mount_point}/{index}", os.O_RDWR | os.O_CREAT)
        assert os.write(descriptor, b"x" * WRITE_BYTES) == WRITE_BYTES
        failure_count += os.lseek(descriptor, 0, os.SEEK_HOLE) < WRITE_BYTES
        os.close(descriptor)
    assert failure_count == 0, f"{failure_count} of {ROUND_COUNT} files had a hole in their written bytes"
