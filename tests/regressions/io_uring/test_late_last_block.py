"""The last block of an uninspected write lands after the call, and overwrites another mount's later write.

The writer runs outside the PID namespace of its mount, as with a mount in a container. It writes 4,096 bytes
through that mount. When the call has returned, it writes the same range through another mount, and calls fsync on
both. With CONTROL=1 the mount is in the writer's PID namespace.
"""

import os

from harness.cluster import get_mount_path, start_cluster
from harness.operations import mount_outside_pid_namespace

ROUND_COUNT = 500


def test_late_last_block():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mount_point = mount_outside_pid_namespace()
    first = os.open(f"{mount_point}/file", os.O_RDWR | os.O_CREAT)
    second, lost_count = os.open(get_mount_path(0, "file"), os.O_RDWR), 0
    for _ in range(ROUND_COUNT):
        if os.pwrite(first, b"1" * 4096, 0) == 4096:
            assert os.pwrite(second, b"2" * 4096, 0) == 4096
            os.fsync(second)
            os.fsync(first)
            lost_count += os.pread(second, 4096, 0) != b"2" * 4096
    assert lost_count == 0, f"the earlier write replaced the later, saved one in {lost_count} of {ROUND_COUNT} rounds"
