"""Uninspected calls use names that another mount has just moved. Each of their lookups can be that of a rename's target."""

import collections
import errno
import os
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_point, start_cluster
from harness.operations import mount_outside_pid_namespace

THREAD_COUNT, ROUND_COUNT = 8, 150


def use_moved_names(local, remote, thread_index):
    errors = collections.Counter()
    calls = [os.stat, os.unlink, lambda path: open(path, "a").close(), lambda path: os.rename(path, f"{path}.done")]
    for index in range(ROUND_COUNT):
        old, new = f"old/{thread_index}-{index}", f"{['old', 'new'][index // 4 % 2]}/moved-{thread_index}-{index}"
        os.mknod(f"{remote}/{old}")
        os.stat(f"{local}/{old}")
        os.rename(f"{remote}/{old}", f"{remote}/{new}")
        try:
            calls[index % 4](f"{local}/{new}")
        except OSError as error:
            errors[index % 4, errno.errorcode[error.errno]] += 1
    return errors


def test_uninspected_calls_on_moved_names():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    local, remote = mount_outside_pid_namespace(), get_mount_point(0)
    for name in ["old", "new"]:
        os.mkdir(f"{remote}/{name}")
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        results = executor.map(lambda index: use_moved_names(local, remote, index), range(THREAD_COUNT))
        errors = sum(results, collections.Counter())
    assert not errors, errors
