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
from harness.operations import mount_outside_pid_namespace


def rename_repeatedly(index, names, get_path=get_mount_path):
    mount_index = 0 if IS_CONTROL else index // 2
    source, target = [get_path(mount_index, name) for name in names[:: 1 if index % 2 else -1]]
    results, deadline = collections.Counter(), time.monotonic() + 15
    while time.monotonic() < deadline:
        try:
            os.rename(source, target)
            results["ok"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
    return results


@pytest.mark.parametrize(
    "names, has_hard_link",
    [(["free", "held"], False), (["pending/job", "running/job"], False), (["free", "held"], True)],
)
def test_rename_returns_estale(names, has_hard_link):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    for name in names:
        get_mount_path(0, name).parent.mkdir(exist_ok=True)
    os.mknod(get_mount_path(0, names[0]))
    if has_hard_link:
        os.link(get_mount_path(0, names[0]), get_mount_path(0, "link"))
    with ThreadPoolExecutor(4) as executor:
        thread_results = list(executor.map(rename_repeatedly, range(4), [names] * 4))
    results = sum(thread_results, collections.Counter())
    print(results)
    assert set(results) <= {"ok", "ENOENT"}, results
    is_held = get_mount_path(0, names[1]).exists()
    assert count_net_renames(thread_results) == is_held


def count_net_renames(thread_results):
    return sum(counts["ok"] * (1 if index % 2 else -1) for index, counts in enumerate(thread_results))


@pytest.mark.parametrize("has_hard_link", [False, True])
def test_uninspected_renames_balance(has_hard_link):
    check_uninspected_renames(has_hard_link)


def test_uninspected_rename_returns_estale():
    assert not any(counts["ESTALE"] for counts in check_uninspected_renames(False))


def check_uninspected_renames(has_hard_link):
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    mount_points = [mount_outside_pid_namespace(f"container-{index}") for index in range(2)]

    def get_path(mount_index, name):
        return f"{mount_points[mount_index]}/{name}"

    os.mknod(get_path(0, "free"))
    if has_hard_link:
        os.link(get_path(0, "free"), get_path(0, "link"))
    with ThreadPoolExecutor(4) as executor:
        thread_results = list(
            executor.map(lambda index: rename_repeatedly(index, ["free", "held"], get_path), range(4))
        )
    assert count_net_renames(thread_results) == os.path.exists(get_path(0, "held"))
    return thread_results
