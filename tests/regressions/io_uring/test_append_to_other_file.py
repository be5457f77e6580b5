"""A plain io_uring write over another mount's unsaved data fails, because the process has appended to another file.

With CONTROL=1 that write lacks RWF_APPEND.
"""

import ctypes
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import read_file
from harness.io_uring import Ring


def test_append_to_other_file():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    paths = [get_mount_path(0, "log"), get_mount_path(0, "file"), get_mount_path(1, "file")]
    log, writer, other_writer = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
    log_ring, ring, buffer = Ring(), Ring(), ctypes.create_string_buffer(b"new")
    address, log_flags = ctypes.addressof(buffer), 0 if IS_CONTROL else os.RWF_APPEND
    assert log_ring.run_operation(Ring.WRITE, log, address, 3, 0, log_flags) == 3
    os.write(other_writer, b"old")
    assert ring.run_operation(Ring.WRITE, writer, address, 3, 0) == 3
    assert read_file(paths[2]) == b"new"
