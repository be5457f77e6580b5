"""A copy in the kernel includes another mount's write that has returned. CONTROL=1 saves each write."""

import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import write_file

FILE_BYTES, WRITE_COUNT = 64 * KIB, 200


@pytest.mark.parametrize("call", ["copy_file_range", "sendfile"])
def test_copy_includes_a_returned_write_of_another_mount(call):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "source"), bytes(FILE_BYTES))
    writer = os.open(get_mount_path(0, "source"), os.O_RDWR)
    source = os.open(get_mount_path(1, "source"), os.O_RDONLY)
    target = os.open(get_mount_path(1, "target"), os.O_RDWR | os.O_CREAT)
    stale_count = 0
    for value in range(1, WRITE_COUNT + 1):
        os.pwrite(writer, bytes([value]) * FILE_BYTES, 0)
        if IS_CONTROL:
            os.fsync(writer)
        os.lseek(target, 0, os.SEEK_SET)
        if call == "sendfile":
            os.sendfile(target, source, 0, FILE_BYTES)
        else:
            os.copy_file_range(source, target, FILE_BYTES, 0, 0)
        stale_count += os.pread(target, 1, 0)[0] != value
    assert stale_count == 0, f"{stale_count} of {WRITE_COUNT} copies have old bytes"


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_copy_reaches_the_end_of_a_returned_write():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    target, counts = os.open(get_mount_path(1, "target"), os.O_RDWR | os.O_CREAT), []
    for index in range(20):
        write_file(get_mount_path(0, name := f"source-{index}"), b"a")
        writer, source = os.open(get_mount_path(0, name), os.O_RDWR), os.open(get_mount_path(1, name), os.O_RDONLY)
        for offset in (1, 2, 3):
            os.pwrite(writer, b"b", offset)
        if IS_CONTROL:
            os.fsync(writer)
        counts.append(os.sendfile(target, source, 3, 1) if index % 2 else os.copy_file_range(source, target, 1, 3, 0))
    assert set(counts) == {1}, f"the copies of the last byte returned {counts}"
