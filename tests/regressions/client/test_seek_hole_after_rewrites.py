"""SEEK_HOLE and SEEK_DATA find no holes once the bytes written to a file add up to its size.

A 64 MiB file has data only in its first stripe, which is written 17 times. With CONTROL=1 it is written once.
"""

import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB


def test_seek_hole_after_rewrites():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 64 * MIB)
    for _ in range(1 if IS_CONTROL else 17):
        os.pwrite(descriptor, b"x" * (4 * MIB), 0)
        os.fsync(descriptor)
    os.close(descriptor)
    offset = os.lseek(os.open(get_mount_path(1, "file"), os.O_RDONLY), 0, os.SEEK_HOLE)
    assert offset == 4 * MIB, f"SEEK_HOLE returned {offset}, and 15 empty stripes start at {4 * MIB}"
