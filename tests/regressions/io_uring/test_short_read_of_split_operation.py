"""An io_uring read of several FUSE requests reaches the end of the file, and is then run again on its descriptor."""

import ctypes
import mmap
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.io_uring import Ring
from harness.operations import mount_outside_pid_namespace


def test_short_read_of_split_operation():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    ring, storage = Ring(), mmap.mmap(-1, 9 * MIB)
    address = ctypes.addressof(ctypes.c_char.from_buffer(storage))
    for mount_point in [get_mount_path(0, ""), mount_outside_pid_namespace()]:
        for file_size in [5000, MIB, MIB + 8192, 2 * MIB + 77, 7 * MIB + 1]:
            data, path = os.urandom(file_size), f"{mount_point}/file-{file_size}"
            with open(path, "wb") as file:
                file.write(data)
            length = file_size if IS_CONTROL else 8 * MIB
            for flags in [os.O_NONBLOCK, 0, os.O_DIRECT]:
                descriptor = os.open(path, os.O_RDONLY | flags)
                for buffer_offset in [0, 16]:
                    count = ring.run_operation(Ring.READ, descriptor, address + buffer_offset, length, 0)
                    assert count == file_size, f"{path} with flags {flags} and buffer_offset {buffer_offset}"
                    assert storage[buffer_offset : buffer_offset + count] == data
                os.close(descriptor)
