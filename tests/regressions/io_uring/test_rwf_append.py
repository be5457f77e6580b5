"""RWF_APPEND through io_uring overwrites another mount's appends.

Mount 0 appends with O_APPEND, and mount 1 with RWF_APPEND through io_uring, in turn. Both then call fsync. With
CONTROL=1 mount 1 uses pwritev2 with the same flag.
"""

import ctypes
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.io_uring import Ring


def test_rwf_append():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    ring, round_count = Ring(), 50
    first = os.open(get_mount_path(0, "file"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    second, expected_lines = os.open(get_mount_path(1, "file"), os.O_WRONLY), []
    for index in range(round_count):
        expected_lines.append(line := b"mount 0 line %04d\n" % index)
        assert os.write(first, line) == len(line)
        line = b"mount 1 line %04d\n" % index
        buffer = ctypes.create_string_buffer(line)
        count = (
            os.pwritev(second, [line], 0, os.RWF_APPEND)
            if IS_CONTROL
            else ring.run_operation(Ring.WRITE, second, ctypes.addressof(buffer), len(line), 0, os.RWF_APPEND)
        )
        # A refusal is accepted.
        expected_lines += [line] if count == len(line) else []
    os.fsync(first)
    os.fsync(second)
    with open(get_mount_path(0, "file"), "rb") as file:
        lost_count = len(set(expected_lines) - set(file.readlines()))
    assert lost_count == 0, f"{lost_count} of {len(expected_lines)} saved lines are lost"
