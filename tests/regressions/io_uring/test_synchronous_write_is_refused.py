"""Sequential O_DSYNC writes to a shared file fail with EINTR, if the mount cannot inspect their caller.

With CONTROL=1 the mount is in the writer's PID namespace.
"""

import ctypes
import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.operations import mount_outside_pid_namespace

WRITE_BYTES, WRITE_COUNT = 4096, 200


@pytest.mark.xfail(reason="known issue")
def test_synchronous_write_is_refused():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    writer = os.open(f"{mount_outside_pid_namespace()}/file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    os.open(get_mount_path(0, "file"), os.O_RDONLY)
    libc = ctypes.CDLL(None)
    failure_count = sum(libc.write(writer, b"1" * WRITE_BYTES, WRITE_BYTES) < 0 for _ in range(WRITE_COUNT))
    assert failure_count == 0, f"{failure_count} of {WRITE_COUNT} writes fail"
