"""An io_uring read at the explicit offset 0 follows a finished read of a pipe at the offset -1, on another ring.

The pipe is closed, and the file gets its descriptor number. With CONTROL=1 the pipe stays open.
"""

import ctypes
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.io_uring import Ring

CURRENT_OFFSET, FILE_BYTES = (1 << 64) - 1, 4096


def test_explicit_offset_is_refused():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    (path := get_mount_path(0, "file")).write_bytes(bytes(FILE_BYTES))
    pipe_ring, file_ring, buffer = Ring(), Ring(), ctypes.create_string_buffer(FILE_BYTES)
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"x")
    assert pipe_ring.run_operation(Ring.READ, read_descriptor, ctypes.addressof(buffer), 1, CURRENT_OFFSET) == 1
    if not IS_CONTROL:
        os.close(read_descriptor)
    descriptor = os.open(path, os.O_RDONLY)
    results = [
        file_ring.run_operation(Ring.READ, descriptor, ctypes.addressof(buffer), FILE_BYTES, 0) for _ in range(3)
    ]
    assert results == [FILE_BYTES] * 3, results
