"""A mapping whose stores a full pool has lost gives `SIGBUS`, and never its older bytes, once another mount has read it.

LMDB keeps its last transaction ID in such a mapping, and never syncs it. With CONTROL=1 the pool is not filled.
"""

import errno
import itertools
import mmap
import multiprocessing
import os
import signal
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import read_file, write_file


def fill_pool():
    for file_bytes in (16384 * KIB, 256 * KIB, 4 * KIB):
        try:
            for index in itertools.count():
                write_file(get_mount_path(0, f"fill-{file_bytes}-{index}"), b"x" * file_bytes)
        except OSError as error:
            assert error.errno == errno.ENOSPC


def store_and_load():
    mapping = mmap.mmap(os.open(get_mount_path(0, "state"), os.O_RDWR), 0)
    mapping[:] = b"N" * 256 * KIB
    read_file(get_mount_path(1, "state"))
    time.sleep(1)
    assert mapping[:4] == b"NNNN", f"the mapping has returned to {mapping[:4]}"


def test_full_pool_reverts_mapping():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--capacity", "256MiB")
    write_file(get_mount_path(0, "state"), b"o" * 256 * KIB)
    if not IS_CONTROL:
        fill_pool()
    process = multiprocessing.get_context("fork").Process(target=store_and_load)
    process.start()
    process.join()
    is_saved = read_file(get_mount_path(1, "state"))[:4] == b"NNNN"
    assert process.exitcode == (0 if is_saved else -signal.SIGBUS), f"{process.exitcode=}, {is_saved=}"
