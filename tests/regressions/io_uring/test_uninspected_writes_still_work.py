"""Counts failed sequential writes to a shared file from outside the PID namespace of the mount."""

import ctypes
import os

from harness.cluster import get_mount_path, start_cluster
from harness.operations import mount_outside_pid_namespace

ROUND_COUNT = 500


def test_uninspected_writes_still_work():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mount_point = mount_outside_pid_namespace()
    libc = ctypes.CDLL(None, use_errno=True)
    first = os.open(f"{mount_point}/file", os.O_RDWR | os.O_CREAT)
    os.open(get_mount_path(0, "file"), os.O_RDONLY)
    failure_count = sum(libc.write(first, b"1" * 4096, 4096) < 0 for _ in range(1000))
    assert failure_count == 0, f"{failure_count} of 1000 sequential writes fail, errno {ctypes.get_errno()}"
