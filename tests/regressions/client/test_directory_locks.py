"""The kernel grants a directory's locks without a request, so they hold only on their own mount."""

import fcntl
import os
import signal

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.processes import run_forked_call


def open_directory_on_both_mounts():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    get_mount_path(0, "directory").mkdir()
    return [os.open(get_mount_path(index, "directory"), os.O_RDONLY) for index in range(2)]


@pytest.mark.xfail(reason="known issue")
def test_directory_lock_excludes_other_mounts():
    def try_lock(descriptor):
        return run_forked_call(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB), 30)

    assert list(map(try_lock, open_directory_on_both_mounts())) != ["ok", "ok"]


@pytest.mark.parametrize(("function_name", "operation"), [("flock", fcntl.LOCK_EX), ("lockf", fcntl.LOCK_SH)])
def test_directory_lock_sends_no_request(function_name, operation):
    """If this fails, the kernel has begun to ask the mount, which must then share or refuse the lock."""
    descriptor, _ = open_directory_on_both_mounts()
    signal_nodes(signal.SIGSTOP, ["mount-0"])
    result = run_forked_call(lambda: getattr(fcntl, function_name)(descriptor, operation), 30)
    signal_nodes(signal.SIGCONT, ["mount-0"])
    assert result == "ok"
