"""`st_blocks` omits another mount's unbuffered writes into a hole before saved data. CONTROL=1 saves them first."""

import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import write_file


def test_blocks_include_unbuffered_writes():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(0, "data"), b"x" * 128 * KIB, 128 * KIB)
    reader = os.open(get_mount_path(1, "data"), os.O_RDONLY)
    writer = os.open(get_mount_path(0, "data"), os.O_WRONLY)
    os.pwrite(writer, b"x" * 128 * KIB, 0)
    if IS_CONTROL:
        os.fsync(writer)
    allocated_byte_count = os.fstat(reader).st_blocks * 512
    data_byte_count = os.pread(reader, 256 * KIB, 0).count(b"x")
    assert allocated_byte_count >= data_byte_count, f"{allocated_byte_count=}, {data_byte_count=}"
