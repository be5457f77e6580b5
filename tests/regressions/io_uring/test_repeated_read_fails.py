"""A process outside the mount's PID namespace reads a file twice with `read`, after a `select` of another file.

Python would repeat the call after EINTR. With CONTROL=1 the mount is in the caller's PID namespace.
"""

import ctypes
import os
import select

from harness.cluster import start_cluster
from harness.environment import MIB
from harness.operations import mount_outside_pid_namespace

FILE_BYTES = 4096


def test_repeated_read_fails():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mount_point = mount_outside_pid_namespace()
    with open(f"{mount_point}/other", "wb") as file:
        select.select([], [file], [], 0)
    with open(f"{mount_point}/file", "wb") as file:
        file.write(bytes(FILE_BYTES))
    libc, buffer = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(MIB)
    descriptor = os.open(f"{mount_point}/file", os.O_RDONLY)
    for index in range(3):
        os.lseek(descriptor, 0, os.SEEK_SET)
        byte_count = libc.read(descriptor, buffer, ctypes.c_size_t(MIB))
        assert byte_count == FILE_BYTES, f"read {index} returned {byte_count}: {os.strerror(ctypes.get_errno())}"
