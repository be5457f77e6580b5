"""Sequential O_DSYNC writes to a shared file fail with EINTR, if the mount cannot inspect their caller.

With CONTROL=1 the mount is in the writer's PID namespace.
"""

import ctypes
import mmap
import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import KIB, MIB
from harness.operations import mount_outside_pid_namespace

WRITE_BYTES, WRITE_COUNT = 4096, 200


def test_synchronous_write_is_refused():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    writer = os.open(f"{mount_outside_pid_namespace()}/file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    os.open(get_mount_path(0, "file"), os.O_RDONLY)
    libc = ctypes.CDLL(None)
    failure_count = sum(libc.write(writer, b"1" * WRITE_BYTES, WRITE_BYTES) < 0 for _ in range(WRITE_COUNT))
    assert failure_count == 0, f"{failure_count} of {WRITE_COUNT} writes fail"


def test_split_synchronous_write_beside_dirty_page():
    """The save of the first request waits for the other mount's dirty page, which is in the block that it has locked."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    writer = os.open(f"{mount_outside_pid_namespace()}/file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    other = os.open(get_mount_path(0, "file"), os.O_RDWR)
    os.ftruncate(other, 2 * MIB)
    mapping, buffer = mmap.mmap(other, 2 * MIB), mmap.mmap(-1, MIB + WRITE_BYTES)
    buffer[:] = os.urandom(len(buffer))
    for value in range(1, 6):
        mapping[MIB + 32 * KIB] = value
        assert os.pwrite(writer, buffer, WRITE_BYTES) == len(buffer)
    mapping.flush()
    assert os.pread(other, len(buffer), WRITE_BYTES) == buffer[:]
    assert os.pread(other, 1, MIB + 32 * KIB) == bytes([value])
