"""An io_uring write with O_DIRECT and O_SYNC to a shared file reports its full count, and stores wrong bytes.

Mount 1 has the file open for reading. Mount 0 writes a page-aligned buffer at offset 4096, or a heap buffer at
offset 0, with one operation. A short count is accepted if its bytes are in the file. With CONTROL=1 the
descriptor lacks O_DIRECT.
"""

import ctypes
import mmap
import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.io_uring import Ring
from harness.operations import mount_with_options


@pytest.mark.parametrize("page_count", [256, 4096])
def test_sync_write_is_corrupt(page_count):
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    for name in "mount-0", "mount-1":
        mount_with_options(name, f"--max-pages={page_count}")
    ring, storage = Ring(), mmap.mmap(-1, 4 * MIB)
    storage[:] = os.urandom(4 * MIB)
    address, failure_count = ctypes.addressof(ctypes.c_char.from_buffer(storage)), 0
    cases = [(0, 3 * MIB, 4096, os.O_SYNC), (0, 2 * MIB, 4096, os.O_DSYNC), (16, MIB, 0, os.O_SYNC)]
    for index, (buffer_offset, length, file_offset, sync_flag) in enumerate(cases):
        flags = os.O_WRONLY | os.O_CREAT | sync_flag | (0 if IS_CONTROL else os.O_DIRECT)
        writer = os.open(get_mount_path(0, f"file-{index}"), flags)
        reader = os.open(get_mount_path(1, f"file-{index}"), os.O_RDONLY)
        count = ring.run_operation(Ring.WRITE, writer, address + buffer_offset, length, file_offset)
        os.fsync(writer)
        os.close(writer)
        expected_data, data = storage[buffer_offset:][: max(count, 0)], os.pread(reader, length, file_offset)
        wrong_count = sum(left != right for left, right in zip(data, expected_data))
        print(
            f"length {length} at file_offset {file_offset}: the write returned {count}; the file has {len(data)} "
            f"of those bytes, and {wrong_count} differ"
        )
        failure_count += data[: len(expected_data)] != expected_data
    assert failure_count == 0, f"{failure_count} of {len(cases)} saved writes are corrupt on Linux {os.uname().release}"
