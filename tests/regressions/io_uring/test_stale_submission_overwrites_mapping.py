"""The mount stores the bytes of an io_uring read at the address of an earlier, completed read, and corrupts a saved file.

The first read fills a shared mapping of `target`, which the program then changes and saves. The second one reads the same
range of `source` into a private buffer, through another ring. With CONTROL=1 the completed entry is erased first.
"""

import ctypes
import mmap
import os
import struct

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import read_file, write_file
from harness.io_uring import Ring

RECORD_BYTES = 4096
NOP, TIMEOUT, HARD_LINK = 0, 11, 8


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def read_after_timeout(descriptor, buffer):
    """Submits a read that is linked to a timeout. Later operations reuse its submission entry before it starts."""
    libc, parameters = ctypes.CDLL(None), (ctypes.c_uint32 * 30)()
    ring = libc.syscall(425, 2, parameters)
    words, entries = memoryview(mmap.mmap(ring, 4096)).cast("I"), mmap.mmap(ring, 128, offset=0x10000000)

    def submit_operations(operations, completion_count):
        entries[:] = b"".join(struct.pack("BBxxiQQI36x", *operation) for operation in operations)
        words[parameters[11] // 4] += 2
        assert libc.syscall(426, ring, 2, completion_count, 1, None, ctypes.c_size_t(0)) == 2

    words[parameters[16] // 4 + 1] = 1
    timeout = (ctypes.c_int64 * 2)(0, 100_000_000)
    read = (Ring.READ, 0, descriptor, 0, get_address(buffer), len(buffer))
    submit_operations([(TIMEOUT, HARD_LINK, -1, 0, ctypes.addressof(timeout), 1), read], 0)
    submit_operations([(NOP, 0, -1, 0, 0, 0)] * 2, 4)
    while words[parameters[21] // 4] < 4:
        libc.syscall(426, ring, 0, 4, 1, None, ctypes.c_size_t(0))


def test_stale_submission_overwrites_mapping():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(0, "source"), b"s" * RECORD_BYTES)
    write_file(get_mount_path(0, "target"), bytes(RECORD_BYTES))
    source, target = os.open(get_mount_path(0, "source"), os.O_RDONLY), os.open(get_mount_path(0, "target"), os.O_RDWR)
    ring, mapping, buffer = Ring(), mmap.mmap(target, RECORD_BYTES), bytearray(RECORD_BYTES)
    assert ring.run_operation(Ring.READ, source, get_address(mapping), RECORD_BYTES, 0) == RECORD_BYTES
    mapping[:] = b"n" * RECORD_BYTES
    mapping.flush()
    os.fsync(target)
    assert read_file(get_mount_path(1, "target")) == b"n" * RECORD_BYTES
    if IS_CONTROL:
        ring.entries[:] = bytes(64)
    read_after_timeout(source, buffer)
    assert buffer == b"s" * RECORD_BYTES
    os.fsync(target)
    contents = read_file(get_mount_path(1, "target"))
    assert contents == b"n" * RECORD_BYTES, f"the saved file starts with {contents[:8]}"
