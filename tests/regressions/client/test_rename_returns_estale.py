"""Processes on two mounts rename one file between two names. Each call must succeed or fail with ENOENT.

With CONTROL=1 all of them use one mount.
"""

import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL


def rename_repeatedly(index):
    mount_index = 0 if IS_CONTROL else index // 2
    source, target = [get_mount_path(mount_index, name) for name in ["free", "held"][:: 1 if index % 2 else -1]]
    results, deadline = collections.Counter(), time.monotonic() + 15
    while time.monotonic() < deadline:
        try:
            os.rename(source, target)
            results["ok"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
    return results


@pytest.mark.xfail(reason="known issue")
def test_rename_returns_estale():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    os.mknod(get_mount_path(0, "free"))
    with ThreadPoolExecutor(4) as executor:
        results = sum(executor.map(rename_repeatedly, range(4)), collections.Counter())
    print(results)
    assert set(results) <= {"ok", "ENOENT"}, results
