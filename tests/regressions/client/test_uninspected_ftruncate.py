"""An `ftruncate` that the mount cannot inspect, and so must tell from the kernel's rollback of a failed write."""

import os
import threading

from harness.cluster import get_mount_path, start_cluster
from harness.operations import mount_outside_pid_namespace

ROUND_COUNT = 30


def open_on_both_mounts():
    """Returns descriptors of one file: on a mount that cannot inspect this process, and on one that can."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    paths = [f"{mount_outside_pid_namespace()}/file", get_mount_path(0, "file")]
    return [os.open(path, os.O_RDWR | os.O_CREAT) for path in paths]


def test_growth_reserves_no_space():
    resizer, observer = open_on_both_mounts()
    os.ftruncate(resizer, 2**50)
    assert os.fstat(observer).st_size == 2**50


def test_same_size_sets_the_modification_time():
    resizer, observer = open_on_both_mounts()
    os.ftruncate(observer, 100)
    os.utime(observer, (1, 1))
    os.ftruncate(resizer, 100)
    attributes = os.fstat(observer)
    assert attributes.st_size == 100 and attributes.st_mtime > 1


def test_concurrent_calls_after_fallocate_succeed():
    """After `fallocate`, the kernel omits the `getxattr` request that otherwise precedes a truncation."""
    resizer, observer = open_on_both_mounts()
    errors, barrier = [], threading.Barrier(4)

    def set_size(size):
        barrier.wait()
        try:
            os.ftruncate(resizer, size)
        except OSError as error:
            errors.append(error)

    for round_index in range(ROUND_COUNT):
        os.posix_fallocate(resizer, 0, 1000 + round_index)
        sizes = [10 * round_index + index for index in range(barrier.parties)]
        threads = [threading.Thread(target=set_size, args=[size]) for size in sizes]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        assert errors == []
        assert os.fstat(observer).st_size in sizes
