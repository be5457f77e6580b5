"""A plain io_uring write to a shared file fails with EINTR after an RWF_APPEND to an unrelated, registered file.

The two mounts write disjoint ranges, one after the other. With CONTROL=1 the log is written without RWF_APPEND.
"""

import ctypes
import os
import struct

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import read_file
from harness.io_uring import Ring

REGISTER_FILES, FIXED_FILE = 2, 1


def test_registered_append_refuses_plain_write():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    log_ring, data_ring, record = Ring(), Ring(), ctypes.create_string_buffer(b"record", 6)
    address, log = ctypes.addressof(record), ctypes.c_int(os.open(STATE_DIRECTORY / "log", os.O_WRONLY | os.O_CREAT))
    assert log_ring.libc.syscall(427, log_ring.descriptor, REGISTER_FILES, ctypes.byref(log), 1) == 0
    flags = 0 if IS_CONTROL else os.RWF_APPEND
    log_ring.entries[:] = struct.pack("BBHiQQII32x", Ring.WRITE, FIXED_FILE, 0, 0, 0, address, len(record), flags)
    log_ring.words[log_ring.submission_tail] += 1
    assert log_ring.libc.syscall(426, log_ring.descriptor, 1, 1, 1, None, ctypes.c_size_t(0)) == 1
    assert read_file(STATE_DIRECTORY / "log") == record.raw
    results = []
    for name in map(str, range(10)):
        first, second = [os.open(get_mount_path(index, name), os.O_RDWR | os.O_CREAT) for index in range(2)]
        os.pwrite(second, b"second", MIB)
        results.append(data_ring.run_operation(Ring.WRITE, first, address, len(record), 0))
    assert set(results) == {len(record)}, f"the plain writes returned {results}"
