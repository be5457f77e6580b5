"""`st_blocks` omits another mount's returned writes into a hole before saved data. CONTROL=1 saves them first."""

import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file


def test_blocks_include_shared_writes():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(1, "data"), b"x" * 4 * MIB, 4 * MIB)
    writer, other_writer = (os.open(get_mount_path(index, "data"), os.O_WRONLY) for index in range(2))
    os.pwrite(writer, b"x" * 4 * MIB, 0)
    if IS_CONTROL:
        os.fsync(writer)
    allocated_byte_count = os.fstat(other_writer).st_blocks * 512
    data_byte_count = get_mount_path(1, "data").read_bytes().count(b"x")
    assert allocated_byte_count >= data_byte_count, f"{allocated_byte_count=}, {data_byte_count=}"
