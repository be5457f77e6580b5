"""A saved store under a lock is lost if another process's read of the page is running at the grant.

CONTROL=1 first caches another page of the file, so that the mount has a page copy and drops the pages.
"""

import fcntl
import mmap
import os
import time

from harness.cluster import get_mount_path, list_names, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.processes import start_process
from harness.proxy import mount_behind_proxy

REPLY_DELAY_SECONDS = 0.2


def run_round(writer_path, mapper_path):
    writer_path.write_bytes(b"idle".ljust(4 * MIB if IS_CONTROL else 4))
    writer, mapper = os.open(writer_path, os.O_RDWR), os.open(mapper_path, os.O_RDWR)
    mapping = mmap.mmap(mapper, 0)
    mapping.madvise(mmap.MADV_RANDOM)
    os.pread(mapper, 4, 0)
    if IS_CONTROL:
        assert mapping[-1:] == b" "
    start_process(lambda: mapping[0])
    time.sleep(0.05)
    fcntl.flock(writer, fcntl.LOCK_EX)
    os.pwrite(writer, b"busy", 0)
    fcntl.flock(writer, fcntl.LOCK_UN)
    fcntl.flock(mapper, fcntl.LOCK_EX)
    mapping[:4] = b"idle"
    mapping.flush()
    os.fsync(mapper)
    fcntl.flock(mapper, fcntl.LOCK_UN)
    return os.pread(writer, 4, 0)


def test_locked_store_beside_page_read():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    mount_point = mount_behind_proxy(list_names("storage"), lambda _: REPLY_DELAY_SECONDS)
    results = [run_round(get_mount_path(0, str(index)), mount_point / str(index)) for index in range(10)]
    log_message(f"{results.count(b'busy')} of {len(results)} stores are lost")
    assert set(results) == {b"idle"}
