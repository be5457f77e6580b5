"""Growing calls and page reads of the same files run through a metadata outage of 21 s, which starts the size fence.

Expected: all calls return soon after the outage, and no page read fails. With CONTROL=1, the outage lasts 5 s.
"""

import mmap
import os
import signal
import time

import pytest
from harness.cluster import get_mount_path, list_names, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.files import ZERO_RANGE, call_fallocate, write_file
from harness.processes import is_running, poll_until, start_process


def change_file(name, deadline):
    descriptor, size = os.open(get_mount_path(0, name), os.O_RDWR), 1000
    while time.monotonic() < deadline:
        call_fallocate(descriptor, size, 100, ZERO_RANGE)
        size += 100
        time.sleep(0.1)


def load_pages(name, mount_index, deadline):
    descriptor = os.open(get_mount_path(mount_index, name), os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 1000, prot=mmap.PROT_READ)
    while time.monotonic() < deadline:
        assert mapping[0] == ord("x")
        time.sleep(0.15)


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_zero_range_beside_size_fence():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    members, roles = list_names("metadata"), {}
    files = [(f"file-{index}", index % 2) for index in range(6)]
    for name, _ in files:
        write_file(get_mount_path(0, name), b"x" * 1000)
    deadline = time.monotonic() + 5
    for name, is_shared in files:
        roles[start_process(change_file, name, deadline)] = f"{name} changer"
        for mount_index in range(1 + is_shared):
            roles[start_process(load_pages, name, mount_index, deadline)] = f"{name} reader on mount {mount_index}"
    time.sleep(2)
    signal_nodes(signal.SIGSTOP, members)
    time.sleep(5 if IS_CONTROL else 21)
    signal_nodes(signal.SIGCONT, members)
    for timeout in 6, 25:
        poll_until(lambda: not any(map(is_running, roles)), timeout)
        log_message(f"blocked after {timeout} s more:", blocked := [roles[pid] for pid in roles if is_running(pid)])
    assert not blocked
    failures = [(roles[pid], status) for pid in roles if (status := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))]
    log_message("killed:", failures)
    assert not failures
