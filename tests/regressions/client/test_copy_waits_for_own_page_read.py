"""A `sendfile` into a shared file is complete beside a page read of that file on the same mount."""

import os
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import write_file
from harness.processes import start_process

COPY_BYTES, DURATION_SECONDS = 1024 * KIB, 20


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_copy_waits_for_own_page_read():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(0, "file"), bytes(2 * COPY_BYTES))

    def write_own_range():
        descriptor = os.open(get_mount_path(1, "file"), os.O_WRONLY)
        while True:
            os.pwrite(descriptor, b"record", 3 * COPY_BYTES // 2)
            time.sleep(0.005)

    def read_pages():
        descriptor, target = os.open(get_mount_path(0, "file"), os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
        while True:
            os.sendfile(target, descriptor, COPY_BYTES - 64 * KIB, 4 * KIB)
            time.sleep(0.02)

    start_process(write_own_range)
    if not IS_CONTROL:
        start_process(read_pages)
    source, descriptor = os.memfd_create("source"), os.open(get_mount_path(0, "file"), os.O_WRONLY)
    os.write(source, b"x" * 2 * COPY_BYTES)
    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        os.lseek(descriptor, 0, os.SEEK_SET)
        # With this source offset, each filling of the kernel's pipe ends inside a block.
        count = os.sendfile(descriptor, source, 1000, COPY_BYTES)
        assert count == COPY_BYTES, f"sendfile returned {count} after {time.monotonic() - start_time:.1f} s"
