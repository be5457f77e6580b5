"""An io_uring read that reaches the end of the file returns repeated bytes.

The test reads files of several sizes into a larger buffer. With CONTROL=1 the buffer has the size of the file.
"""

import ctypes
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.io_uring import Ring


def test_short_read():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    ring, failure_count, cases = Ring(), 0, [(1000, 4096), (4096, 65536), (100_000, MIB), (MIB, 4 * MIB)]
    for file_size, buffer_size in cases:
        data, path = os.urandom(file_size), get_mount_path(0, f"file-{file_size}")
        with open(path, "wb") as file:
            file.write(data)
        buffer = ctypes.create_string_buffer(file_size if IS_CONTROL else buffer_size)
        count = ring.run_operation(Ring.READ, os.open(path, os.O_RDONLY), ctypes.addressof(buffer), len(buffer), 0)
        print(f"file_size {file_size}, buffer_size {len(buffer)}: the read returned {count}")
        failure_count += count < 0 or buffer.raw[:count] != data
    assert failure_count == 0, f"{failure_count} of {len(cases)} reads are wrong on Linux {os.uname().release}"
